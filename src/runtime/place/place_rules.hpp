// The constants of placing. journal/placement/placing-by-chains.md has what each is worth.
#pragma once

#include <cstdint>

namespace troth::runtime {

struct PlaceRules {
  // A segment is a loop once it has spawned this many tasks that are not slight.
  static constexpr std::uint32_t shortest_loop = 16;
  // A machine is dealt at least this many neighbours, or one for each worker, if their number is unknown,
  static constexpr std::uint32_t shortest_blind_run = 4;
  // and at most this many times that if it is known.
  static constexpr std::uint32_t longest_run = 4;
  // A loop waits this long, or for a round trip, for the time of a function that it spawns. One that is
  // untimed even then is taken to last this long.
  static constexpr std::uint32_t timing_nanoseconds = 1'000'000;
  // Or this many times as long; see Dealer::await_timing.
  static constexpr std::uint32_t most_patience = 16;
  // Coroutines that converse are taken to await this often for each round trip that they need.
  static constexpr std::uint32_t awaits_a_round = 2;
  // A task with more handles than this gathers results, and stays with its spawner.
  static constexpr std::uint32_t most_handles = 32;
  // A message costs about as much as this many bytes.
  static constexpr std::uint32_t message_bytes = 4096;
  // Readers gather at a value of this size.
  static constexpr std::uint32_t heavy_bytes = 128 << 10;
  // A worker that has sent this many readers in a row to one of those fetches a copy.
  static constexpr std::uint32_t readers_for_copy = 2;
  // A narrow loop moves as a whole if its work takes this many times as long as the move.
  static constexpr std::uint32_t moves_for_whole = 8;
  // A family is sent away if its work is this many grains, and this many times its values' transfer.
  static constexpr std::uint32_t grains_for_family = 2;
  static constexpr std::uint32_t work_for_transfer = 4;
  // So many siblings that begin with one input go to one machine. So many of a task's inputs are compared.
  static constexpr std::uint32_t families_a_draw = 2;
  static constexpr std::uint32_t most_compared = 4;
  // So many siblings in a row go to one machine when theirs rests.
  static constexpr std::uint32_t neighbours_that_leave = 16;
  // For a task's own cost to the runtime, and so that no estimate is 0.
  static constexpr std::uint32_t overhead_nanoseconds = 100;
};

}  // namespace troth::runtime
