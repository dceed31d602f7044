// The parts of a shared heap that this process's buffers and awaited values hold. A child that the program
// forks takes copies of them; see guest/forked_heap.hpp.
#pragma once

#include <cstddef>
#include <functional>
#include <span>

namespace troth::runtime::held_memory {

// Requires: the program holds nothing yet.
void begin_counting();

// Nothing changes between these two.
void lock();
void unlock();

// For a forked child, in place of unlock(). It counts no more, and takes nothing more from `heap`.
void leave(std::span<const std::byte> heap, const std::function<void(const void*, std::size_t)>& visit);

// That heap, which is empty unless this process is such a child.
inline std::span<const std::byte> parents_heap;

}  // namespace troth::runtime::held_memory
