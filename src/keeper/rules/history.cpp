#include "keeper/rules/history.hpp"

#include <algorithm>
#include <cmath>

#include "base/text.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t max_names = 4;
constexpr std::size_t max_group_losses = 8;
constexpr unsigned counted_losses = 4;
constexpr std::size_t max_reason_bytes = 300;

Json moment(double at) { return at > 0 ? Json(std::round(at * 1000) / 1000) : Json(); }

}  // namespace

std::string brief_reason(std::string_view reason) {
  return std::string(clip(reason.substr(0, reason.find('\n')), max_reason_bytes));
}

void History::begin(std::uint32_t attempt, std::uint32_t machines, double at) {
  if (entries_.size() == max_attempts) entries_.erase(1);
  Json entry{{"attempt", attempt}, {"machines", machines}, {"began_at", moment(at)}};
  for (const char* key : {"checkpoint", "checkpoint_at", "restored_tasks", "running_at", "ended_at",
                          "ended_because", "lost", "group_tasks"}) {
    entry[key] = nullptr;
  }
  entries_.push_back(std::move(entry));
}

void History::note_origin(std::uint32_t number, double committed_at, bool is_young) {
  if (!lacks("checkpoint")) return;
  entries_.back().update({{"checkpoint", number}, {"checkpoint_at", moment(committed_at)}});
  if (is_young) entries_.back()["young_cut"] = true;
}

void History::note_lingerers(std::size_t tasks) {
  if (tasks > 0 && !entries_.empty()) entries_.back()["lingering_tasks"] = tasks;
}

void History::note_running(std::uint64_t restored_tasks, double at) {
  if (lacks("running_at"))
    entries_.back().update({{"restored_tasks", restored_tasks}, {"running_at", moment(at)}});
}

void History::end(const std::string& reason, double at) {
  if (!lacks("ended_at")) return;
  entries_.back().update({{"ended_at", moment(at)}, {"ended_because", brief_reason(reason)}});
}

void History::note_final_cut() {
  if (lacks("ended_at")) entries_.back()["final_cut"] = true;
}

void History::reopen() {
  entries_.back().update({{"ended_at", nullptr}, {"ended_because", nullptr}});
  entries_.back().erase("final_cut");
}

void History::note_casualties(std::vector<Casualty> casualties) {
  if (entries_.empty()) return;
  std::erase_if(casualties, [](const Casualty& each) { return each.is_earlier; });
  if (casualties.empty()) return;
  std::ranges::stable_sort(casualties, {}, &Casualty::heard_at);
  Names names;
  for (const Casualty& each : casualties) {
    if (names.size() < max_names) names.push_back(each.machine);
  }
  entries_.back()["lost"] = {
      {"count", casualties.size()},
      {"names", names},
      {"first_silent_at", moment(casualties.front().heard_at)},
      {"last_heard_at", moment(casualties.back().heard_at)},
      {"given_up_at", moment(std::ranges::max(casualties, {}, &Casualty::given_up_at).given_up_at)}};
}

void History::note_group_tasks(std::uint64_t tasks) {
  if (!entries_.empty() && entries_.back()["group_tasks"].is_null()) entries_.back()["group_tasks"] = tasks;
}

void History::note_group_losses(const GroupTally& before, const GroupTally& after, std::uint64_t tasks_kept,
                                double silent_at, double at) {
  const bool is_new = after.restarts > before.restarts;
  if (entries_.empty() || !(is_new || entries_.back().contains("group_losses"))) return;
  Json& losses = entries_.back()["group_losses"];
  if (is_new) {
    if (losses.size() == max_group_losses) losses.erase(0);
    losses.push_back({{"at", moment(silent_at > 0 ? silent_at : at)},
                      {"groups", after.restarts - before.restarts},
                      {"because", after.last_trouble},
                      {"tasks_rerun", 0},
                      {"tasks_kept", tasks_kept},
                      {"running_at", nullptr}});
  }
  // Only a restore shows just what a checkpoint had.
  if (Json& last = losses.back(); last["running_at"].is_null())
    last["tasks_rerun"] = last["tasks_rerun"].get<std::uint64_t>() + after.tasks_rerun - before.tasks_rerun;
  for (Json& loss : losses) {
    if (after.recovering == 0 && loss["running_at"].is_null()) loss["running_at"] = moment(at);
  }
}

double seconds_between_losses(const Json& entries, double now) {
  unsigned losses = 0;
  double since = now;
  for (auto entry = entries.rbegin(); entry != entries.rend(); ++entry) {
    if (!entry->value("lost", Json()).is_null()) {
      if (losses == counted_losses) break;
      ++losses;
    }
    since = entry->at("began_at");
  }
  return losses < 2 ? 0 : std::max(now - since, 1.0) / losses;
}

}  // namespace troth::keeper
