// A keeper's part in the dashboard: it keeps the EventLog, and gathers what the machines below it in the
// tree are doing. For the loop's thread only.
//
// Nothing is sent until somebody looks. Then one question goes down the tree and one answer comes up each
// link, at most twice a second however many people are looking. A machine that is late is left out.
#pragma once

#include "keeper/membership/tree_query.hpp"
#include "keeper/monitor/event_log.hpp"
#include "keeper/supervisor/supervisor.hpp"

namespace troth::keeper {

class MetricsCollector {
 public:
  MetricsCollector(Loop& loop, Tree& tree, const Supervisor& supervisor);

  void on_board(const Names& changed_keys);
  void tick();

  // Passes {now, activity, history} to `then`, within a second. Only the coordinator sees every machine.
  void look(std::function<void(Json)> then);

 private:
  void note_coordinator(double at);
  [[nodiscard]] Json sight() const;

  Tree& tree_;
  TreeQuery<Activity> query_;
  // A coordinator that has run for less long than other keepers asks them what it missed, and again if
  // the members have changed.
  TreeQuery<EventLog::Past> elders_;
  std::uint64_t asked_in_term_ = 0;
  Instant asked_at_;
  Instant stirred_at_;  // when the members last changed, or this keeper came back
  bool has_board_ = false;
  EventLog event_log_;
  std::vector<std::function<void(Json)>> lookers_;
  Activity seen_;
  Instant seen_at_;
};

// What the dashboard shows: an answer to "status", with its long texts cut short, and what look() gave.
[[nodiscard]] Json overview_of(const Json& status, Json sight);

}  // namespace troth::keeper
