#include "control/diagnosis.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

namespace troth::keeper {
namespace {

// A shorter run has too few moments to divide its idleness.
constexpr double least_moments = 25;
// In a shorter run, the first touch of its memory is much of the CPU time.
constexpr double settling_seconds = 2;
// Advice is given where this share of the workers' time is at stake.
constexpr double notable_share = 0.15;
constexpr std::size_t most_advice = 2;
// What the runtime takes within each task's own time, and to copy a byte of an argument in and out.
constexpr double seconds_a_task = 150e-9;
constexpr double seconds_a_copied_byte = 1e-9;
// In larger packets, the bytes cost more than the packet does.
constexpr double bulky_packet_bytes = 8000;

double number(const Json& object, const char* key) { return object.value(key, 0.0); }

std::string as_bytes(double bytes) {
  return bytes >= 1e9   ? fmt::format("{:.1f} GB", bytes / 1e9)
         : bytes >= 1e6 ? fmt::format("{:.0f} MB", bytes / 1e6)
                        : fmt::format("{:.0f} kB", bytes / 1e3);
}

std::string as_time(double seconds) {
  return seconds >= 1e-3   ? fmt::format("{:.0f} ms", seconds * 1e3)
         : seconds >= 2e-6 ? fmt::format("{:.0f} us", seconds * 1e6)
                           : fmt::format("{:.0f} ns", seconds * 1e9);
}

// Greatest first. There is always one.
std::vector<Json> functions_by(const Json& job, const char* key) {
  std::vector<Json> functions = job.value("functions", Json::array());
  functions.push_back({{"name", "?"}});
  std::ranges::stable_sort(functions, std::greater(), [&](const Json& each) { return number(each, key); });
  return functions;
}

// With at most one class or namespace.
std::string brief_name(const std::string& name) {
  const std::size_t last = name.rfind("::");
  const std::size_t before =
      last == std::string::npos || last == 0 ? std::string::npos : name.rfind("::", last - 1);
  return before == std::string::npos ? name : name.substr(before + 2);
}

std::string name_of(const Json& function) { return brief_name(function.at("name")); }

double mean_seconds(const Json& function) {
  return number(function, "seconds") / std::max(1.0, number(function, "segments"));
}

// While a worker is idle and nothing is queued, either the critical path is running or a value is on its way.
Json divide_time(const Json& figures, double capacity) {
  // Short tasks are only sampled, so their sum may be a little over.
  const double tasks = std::min(capacity, number(figures, "work_seconds"));
  const double runtime = std::clamp(number(figures, "runtime_seconds"), 0.0, capacity - tasks);
  const double idle = capacity - tasks - runtime;
  const Json seen = figures.value("idleness", Json::object());
  // Groups run on machines that the moments do not cover.
  if (number(seen, "moments") < least_moments || number(seen, "idle") == 0 ||
      !figures.value("groups", Json()).is_null())
    return {{"tasks", tasks}, {"runtime", runtime}, {"other", idle}};
  const double queued = idle * number(seen, "queued") / number(seen, "idle");
  const double held = idle * number(seen, "held") / number(seen, "idle");
  const double leaving = idle * number(seen, "leaving") / number(seen, "idle");
  const double dry = std::max(0.0, idle - queued - held - leaving);
  const double dry_for = std::max(1e-9, number(seen, "dry") * number(figures, "run_seconds"));
  const double chain = dry * std::min(1.0, number(figures, "path_seconds") / dry_for);
  return {{"tasks", tasks},   {"runtime", runtime}, {"values", leaving + dry - chain},
          {"queued", queued}, {"memory", held},     {"chain", chain}};
}

class Adviser {
 public:
  Adviser(const Json& job, double capacity) : job_(job), capacity_(capacity) {}

  void weigh_idleness();
  void weigh_traffic();
  void weigh_tasks();
  void weigh_cores(const Usage& usage);
  [[nodiscard]] std::string advice() const;

