// Keeps an endless supply of urgent jobs from starving the others. Nothing here touches a clock.
//
// Of the jobs that wait for others, only the oldest is watched. It is overdue after `patience`, and gets a
// turn if a job that was submitted later than that then runs ahead of it. It goes first until it has run for
// `length`. Each job is the oldest in the end, so each ends.
//
// A job with a Setback has been waiting all along, however often it has run, and its turn is longer.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/clock.hpp"

namespace troth::keeper {

class Turn {
 public:
  static constexpr Duration patience = std::chrono::minutes(10);
  static constexpr Duration length = std::chrono::minutes(1);

  // A job that runs, or waits for other jobs.
  struct Rival {
    std::uint64_t sequence = 0;
    std::int32_t priority = 0;
    bool waits = false;
    std::uint32_t checkpoints = 0;
    Duration watched_for{};  // by earlier coordinators
    Duration age{};          // since it was submitted
    Duration set_back_for{};
    Duration lost_task{};  // the longest in that time
  };

  // `last_sequence` is that of the newest job of all.
  void note(const std::vector<Rival>& rivals, std::uint64_t last_sequence, Instant now);
  // The sequence of the job that goes first, or 0.
  [[nodiscard]] std::uint64_t holder() const { return has_turn_ ? watched_ : 0; }
  [[nodiscard]] std::uint64_t watched() const { return watched_; }
  [[nodiscard]] Instant watched_since() const { return since_; }

 private:
  std::uint64_t watched_ = 0;
  Instant since_;
  Instant waited_at_;              // last
  std::uint64_t last_timely_ = 0;  // the newest job when it became overdue
  bool has_turn_ = false;
  std::uint32_t checkpoints_ = 0;  // that it has had since then
  Instant ends_at_ = Instant::max();
};

}  // namespace troth::keeper
