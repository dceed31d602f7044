// How often an idle worker looks into the queues of others.
//
// Each look, and each theft, takes cache lines from a busy worker. That costs more than a tiny task is worth,
// so a worker that has been getting only tiny tasks looks less often. Their spawner then runs undisturbed,
// and what it has queued in the meantime is stolen in batches.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/clock.hpp"

namespace troth::runtime {

class StealBackoff {
 public:
  explicit StealBackoff(std::uint32_t workers) : longest_(std::min(workers - 1, most_thieves) * tiny_task) {}

  [[nodiscard]] Duration gap() const { return gap_; }
  void count_task() { ++tasks_; }

  // The worker's own queues are empty.
  void begin_search(Instant now) {
    const bool tiny = now - since_ < tasks_ * tiny_task;
    gap_ = tiny ? std::min(longest_, 2 * gap_ + tiny_task / 2) : Duration{};
    since_ = now;
    next_look_ = now + gap_;
  }
  void end_search(Instant now) {
    since_ = now;
    tasks_ = 0;
  }

  // Whether to look now. A long search slows down too, which makes it longer by a small share at most.
  bool may_look(Instant now) {
    if (now < next_look_) return false;
    next_look_ = now + std::clamp((now - since_) / search_share, gap_, longest_);
    return true;
  }

 private:
  static constexpr Duration tiny_task = std::chrono::microseconds(2);
  static constexpr std::uint32_t most_thieves = 15;
  static constexpr int search_share = 16;

  const Duration longest_;  // thieves who all wait this long still look once in each tiny task
  Duration gap_{};
  Instant since_;  // the last search began or ended
  Instant next_look_;
  std::int64_t tasks_ = 0;  // run since the last search
};

}  // namespace troth::runtime