 private:
  [[nodiscard]] double share(const char* part) const { return number(job_.at("time"), part) / capacity_; }
  template <class... Arguments>
  void offer(double stake, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (stake >= notable_share)
      offers_.emplace(stake, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const Json& job_;
  const double capacity_;
  std::multimap<double, std::string, std::greater<>> offers_;  // by the share of the time at stake
};

void Adviser::weigh_idleness() {
  const Json seen = job_.value("idleness", Json::object());
  offer(share("chain"),
        "Workers had no task to run{}: the critical path is {:.0f}% of the run. Split that work into tasks "
        "that run side by side.",
        seen.contains("while_dry") ? ", mostly while " + brief_name(seen["while_dry"]) + " ran" : "",
        std::min(100.0, 100 * number(job_, "path_seconds") / number(job_, "run_seconds")));
  const std::string queued =
      seen.contains("most_queued") ? "tasks of " + brief_name(seen["most_queued"]) : "tasks";
  if (2 * number(seen, "tied") > number(seen, "queued")) {
    offer(share("queued"),
          "Workers were idle beside {} that could not move, being pinned or coroutines that had started. "
          "Spread them evenly with .place, or drop .pinned.",
          queued);
  } else if (number(job_, "machines") > 1) {
    offer(share("queued"),
          "Workers were idle while {} were queued on another machine. Spread them evenly with .place.",
          queued);
  }
  offer(share("memory"), "Workers were idle while tasks were held back for memory. Give the job more.");
}

void Adviser::weigh_traffic() {
  // A job that receives messages, or has a driver, also waits for that.
  const double waits = job_.value("awaits_client", false) ? 0 : share("values");
  const double stake = waits + share("runtime");
  const double packets = number(job_, "network_packets");
  const Json sender = functions_by(job_, "sent_bytes").front();
  const Json reader = functions_by(job_, "received_bytes").front();
  const double received = number(reader, "received_bytes");
  if (packets == 0 || number(sender, "sent_bytes") == 0) return;
  if (number(job_, "network_bytes") < bulky_packet_bytes * packets) {
    const Json busiest = functions_by(job_, "seconds").front();
    offer(stake,
          "Time went to {:.0f} small packets, between tasks such as {} of {}. Make the tasks larger, or keep "
          "neighbours on one machine with .place.",
          packets, name_of(busiest), as_time(mean_seconds(busiest)));
  } else if (2 * number(reader, "received_argument_bytes") > received) {
    offer(stake,
          "Tasks of {} took {} to other machines as arguments. Pass what many share as a future from "
          "troth::ready, and let a task make what only it needs.",
          name_of(reader), as_bytes(number(reader, "received_argument_bytes")));
  } else {
    offer(stake,
          "{} of what {} made went to other machines, and {} read the most from them. Give the tasks that "
          "make and read a value the same .place.",
          as_bytes(number(sender, "sent_bytes")), name_of(sender), name_of(reader));
  }
}

void Adviser::weigh_tasks() {
  const Json commonest = functions_by(job_, "segments").front();
  offer(std::min(number(commonest, "seconds"), number(job_, "tasks") * seconds_a_task) / capacity_,
        "Tasks of {} take {} each, so much of that is the runtime's. Let each do 10 us of work or more.",
        name_of(commonest), as_time(mean_seconds(commonest)));

  const Json copier = functions_by(job_, "copied_bytes").front();
  const double bytes = number(copier, "copied_bytes");
  const double each = bytes / std::max(1.0, number(copier, "segments"));
  const double seconds = each < bulky_packet_bytes ? 0 : bytes * seconds_a_copied_byte;
  // One task that makes all the copies keeps the others waiting.
  const double waits = 2 * seconds > number(job_, "path_seconds") ? share("chain") : 0;
  const double sending = share("runtime") * std::min(bytes, number(copier, "received_argument_bytes")) /
                         std::max(1.0, number(job_, "network_bytes"));
  offer(seconds > 0 ? seconds / capacity_ + waits + sending : 0,
        "Each spawn of {} copies {} of arguments, {} in all. Pass what many share as a future from "
        "troth::ready, or in a troth::buffer.",
        name_of(copier), as_bytes(each), as_bytes(bytes));
}

void Adviser::weigh_cores(const Usage& usage) {
  const double cpu = (usage.cpu_seconds - usage.early_cpu_seconds) / capacity_;
  const double system = (usage.system_seconds - usage.early_system_seconds) / capacity_;
  if (number(job_, "run_seconds") < settling_seconds || cpu <= 0) return;
  if (cpu > 1.3) {
    offer(cpu - 1,
          "{:.1f} cores were busy for each worker, so tasks run threads of their own. Try one thread for "
          "each library, and a worker for each core.",
          cpu);
  }
  if (cpu < 0.6 * share("tasks")) {
    offer(share("tasks") - cpu,
          "Tasks had a core for at most {:.0f}% of their time. They sleep or wait, or other programs share "
          "the cores.",
          100 * cpu / share("tasks"));
  }
  // The kernel also serves the network and idle workers, and that can take all of the time outside tasks.
  const double in_tasks = system - (1 - share("tasks"));
  offer(in_tasks,
        "Tasks spent at least {:.0f}% of the workers' time in the kernel. Look for threads that they start, "
        "as a threaded BLAS does, and for large copies into fresh memory.",
        100 * in_tasks);
}

std::string Adviser::advice() const {
  Names pieces;
  for (const auto& [stake, words] : offers_) {
    if (pieces.size() < most_advice) pieces.push_back(words);
  }
  if (!pieces.empty()) return fmt::format("{}", fmt::join(pieces, "\n"));
  if (share("tasks") < 1 - notable_share) return "No one cause stands out.";
  return fmt::format("The workers were busy, and the critical path leaves work for about {:.0f}.",
                     number(job_, "parallelism"));
}

// The few that come to a hundredth or more.
template <class Show>
void add_ranking(Names& lines, const Json& job, const char* heading, const char* key, const Show& show) {
  constexpr std::size_t most = 4;
  const std::vector<Json> functions = functions_by(job, key);
  double all = 0;
  for (const Json& function : functions) all += number(function, key);
  Names ranks;
  for (const Json& function : functions) {
    if (const double amount = number(function, key); amount > all / 100 && ranks.size() < most)
      ranks.push_back(show(amount) + " " + name_of(function));
  }
  if (!ranks.empty()) lines.push_back(fmt::format("{}: {}", heading, fmt::join(ranks, ", ")));
}

}  // namespace

void diagnose(Json& figures, const Usage& usage, double restored_work_seconds) {
  const double capacity = number(figures, "workers") * number(figures, "run_seconds");
  if (capacity <= 0) return;
  const Json time = divide_time(figures, capacity);
  const double work = time["tasks"];
  // The path runs through every attempt. If the work before the checkpoint is not known, its tasks tell.
  const double tasks = number(figures, "tasks");
  const double all_work =
      restored_work_seconds > 0
          ? restored_work_seconds + work
          : work * std::max(1.0, tasks) / std::max(1.0, tasks - number(figures, "restored_tasks"));
  const double network =
      number(figures, "network_packets") > 0 ? number(time, "values") + number(time, "runtime") : 0;
  figures.update(
      {{"time", time},
       {"work_seconds", all_work},
       {"restored_work_seconds", all_work - work},
       {"network_seconds", network},
       {"idle_seconds", std::max(0.0, capacity - work - network)},
       {"system_seconds", usage.system_seconds},
       {"parallelism", std::max(1.0, all_work / std::max(1e-9, number(figures, "path_seconds")))}});
  Adviser adviser(figures, capacity);
  adviser.weigh_tasks();
  adviser.weigh_idleness();
  if (time.contains("values")) adviser.weigh_traffic();
  adviser.weigh_cores(usage);
  figures["advice"] = adviser.advice();
  for (const char* key : {"idleness", "runtime_seconds", "awaits_client"}) figures.erase(key);
}

Names describe_diagnosis(const Json& job) {
  if (!job.contains("advice")) return {};
  Names lines{fmt::format("work {:.3f} s, critical path {:.3f} s, parallelism {:.1f}",
                          number(job, "work_seconds"), number(job, "path_seconds"),
                          number(job, "parallelism"))};
  const Json time = job.value("time", Json::object());
  const double capacity = number(job, "workers") * number(job, "run_seconds");
  Names parts;
  for (const auto& [key, words] : {std::pair("tasks", "in tasks"),
                                   {"runtime", "in the runtime"},
                                   {"values", "waiting for values"},
                                   {"queued", "idle beside queued tasks"},
                                   {"memory", "held back for memory"},
                                   {"chain", "with no task to run"},
                                   {"other", "idle"}}) {
    if (const double percent = 100 * number(time, key) / capacity; percent >= 0.5)
      parts.push_back(fmt::format("{:.0f}% {}", percent, words));
  }
  lines.push_back(
      fmt::format("{:.0f} worker(s) for {:.3f} s{}: {}", number(job, "workers"), number(job, "run_seconds"),
                  number(job, "attempts") > 1 ? " of the last attempt" : "", fmt::join(parts, ", ")));
  double in_functions = 0;
  for (const Json& function : functions_by(job, "seconds")) in_functions += number(function, "seconds");
  add_ranking(lines, job, "of the time in tasks", "seconds",
              [&](double seconds) { return fmt::format("{:.0f}%", 100 * seconds / in_functions); });
  if (number(functions_by(job, "sent_bytes").front(), "sent_bytes") >= 1e6) {
    add_ranking(lines, job, "sent to other machines", "sent_bytes", as_bytes);
    add_ranking(lines, job, "read from other machines", "received_bytes", as_bytes);
  }
  if (number(job, "network_packets") > 0) {
    lines.push_back(fmt::format("network: {} in {:.0f} packets; {:.0f} moves of tasks",
                                as_bytes(number(job, "network_bytes")), number(job, "network_packets"),
                                number(job, "moved_tasks")));
    if (job.contains("stolen_tasks"))
      lines.back() += fmt::format(", {:.0f} by stealing", number(job, "stolen_tasks"));
  }
  for (std::string_view rest = job["advice"].get_ref<const std::string&>(); !rest.empty();) {
    lines.emplace_back(rest.substr(0, rest.find('\n')));
    rest.remove_prefix(std::min(rest.size(), lines.back().size() + 1));
  }
  return lines;
}

Names describe_diagnosis(const Findings& findings) {
  Json job = findings.spending.figures();
  job.update(findings.spending.sums);
  job.update(findings.spending.peaks);
  const double longest_task = number(job, "longest_task_seconds");
  if (!findings.silent.empty() || number(job["idleness"], "moments") < least_moments ||
      number(job, "moves") + longest_task == 0)
    return {};
  // Tasks that are running have yet to be counted.
  const double busy =
      number(job, "workers") * number(job, "run_seconds") * (1 - number(job["idleness"], "idle"));
  job.update({{"work_seconds", std::max(0.0, busy - number(job, "runtime_seconds"))},
              {"path_seconds", number(job, "path_seconds") + longest_task},
              {"machines", findings.machines}});
  diagnose(job);
  return describe_diagnosis(job);
}

}  // namespace troth::keeper
