#include "runtime/task/frames.hpp"

#include <utility>

namespace troth::runtime {

void give_awaited(detail::Frame& root, detail::Parcel* awaited) {
  if (detail::Reading* const waiting = std::exchange(root.reading, nullptr))
    waiting->take(*waiting, *awaited);
}

// Helpers are entered and left by this loop, so neither their number nor their depth uses stack.
bool step_frames(detail::Frame& root) {
  while (root.reading == nullptr) {
    const detail::Frame& running = *root.innermost;
    running.handle.resume();
    if (!running.handle.done()) continue;
    if (&running == &root) {
      root.handle.destroy();
      return true;
    }
    root.innermost = running.caller;
  }
  return false;
}

}  // namespace troth::runtime
