// Runs the frames of a coroutine task.
#pragma once

#include "troth/detail/frame.hpp"

namespace troth::runtime {

// Decodes the value of the task's last await, if it has had one. The parcel is then no longer needed.
void give_awaited(detail::Frame& root, detail::Parcel* awaited);
// Runs the task from there until it awaits a future or ends. Returns true if it has ended, and its
// frames have been destroyed.
bool step_frames(detail::Frame& root);

}  // namespace troth::runtime
