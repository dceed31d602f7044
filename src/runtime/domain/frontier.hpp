// The priority that the program has said is due now, and what follows from it: how long a message may wait
// for others to share its packet.
//
// Beside a slow network, a machine's packets queue for its link in the order in which they were written. Most
// of them are for tasks that have time to spare, and they hold up the few that have none. The frontier's own
// pace turns a distance in priority into a time. See journal/main-job/last-chain.md.
//
// Any thread may call anything. A race only spoils an estimate until the next.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/clock.hpp"

namespace troth::runtime {

class Frontier {
 public:
  // 0 until it has advanced.
  [[nodiscard]] std::int64_t priority() const { return priority_.load(std::memory_order_relaxed); }
  // It never goes back.
  void advance(std::int64_t priority, const Clock& clock);
  // With 0, nothing waits.
  void set_round_trip(Duration least) { round_trip_.store(least, std::memory_order_relaxed); }

  [[nodiscard]] Duration patience_for(std::int64_t wanted, const Clock& clock) const {
    return priority() != 0 ? patience_at(wanted, clock.now()) : Duration{};
  }

 private:
  [[nodiscard]] Duration patience_at(std::int64_t wanted, Instant now) const;

  std::atomic<std::int64_t> priority_{0};
  std::atomic<Instant> advanced_at_{};
  std::atomic<std::int64_t> lap_priority_{0};  // the pace is measured a lap at a time
  std::atomic<Instant> lap_began_{};
  std::atomic<double> nanoseconds_a_unit_{0};
  std::atomic<Duration> round_trip_{};
};

}  // namespace troth::runtime
