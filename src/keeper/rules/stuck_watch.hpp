// Decides when the attempt of a job or group is stopped for a task that shows no progress.
//
// Nothing tells a read from a hung mount from one that is about to return. So a wrong guess must cost little:
// it stops no long computation, no other job hears of it, and each stop makes the next wait longer.
// journal/tasks/long-and-stuck-tasks.md has the alternatives.
#pragma once

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/seconds.hpp"
#include "keeper/rules/lessons.hpp"
#include "launch/stillness.hpp"

namespace troth::keeper {

class StuckWatch {
 public:
  // Call it all through an attempt, with a `stirred_at` that is kept for it. Returns why that must stop, or
  // "".
  [[nodiscard]] std::string judge(const launch::Stillness& seen, Instant& stirred_at, Instant now) {
    if (seen.any_stirs || seen.seconds == 0) stirred_at = now;
    const Duration waited = to_duration(seen.seconds);
    // A stop teaches nothing about the waits of other groups that were under way by then.
    const bool began_since_stop = now - waited >= stopped_at_;
    const Duration patience = began_since_stop ? patience_ : patience_ / growth;
    const bool holds_all_up = std::min(waited, now - stirred_at) >= patience;
    if (!holds_all_up && (waited < patience * ratio_while_any_stirs || seen.any_long_at_work)) return "";
    if (began_since_stop) {
      patience_ *= growth;
      stopped_at_ = now;
    }
    // Or the first of several bad machines would be back by the time that the last had been found.
    std::set<std::string> machines = shunned(now - waited);
    machines.insert(seen.machine);
    machines.insert(seen.hung.begin(), seen.hung.end());
    for (const std::string& machine : machines) shunned_until_[machine] = now + ratio_of_absence * waited;
    return fmt::format("on {}, the task of {} is stuck or slow: it has shown no progress for {:.0f} s",
                       seen.machine, seen.task, seen.seconds);
  }

  // The machines to do without, if there are others.
  [[nodiscard]] std::set<std::string> shunned(Instant now) const {
    std::set<std::string> machines;
    for (const auto& [machine, until] : shunned_until_) {
      if (now < until) machines.insert(machine);
    }
    return machines;
  }
  void forget_machines() { shunned_until_.clear(); }

  void list(Lessons& lessons) {
    lessons.of_job("patience_with_stillness", patience_);
    lessons.of_machines("shunned_until", shunned_until_);
  }

 private:
  static constexpr int growth = 4;
  static constexpr int ratio_while_any_stirs = 30;
  static constexpr int ratio_of_absence = 30;

  Duration patience_ = std::chrono::seconds(10);
  Instant stopped_at_ = Instant::min();
  std::map<std::string, Instant> shunned_until_;
};

}  // namespace troth::keeper
