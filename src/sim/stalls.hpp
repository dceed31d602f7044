// The times at which a virtual machine's host lets no packet in or out. A few machines stall far more than
// the rest, and which ones changes from time to time.
#pragma once

#include <algorithm>
#include <cmath>

#include "sim/dice.hpp"

namespace troth::sim {

struct Stalls {
  // When a packet that reaches the machine's link at `time` gets through.
  [[nodiscard]] Instant passes_at(std::uint64_t seed, std::uint32_t machine, Instant time) const {
    Instant open = time;
    const std::int64_t present = time.time_since_epoch() / slot;
    // Each slot's stall is a function of the seed, so that nothing need be scheduled.
    for (std::int64_t index = present - longest / slot - 1; share != 0 && index <= present; ++index) {
      Dice dice(mix(mix(seed, machine), index));
      const Instant slot_start(index * slot);
      const double chance =
          own_share(seed, machine) * (is_noisy(seed, machine, slot_start) ? noisy_factor : 1) * slot / mean;
      if (dice.fraction() > chance) continue;
      const Instant start = slot_start + dice.up_to(slot);
      if (start <= open) open = std::max(open, start + std::min(dice.exponential(mean), longest));
    }
    return open;
  }

  [[nodiscard]] double own_share(std::uint64_t seed, std::uint32_t machine) const {
    return spread == 1 ? share : share * std::pow(spread, 2 * Dice(mix(~seed, machine)).fraction() - 1);
  }

  [[nodiscard]] bool is_noisy(std::uint64_t seed, std::uint32_t machine, Instant time) const {
    // Machines do not all change at once.
    const std::uint64_t own = mix(seed, ~std::uint64_t{machine});
    const std::uint64_t period = (time.time_since_epoch().count() + own % spell.count()) / spell.count();
    return mix(own, period) % noisy_one_in == 0;
  }

  static constexpr Duration slot = std::chrono::milliseconds(10);  // has one stall at most
  static constexpr Duration longest = std::chrono::milliseconds(60);

  double share = 0;   // of a quiet machine's time
  double spread = 1;  // some machines always stall up to this many times more, or less
  Duration mean = std::chrono::microseconds(3750);
  std::uint32_t noisy_one_in = 8;
  double noisy_factor = 8;
  Duration spell = std::chrono::minutes(2);  // for which a machine stays noisy or quiet
  bool stops_tasks = false;                  // a task that would end in a stall ends with it
};

}  // namespace troth::sim
