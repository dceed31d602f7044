// One value with thousands of readers, and counts of the work that it makes for each domain.
#pragma once

#include "sim/simulation.hpp"

namespace troth::sim {

struct HotValue {
  enum class Order : std::uint8_t {
    before,  // every reader attaches before the set
    after,
    mixed,
    nested,  // readers find its future inside another hot value
  };

  Order order = Order::before;
  std::uint32_t readers = 8000;
  std::size_t bytes = std::size_t{256} << 10;
  // Each task that passes the future on spawns this many more. 0 has one task spawn every reader.
  std::uint32_t fan_out = 0;
};

// Each is the most for any one domain.
struct HotCounts {
  std::uint32_t copies_sent = 0;
  std::uint32_t copies_received = 0;
  std::uint32_t messages_served = 0;  // attaches and releases
  Duration last_wake{};               // after the set, or after the first reader was spawned if that is later
};

// It replaces the last one made in this process.
Program hot_program(const HotValue& value);
// For the run of it that has just ended.
HotCounts hot_counts();

}  // namespace troth::sim
