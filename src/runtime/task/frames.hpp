// Runs the frames of a coroutine task.
//
// A frame may keep the address of a thread-local variable across an await, even if the program does not:
// Clang 16 hoists it out of a loop. On another worker, the coroutine would then use a variable that its owner
// is using too. So at each await a coroutine's frames are searched for such an address, and one that has it
// stays with its worker.
#pragma once

#include "troth/detail/frame.hpp"

namespace troth::runtime {

struct Step {
  bool ended = false;  // and its frames have been destroyed
  bool holds_thread_local = false;
};

// Decodes the value of the task's last await, if it has had one. The parcel is then no longer needed.
void give_awaited(detail::Frame& root, detail::Parcel* awaited);
// Runs the task from there until it awaits a future or ends.
Step step_frames(detail::Frame& root);

}  // namespace troth::runtime
