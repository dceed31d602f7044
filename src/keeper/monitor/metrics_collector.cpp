#include "keeper/monitor/metrics_collector.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/text.hpp"
#include "control/diagnosis.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Timeout survey_patience = 800ms;
constexpr Duration sight_lifetime = 500ms;
constexpr Duration settling_time = 5s;  // in which every keeper hears that the members have changed
// Relays pass on more than is shown, since a promise can be hot everywhere and hottest nowhere.
constexpr std::size_t relayed_hot_promises = 32;
constexpr std::size_t shown_promises = 8;
constexpr std::size_t max_relayed_text_bytes = 400;
constexpr std::size_t shown_attempts = 8;

std::string clipped(const std::string& text) {
  return text.size() <= max_relayed_text_bytes ? text
                                               : std::string(clip(text, max_relayed_text_bytes)) + "...";
}

Json only(const Json& object, std::initializer_list<const char*> keys) {
  Json kept = Json::object();
  for (const char* key : keys) {
    if (object.contains(key)) kept[key] = object[key];
  }
  return kept;
}

// One that has run before is "running" in its record, even while it waits for machines or other jobs.
bool is_queued_again(const Json& job) { return job.value("queued_again", false); }

void keep_latest_attempts(Json& history) {
  while (history.size() > shown_attempts) history.erase(0);
}

Json job_in_brief(const Json& job) {
  Json brief =
      only(job, {"id", "state", "attempts", "checkpoints", "submitted_at", "seconds", "tasks",
                 "tasks_waiting", "tasks_ready", "memory_bytes", "peak_bytes", "network_bytes", "cpu_seconds",
                 "cores", "machines", "progress", "seconds_left", "tasks_rerun", "groups"});
  const Names command = job.at("command");
  brief["program"] = command.front();
  brief["arguments"] = clipped(fmt::format("{}", fmt::join(command.begin() + 1, command.end(), " ")));
  for (const char* key : {"error", "waiting", "note", "advice"}) brief[key] = clipped(job.value(key, ""));
  keep_latest_attempts(brief["history"] = job.value("history", Json::array()));
  if (is_queued_again(job)) brief["state"] = "queued";
  return brief;
}

}  // namespace

MetricsCollector::MetricsCollector(Loop& loop, Tree& tree, const Supervisor& supervisor)
    : tree_(tree),
      query_(loop, tree, "activity",
             {.answer = [&](const Json&, Timeout, const auto& then) { then(supervisor.activity()); },
              .close = [](Activity& sum, const auto&) { sum.keep_hottest(relayed_hot_promises); }}),
      elders_(loop, tree, "history",
              {.answer = [this](const Json& asked, Timeout,
                                const auto& then) { then(event_log_.before(asked.at(0), asked.at(1))); },
               .close = [](EventLog::Past&, const auto&) {},
               .is_settled = {}}) {}

void MetricsCollector::on_board(const Names& changed_keys) {
  const double at = unix_seconds();
  // The first board is no news. After it, an election comes before what it causes.
  if (std::exchange(has_board_, true)) note_coordinator(at);
  for (const std::string& key : changed_keys) {
    event_log_.note_entry(key, tree_.find(key), at);
    if (key.starts_with(member_prefix)) stirred_at_ = now();
  }
}

void MetricsCollector::tick() {
  const double at = unix_seconds();
  note_coordinator(at);
  const Tree::Pulse& pulse = tree_.pulse();
  if (tree_.hears_coordinator() && pulse.attempts > 0)
    event_log_.note_load(pulse.task_rate, pulse.memory_bytes, at);
}

void MetricsCollector::note_coordinator(double at) {
  if (!tree_.hears_coordinator()) return;
  event_log_.note_coordinator(tree_.pulse().path.front(), tree_.version().term, at);
  // Only the others know whether this keeper alone was away.
  if (!event_log_.absences().empty() && event_log_.absences().back().second == at) stirred_at_ = now();
}

void MetricsCollector::look(std::function<void(Json)> then) {
  if (now() < seen_at_ + sight_lifetime) return then(sight());
  lookers_.push_back(std::move(then));
  if (lookers_.size() > 1) return;
  if (std::exchange(asked_in_term_, tree_.version().term) != tree_.version().term ||
      (asked_at_ < stirred_at_ + settling_time && now() > asked_at_ + settling_time)) {
    asked_at_ = now();
    elders_.ask(Json::array({event_log_.since(), event_log_.absences()}), 4 * survey_patience, {},
                [this](EventLog::Past past) { event_log_.inherit(std::move(past)); });
  }
  query_.ask(nullptr, survey_patience, {}, [this](const Activity& activity) {
    seen_ = activity;
    seen_.keep_hottest(shown_promises);
    seen_at_ = now();
    for (const auto& looker : std::exchange(lookers_, {})) looker(sight());
  });
}

Json MetricsCollector::sight() const {
  return {{"now", unix_seconds()}, {"activity", seen_}, {"history", event_log_.to_json()}};
}

Json overview_of(const Json& status, Json sight) {
  Json overview = std::move(sight);
  overview.update(only(status, {"coordinator", "term", "problem", "again", "try_others"}));
  overview["machines"] = Json::array();
  for (const Json& machine : status.at("machines"))
    overview["machines"].push_back(
        only(machine, {"name", "state", "nodes", "workers", "sitting_out", "jobs", "retiring", "draining"}));

  overview["jobs"] = Json::array();
  for (const Json& job : status.at("jobs")) overview["jobs"].push_back(job_in_brief(job));
  if (status.contains("page")) {
    if (const Json& jobs = status["page"].at("jobs"); !jobs.empty())
      overview["diagnosis"] = describe_diagnosis(jobs.front());
    for (Json& job : (overview["page"] = status["page"])["jobs"]) {
      const std::string error = job.at("error");
      job = job_in_brief(job);
      job["error"] = error;
      job.erase("history");
    }
    for (Json& job : overview["page"]["restarted"]) keep_latest_attempts(job["history"]);
    for (Json& failure : overview["failures"] = status.at("failures")) {
      const std::string error = failure.at("error");
      failure["error"] = clipped(error.substr(0, error.find('\n')));
    }
  }
  // Without a coordinator, only the jobs that were running are known.
  auto counts =
      status.value("job_counts", std::map<std::string, std::int64_t>{{"running", overview["jobs"].size()}});
  if (const auto waiting = std::ranges::count_if(status.at("jobs"), is_queued_again); waiting > 0) {
    counts["running"] -= waiting;
    counts["queued"] += waiting;
  }
  overview["job_counts"] = counts;
  return overview;
}

}  // namespace troth::keeper
