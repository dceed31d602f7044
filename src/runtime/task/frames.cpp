#include "runtime/task/frames.hpp"

#include <utility>

#include "runtime/task/thread_locals.hpp"

namespace troth::runtime {
namespace {

// A word that was never written can only keep a coroutine on its worker needlessly.
bool holds_thread_local(const detail::Frame* frame) {
  while (frame->bytes == 0 && frame->caller != nullptr) frame = frame->caller;
  return points_at_thread_local({static_cast<const std::byte*>(frame->handle.address()), frame->bytes});
}

// A helper can store an address in a caller's variable. Searching them all would make a recursion quadratic.
bool caller_holds_thread_local(const detail::Frame& root) {
  constexpr int most_searched = 32;
  const detail::Frame* frame = root.innermost->caller;
  for (int searched = 0; frame != nullptr && searched < most_searched; ++searched, frame = frame->caller) {
    if (holds_thread_local(frame)) return true;
  }
  return frame != nullptr && holds_thread_local(&root);
}

}  // namespace

void give_awaited(detail::Frame& root, detail::Parcel* awaited) {
  if (detail::Reading* const waiting = std::exchange(root.reading, nullptr))
    waiting->take(*waiting, *awaited);
}

// Helpers are entered and left by this loop, so neither their number nor their depth uses stack.
Step step_frames(detail::Frame& root) {
  Step step;
  while (root.reading == nullptr) {
    const detail::Frame& running = *root.innermost;
    running.handle.resume();
    if (!running.handle.done()) {
      step.holds_thread_local = step.holds_thread_local || holds_thread_local(&running);
    } else if (&running == &root) {
      root.handle.destroy();
      return {.ended = true};
    } else {
      root.innermost = running.caller;
    }
  }
  step.holds_thread_local = step.holds_thread_local || caller_holds_thread_local(root);
  return step;
}

}  // namespace troth::runtime
