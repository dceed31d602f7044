#include "dashboard/metrics.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <numeric>
#include <vector>

namespace troth::dashboard {

namespace {

using Json = nlohmann::json;
using Labels = std::vector<std::pair<const char*, std::string>>;

// The format escapes three characters. Other control characters are spelt out, since a NUL ends some parsers'
// input and the rest would act on a terminal.
std::string quoted(const std::string& text) {
  std::string result = "\"";
  for (const unsigned char byte : text) {
    if (byte == '\n') {
      result += "\\n";
    } else if (std::iscntrl(byte) != 0) {
      result += fmt::format("\\\\x{:02x}", byte);
    } else {
      if (byte == '\\' || byte == '"') result += '\\';
      result += static_cast<char>(byte);
    }
  }
  return result + '"';
}

class Exposition {
 public:
  // A name that ends in _total is a counter. Of two values with the same name and labels, the first stands.
  void add(const std::string& name, const char* help, const Labels& labels, double value) {
    std::vector<std::string> pairs;
    for (const auto& [label, text] : labels) pairs.push_back(fmt::format("{}={}", label, quoted(text)));
    Family& family = families_["troth_" + name];
    family.help = help;
    family.series.try_emplace(pairs.empty() ? "" : fmt::format("{{{}}}", fmt::join(pairs, ",")), value);
  }

  [[nodiscard]] std::string text() const {
    std::string text;
    for (const auto& [name, family] : families_) {
      text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, family.help,
                          name.ends_with("_total") ? "counter" : "gauge");
      for (const auto& [labels, value] : family.series) text += fmt::format("{}{} {}\n", name, labels, value);
    }
    return text;
  }

 private:
  struct Family {
    const char* help = "";
    std::map<std::string, double> series;
  };
  std::map<std::string, Family> families_;
};

struct Figure {
  const char* key;
  const char* name;
  const char* help;
};

constexpr Figure job_figures[] = {
    {"seconds", "job_duration_seconds", "Time from submission until now, or until the job ended."},
    {"attempts", "job_attempts_total",
     "Attempts begun. Each after the first follows a failure or added machines."},
    {"checkpoints", "job_checkpoints_total", "Checkpoints committed."},
    {"cpu_seconds", "job_cpu_seconds_total", "CPU time of the job's nodes in all attempts."}};

constexpr Figure progress_figures[] = {
    {"progress", "job_progress_ratio", "How much of the job is done, by its program's word."},
    {"seconds_left", "job_remaining_seconds", "An estimate of the time until it ends."}};

constexpr Figure attempt_figures[] = {
    {"tasks", "job_tasks_total", "Tasks finished. A failure takes it back to the checkpoint."},
    {"network_bytes", "job_network_bytes_total", "Bytes between nodes over TCP in all attempts."},
    {"tasks_waiting", "job_waiting_tasks", "Tasks that are running or waiting for a promise."},
    {"tasks_ready", "job_ready_tasks", "Tasks that are waiting for a worker."},
    {"memory_bytes", "job_memory_bytes", "Memory that counts against the job's budget."},
    {"cores", "job_cores", "Cores of the running attempt."}};

double sum_of(const Json& numbers) {
  return std::accumulate(numbers.begin(), numbers.end(), 0.0,
                         [](double sum, double each) { return sum + each; });
}

void add_machines(Exposition& out, const Json& overview) {
  std::map<std::string, int> counts{{"up", 0}, {"suspect", 0}, {"down", 0}};
  for (const Json& machine : overview.at("machines")) {
    ++counts[machine.at("state")];
    out.add("machine_up", "1 if the coordinator hears from the machine.", {{"machine", machine.at("name")}},
            machine.at("state") == "up" ? 1 : 0);
  }
  for (const auto& [state, count] : counts)
    out.add("machines", "Machines in each state.", {{"state", state}}, count);

  for (const Json& machine : overview.at("activity").at("machines")) {
    const Labels labels{{"machine", machine.at("machine")}};
    const Json& busy = machine.at("busy_percent");
    if (busy.at(0) >= 0) {
      out.add("machine_busy_ratio", "The share of the workers' time that goes into tasks.", labels,
              sum_of(busy) / (100 * static_cast<double>(busy.size())));
    }
    out.add("machine_tasks_per_second", "Tasks finished, over the last half second.", labels,
            sum_of(machine.at("task_rate")));
    out.add("machine_ready_tasks", "Tasks that are waiting for a worker.", labels,
            sum_of(machine.at("ready")));
    out.add("machine_memory_bytes", "Memory that counts against the budget.", labels,
            machine.at("memory_bytes"));
    out.add("machine_memory_budget_bytes", "A job's memory budget on the machine.", labels,
            machine.at("budget_bytes"));
    out.add("machine_cold_bytes", "Values that are on the disk and not in memory.", labels,
            machine.at("cold_bytes"));
  }
}

void add_jobs(Exposition& out, const Json& overview) {
  for (const auto& [state, count] : overview.at("job_counts").items())
    out.add("jobs", "Jobs in each state, until they are deleted.", {{"state", state}}, count);
  for (const Json& job : overview.at("jobs")) {
    // Prometheus keeps the label `job` for itself.
    const Labels::value_type id{"job_id", job.at("id")};
    out.add("job_info", "Always 1. Its labels describe the job.",
            {id, {"program", job.at("program")}, {"state", job.at("state")}, {"error", job.at("error")}}, 1);
    for (const Figure& figure : job_figures) out.add(figure.name, figure.help, {id}, job.at(figure.key));
    for (const Figure& figure : progress_figures) {
      if (job.value(figure.key, Json()).is_number())
        out.add(figure.name, figure.help, {id}, job.at(figure.key));
    }
    if (!job.contains("tasks_ready")) continue;  // it has no running attempt
    for (const Figure& figure : attempt_figures) out.add(figure.name, figure.help, {id}, job.at(figure.key));
  }
  // A promise's own id would make a new series at nearly every scrape.
  for (const Json& promise : overview.at("activity").at("hot")) {
    out.add("hot_promise_readers", "Readers of the hottest promise with this label and maker.",
            {{"job_id", promise.at("job")}, {"label", promise.at("label")}, {"maker", promise.at("maker")}},
            promise.at("readers"));
  }
}

}  // namespace

std::string metrics_of(const Json& overview) {
  Exposition out;
  out.add("can_decide", "1 if the cluster has a coordinator that can write to the catalog.", {},
          overview.at("problem").get<std::string>().empty() ? 1 : 0);
  // Without a coordinator, the rest is what one keeper last knew.
  if (!overview.at("coordinator").is_null()) {
    out.add("coordinator_term", "A number that grows with each election.",
            {{"machine", overview["coordinator"]}}, overview.at("term"));
    add_machines(out, overview);
    add_jobs(out, overview);
  }
  return out.text();
}

}  // namespace troth::dashboard
