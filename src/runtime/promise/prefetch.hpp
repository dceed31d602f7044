// Hints to the processor's cache. What the agent handles was last written by another core, or long ago, and
// waiting for it is most of what a small message costs.
#pragma once

#include "runtime/promise/directory.hpp"

namespace troth::runtime {

// Fetches every cache line of an object, which may be null.
template <class T>
void prefetch(const T* object, std::size_t bytes = sizeof(T)) {
  constexpr std::size_t line_bytes = 64;
  if (object == nullptr) return;
  const auto* const start = reinterpret_cast<const std::byte*>(object);
  for (std::size_t at = 0; at < bytes; at += line_bytes) __builtin_prefetch(start + at);
  if (alignof(T) < line_bytes) __builtin_prefetch(start + bytes - 1);
}

// Call before obeying the first of `coming`. Each stage follows the pointers that the one before brought in.
inline void prefetch_for(std::span<const Command> coming) {
  constexpr std::size_t stage = 3;
  constexpr std::size_t first_handles = 4;
  const auto task_in = [&](std::size_t index) {
    return coming[index].kind == Command::Kind::send_task ? coming[index].task : nullptr;
  };
  if (coming.size() <= 3 * stage) return;
  prefetch(coming[3 * stage].cell);
  prefetch(task_in(3 * stage));
  if (const Task* const task = task_in(2 * stage)) {
    prefetch(task->result);
    prefetch(task->arguments, sizeof(Parcel) + first_handles * sizeof(Handle));
  }
  if (const Task* const task = task_in(stage)) {
    const auto handles = task->arguments->handles();
    for (const Handle& handle : handles.first(std::min(first_handles, handles.size()))) prefetch(handle.cell);
  } else {
    prefetch(coming[stage].cell->link);
  }
}

}  // namespace troth::runtime
