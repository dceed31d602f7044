#include "cli/output.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/text.hpp"
#include "cli/sides.hpp"
#include "control/diagnosis.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

std::string text_of(const Json& object, const char* key) {
  const Json value = object.value(key, Json(""));
  return one_line(value.is_string() ? value.get<std::string>() : value.dump());
}

// Such as "42%, about 3 min left", or "" if the program does not say.
std::string share_done(const Json& job) {
  const Json share = job.value("progress", Json());
  const Json left = job.value("seconds_left", Json());
  if (share.is_null()) return "";
  std::string percent = fmt::format("{:.0f}%", std::floor(100 * share.get<double>()));
  if (left.is_null()) return percent;
  const double seconds = left;
  const std::string time = seconds < 100    ? fmt::format("{:.0f} s", std::ceil(seconds))
                           : seconds < 6000 ? fmt::format("{:.0f} min", seconds / 60)
                                            : fmt::format("{:.1f} h", seconds / 3600);
  return fmt::format("{}, about {} left", percent, time);
}

void print_table(const std::vector<Names>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Names& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  for (const Names& row : rows) {
    for (std::size_t column = 0; column + 1 < row.size(); ++column)
      fmt::print("{:{}}  ", row[column], widths[column]);
    fmt::print("{}\n", row.back());
  }
}

void print_set_aside(const Json& entries) {
  if (entries.empty()) return;
  std::vector<Names> rows{{"SET ASIDE", "STATE", "BYTES", "MACHINES"}};
  for (const Json& entry : entries) {
    std::set<std::string> machines;
    for (const Json& copy : entry.at("copies")) machines.insert(text_of(copy, "machine"));
    rows.push_back({text_of(entry, "name"), text_of(entry, "state"),
                    text_of(entry.at("result_blob"), "bytes"), fmt::format("{}", fmt::join(machines, " "))});
  }
  fmt::print("\n");
  print_table(rows);
}

}  // namespace

void explain_catalog(const fs::path& dir, Json& status) {
  Json& catalog = status.at("catalog");
  const Json& entries = *status.emplace("set_aside", Json::array()).first;
  const auto count =
      std::ranges::count_if(entries, [](const Json& entry) { return entry.at("state") == "done"; });
  Names problems{catalog.at("problem"), sides_in(dir).advice()};
  if (count > 0) {
    problems.push_back(
        fmt::format("it lacks {} done result(s), which are set aside; `troth result NAME` reads one, and "
                    "`troth delete NAME` removes it",
                    count));
  }
  std::erase(problems, "");
  catalog["problem"] = fmt::format("{}", fmt::join(problems, "; "));
}

std::string one_line(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char each) { return each < ' ' || each == 0x7f; }, ' ');
  return as_text(text);
}

