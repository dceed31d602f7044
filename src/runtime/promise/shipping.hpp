// A task's journey to another domain, which is one put with a notice. place/arrival.hpp has its end.
#pragma once

#include "runtime/promise/pulls.hpp"

namespace troth::runtime {

inline constexpr std::uint32_t most_lent_inputs = 7;

// Whether a task was stolen, and which of its first inputs its victim lends to the thief.
struct Theft {
  static constexpr std::uint8_t stolen = 1;
  static constexpr std::uint8_t lent(std::uint32_t input) { return 2 << input; }
  std::uint8_t bits = 0;
};

// A task counts as sent from when it is written until it lands. Unless it `is_sure` to go, it may be taken
// back.
void write_task(Dataflow& flow, ByteWriter& head, Task& task, Peer to, Epoch epoch, bool is_sure = false,
                bool is_stolen = true);

// Takes the task. `epoch` is the one in which it was spawned.
void send_task(Dataflow& flow, Task& task, Peer to, Epoch epoch, bool is_stolen = true);

}  // namespace troth::runtime
