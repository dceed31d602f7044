// Finds the threads that cannot go on until the calling one does.
#pragma once

#include <cstdint>

namespace troth::runtime {

// How many threads of this process sleep on a mutex that the caller holds, or on one that such a thread
// holds. It reads a file for each thread. Other kinds of lock do not record their holder, and are not seen.
std::uint32_t count_lock_waiters();

}  // namespace troth::runtime
