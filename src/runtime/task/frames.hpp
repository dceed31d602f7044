// Runs the frames of a coroutine task.
//
// A frame may keep the address of a thread-local variable across an await, even if the program does not:
// Clang 16 hoists it out of a loop. On another worker, the coroutine would then use a variable that its owner
// is using too. So each frame that suspends is searched for such an address, and a coroutine that has one
// stays with its worker.
#pragma once

#include "troth/detail/frame.hpp"

namespace troth::runtime {

struct Step {
  bool ended = false;  // and its frames have been destroyed
  bool holds_thread_local = false;
};

// Runs the task until it awaits a future or ends. `awaited` is the value of its last await, if any.
Step step_frames(detail::Frame& root, detail::Parcel* awaited);

}  // namespace troth::runtime
