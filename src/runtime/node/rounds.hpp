// Decides whether a domain serves the network in *rounds*, and how long one may last.
//
// Beside a slow network idle threads sleep. Each packet of small values then wakes several workers, and each
// of those sends packets of its own, so packets get ever smaller and wakeups cost more than the tasks. In a
// round, all that has come is read at once, and the replies leave together when the workers sleep again. That
// can delay a value by half a round trip at each end, so it is only for a domain that gets hundreds of small
// ones in that time; see journal/placement/rounds.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.hpp"

namespace troth::runtime {

class RoundChooser {
 public:
  // All that has come so far.
  struct Arrivals {
    std::uint64_t notices = 0;
    std::uint64_t bytes = 0;
  };

  [[nodiscard]] bool is_due(Instant now) const { return now >= since_ + interval; }

  // Returns the longest that a round may last, or 0 for none.
  Duration choose(Instant now, Arrivals total, Duration round_trip) {
    const Duration elapsed = now - std::exchange(since_, now);
    const Arrivals before = std::exchange(total_, total);
    const std::uint64_t notices = total.notices - before.notices;
    const bool are_small = total.bytes - before.bytes < small_bytes * notices;
    const Duration between = elapsed / std::max<std::int64_t>(static_cast<std::int64_t>(notices), 1);
    // Rounds can slow the arrivals, so fewer keep them going than start them.
    is_on_ = are_small && between < round_trip / (is_on_ ? least_each_trip / 2 : least_each_trip);
    return is_on_ ? std::min({round_trip / 2, longest_round, most_each_round * between}) : Duration{};
  }

 private:
  static constexpr Duration interval = std::chrono::milliseconds(8);
  static constexpr Duration longest_round = std::chrono::milliseconds(2);
  static constexpr std::uint64_t small_bytes = 1024;
  static constexpr int least_each_trip = 128;
  // One thread handles all that a round brings.
  static constexpr int most_each_round = 1024;

  Instant since_;
  Arrivals total_;
  bool is_on_ = false;
};

}  // namespace troth::runtime
