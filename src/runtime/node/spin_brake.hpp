// Keeps the progress thread from spinning.
//
// Its wait ends at once whenever a deadline is past or a socket is ready. Either can stay so through a turn:
// a worker that holds a lane or a port has lost its core, a domain that has failed reads nothing, or some
// part names a deadline that it then does nothing about. On one core, the spin keeps that worker from letting
// go.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.hpp"

namespace troth::runtime {

class SpinBrake {
 public:
  // Call it after each turn, with how long the wait before that turn lasted, and a count of the bytes that
  // have moved. Returns how long the next wait must ignore deadlines and sockets, which is usually 0.
  Duration pause_after_turn(Duration waited, std::uint64_t bytes_moved) {
    const bool paused = std::exchange(paused_, false);
    if (std::exchange(bytes_moved_, bytes_moved) != bytes_moved || (waited >= shortest_sleep && !paused)) {
      fruitless_turns_ = 0;
      pause_ = {};
    } else if (++fruitless_turns_ % turns_between_pauses == 0) {
      paused_ = true;
      return pause_ = std::clamp(2 * pause_, first_pause, longest_pause);
    }
    return {};
  }

 private:
  // A wait that slept at all lasts longer, by the kernel's timer slack.
  static constexpr Duration shortest_sleep = std::chrono::microseconds(30);
  static constexpr Duration first_pause = std::chrono::microseconds(50);
  static constexpr Duration longest_pause = std::chrono::milliseconds(2);
  static constexpr unsigned turns_between_pauses = 3;

  std::uint64_t bytes_moved_ = 0;
  unsigned fruitless_turns_ = 0;
  Duration pause_{};
  bool paused_ = false;
};

}  // namespace troth::runtime