void ProgressLine::show(const std::string& text) {
  if (winsize window{}; ::ioctl(STDERR_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_col > 1) {
    write_remark(fmt::format("\r{}\033[K", clip(one_line(text), window.ws_col - 1U)));
    drawn_ = true;
  } else if (keeper::now() >= next_) {
    remark("{}\n", one_line(text));
    next_ = keeper::now() + 3s;
  }
}

void ProgressLine::interject(const std::string& text) {
  write_remark(fmt::format("{}{}\n", std::exchange(drawn_, false) ? "\r\033[K" : "", one_line(text)));
}

ProgressLine::~ProgressLine() {
  if (drawn_) (void)std::fputs("\r\033[K", stderr);
}

std::string StallWatch::hint_for(const Json& job) {
  constexpr auto patience = 10s;
  if (!job.contains("tasks_waiting")) return "";
  if (std::exchange(tasks_, job["tasks"]) != job["tasks"]) hint_at_ = keeper::now() + patience;
  if (keeper::now() < hint_at_) return "";
  hint_at_ = Instant::max();
  return fmt::format("no task has ended for {} s; see: troth why --dir {} {}", patience.count(),
                     cluster_.string(), text_of(job, "id"));
}

std::string describe_progress(const Json& job) {
  std::string text = fmt::format("{} {:.1f} s", text_of(job, "state"), job.value("seconds", 0.0));
  if (const std::string share = share_done(job); !share.empty()) text += ", " + share;
  if (job.contains("tasks_waiting")) {
    text +=
        fmt::format(", {} tasks run, {:.2f} GB", text_of(job, "tasks"), job.value("memory_bytes", 0.0) / 1e9);
  }
  if (job.value("attempts", 0) > 1) text += ", attempt " + text_of(job, "attempts");
  for (const char* key : {"waiting", "note"}) {
    if (!text_of(job, key).empty()) text += "; " + text_of(job, key);
  }
  return text;
}

void print_json(const Json& value) { print_text(keeper::to_text(value)); }

void print_jobs(const Json& jobs) {
  constexpr std::size_t max_cell = 60;
  std::vector<Names> rows{{"JOB", "STATE", "SECONDS", "ATTEMPTS", "COMMAND", "REMARK"}};
  for (const Json& job : jobs) {
    Names remarks{share_done(job), text_of(job, "waiting"), text_of(job, "note"),
                  std::string(clip(text_of(job, "error"), 2 * max_cell))};
    std::erase(remarks, "");
    rows.push_back(
        {text_of(job, "id"), text_of(job, "state"), fmt::format("{:.2f}", job.value("seconds", 0.0)),
         text_of(job, "attempts"),
         std::string(
             clip(one_line(fmt::format("{}", fmt::join(job.at("command").get<Names>(), " "))), max_cell)),
         fmt::format("{}", fmt::join(remarks, "; "))});
  }
  print_table(rows);
}

void print_status(const Json& status) {
  const Json& catalog = status.at("catalog");
  if (!text_of(status, "problem").empty()) fmt::print("PROBLEM: {}\n", text_of(status, "problem"));
  fmt::print("coordinator: {}\ncatalog: {} on {}{}\n\n",
             status.at("coordinator").is_null() ? "none" : text_of(status, "coordinator"),
             text_of(catalog, "backend"), fmt::join(catalog.at("holders").get<Names>(), ", "),
             text_of(catalog, "problem").empty() ? "" : " (" + text_of(catalog, "problem") + ")");
  std::vector<Names> rows{{"MACHINE", "STATE", "NODES", "WORKERS", "ADDRESS", "JOBS"}};
  const bool has_labels =
      std::any_of(status.at("machines").begin(), status.at("machines").end(),
                  [](const Json& each) { return !each.value("failure_domain", "").empty(); });
  if (has_labels) rows.back().insert(rows.back().end() - 1, "FAILURE DOMAIN");
  for (const Json& machine : status.at("machines")) {
    const bool benched = machine.value("sitting_out", false) && machine.at("state") == "up";
    rows.push_back({text_of(machine, "name"),
                    machine.value("draining", Json()).is_string() ? "draining"
                    : machine.value("retiring", false)            ? "retiring"
                    : benched                                     ? "sitting out"
                                                                  : text_of(machine, "state"),
                    text_of(machine, "nodes"), text_of(machine, "workers"), text_of(machine, "address"),
                    fmt::format("{}", fmt::join(machine.value("jobs", Names()), " "))});
    if (has_labels) rows.back().insert(rows.back().end() - 1, text_of(machine, "failure_domain"));
  }
  print_table(rows);
  if (const Names left = status.value("split_from", Names()); !left.empty()) {
    fmt::print(
        "`troth forget --force` made this a new cluster, without {}. `troth result --dir FOLDER JOB` reads "
        "what "
        "only they have, from the folder of one.\n",
        fmt::join(left, ", "));
  }
  for (const Json& machine : status.at("machines")) {
    if (const std::string fault = machine.value("fault", ""); !fault.empty())
      fmt::print("{}: {}\n", text_of(machine, "name"), as_text(fault));
    if (machine.value("draining", Json()).is_string() && !text_of(machine, "draining").empty())
      fmt::print("{} cannot stop yet: {}\n", text_of(machine, "name"), text_of(machine, "draining"));
  }
  if (!status.at("jobs").empty()) {
    fmt::print("\n");
    print_jobs(status["jobs"]);
  }
  print_set_aside(status.value("set_aside", Json::array()));
}

int print_outcome(const Json& job, bool as_json) {
  const bool done = job.at("state") == "done";
  if (as_json) print_json(job);
  if (!done) {
    remark("troth: job {} {}: {}\n", text_of(job, "id"), text_of(job, "state"),
           job.at("error").get<std::string>());
  } else if (!as_json) {
    print_text(job.at("result").get_ref<const std::string&>());
    remark("done in {:.3f} s: {} tasks on {} cores, in {} attempt(s)\n", job.at("seconds").get<double>(),
           text_of(job, "tasks"), text_of(job, "cores"), text_of(job, "attempts"));
    for (const std::string& line : keeper::describe_diagnosis(job)) remark("{}\n", line);
    for (const Json& copy : job.at("result_copies")) {
      remark("copy on {}, node {}: {}\n", text_of(copy, "machine"), text_of(copy, "node"),
             text_of(copy, "path"));
    }
    if (job.contains("out") && text_of(job["out"], "error").empty())
      remark("it wrote its files to {}, as {} sees it\n", text_of(job["out"], "folder"),
             text_of(job["out"], "machine"));
    if (job.value("copies_share_file_system", false))
      remark("these copies are on one file system, and would be lost together\n");
  }
  if (const auto unread = job.value("/unread_errors/count"_json_pointer, std::uint64_t{0}); unread > 0) {
    remark("troth: {} error(s) that no task read, such as:\n", unread);
    for (const Json& error : job["unread_errors"].at("first")) remark("  {}\n", one_line(error));
  }
  const std::string unwritten = job.value("/out/error"_json_pointer, "");
  if (!unwritten.empty()) remark("troth: {}\n", unwritten);
  return done && unwritten.empty() ? 0 : 1;
}

}  // namespace troth::cli
