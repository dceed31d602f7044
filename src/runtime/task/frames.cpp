#include "runtime/task/frames.hpp"

#include <utility>

#include "runtime/task/thread_locals.hpp"

namespace troth::runtime {
namespace {

// A word that was never written can only keep a coroutine on its worker needlessly.
bool holds_thread_local(const detail::Frame* frame) {
  constexpr int most_searched = 32;  // or a deep recursion would be searched again at each of its levels
  for (int searched = 0; frame != nullptr; frame = frame->caller) {
    if (++searched > most_searched ||
        points_at_thread_local({static_cast<const std::byte*>(frame->handle.address()), frame->bytes}))
      return true;
  }
  return false;
}

}  // namespace

void give_awaited(detail::Frame& root, detail::Parcel* awaited) {
  if (detail::Reading* const waiting = std::exchange(root.reading, nullptr))
    waiting->take(*waiting, *awaited);
}

// Helpers are entered and left by this loop, so neither their number nor their depth uses stack.
Step step_frames(detail::Frame& root) {
  while (root.reading == nullptr) {
    const detail::Frame& running = *root.innermost;
    running.handle.resume();
    if (!running.handle.done()) continue;
    if (&running == &root) {
      root.handle.destroy();
      return {.ended = true};
    }
    root.innermost = running.caller;
  }
  return {.holds_thread_local = holds_thread_local(root.innermost)};
}

}  // namespace troth::runtime
