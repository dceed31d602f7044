#include "runtime/task/frames.hpp"

#include <link.h>

#include <algorithm>

namespace troth::runtime {
namespace {

std::uintptr_t thread_pointer() {
  std::uintptr_t pointer = 0;
  asm("mov %%fs:0, %0" : "=r"(pointer));
  return pointer;
}

// The variables of the program, and of the libraries that it starts with, lie just below each thread's
// pointer.
std::uintptr_t measure_thread_locals() noexcept {
  std::uintptr_t bytes = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t /*size*/, void* sum) {
        for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
          if (segment.p_type == PT_TLS)
            *static_cast<std::uintptr_t*>(sum) += segment.p_memsz + segment.p_align;
        }
        return 0;
      },
      &bytes);
  return bytes;
}

const std::uintptr_t thread_local_bytes = measure_thread_locals();

// A word that was never written can only keep a coroutine on its worker needlessly.
bool holds_thread_local(const detail::Frame* frame) {
  while (frame->bytes == 0 && frame->caller != nullptr) frame = frame->caller;
  const std::uintptr_t top = thread_pointer();
  const auto* const start = static_cast<const std::byte*>(frame->handle.address());
  std::uintptr_t found = 0;
  for (std::size_t offset = 0; offset + sizeof found <= frame->bytes; offset += sizeof found) {
    std::uintptr_t word = 0;
    std::memcpy(&word, start + offset, sizeof word);
    found |= top - word <= thread_local_bytes ? 1 : 0;
  }
  return found != 0;
}

}  // namespace

// Helpers are entered and left by this loop, so neither their number nor their depth uses stack.
Step step_frames(detail::Frame& root, detail::Parcel* awaited) {
  if (detail::Reading* const waiting = std::exchange(root.reading, nullptr))
    waiting->take(*waiting, *awaited);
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
  return step;
}

}  // namespace troth::runtime
