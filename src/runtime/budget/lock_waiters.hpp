// Finds the threads that cannot go on until the calling one does.
#pragma once

#include <cstdint>

namespace troth::runtime {

// The calling thread is a worker. The program's own threads may wait without holding up any task.
void note_worker_thread();

// How many workers of this process sleep on a mutex that the caller holds, or on one that its waiter
// holds. It reads a file for each thread. Other kinds of lock do not record their holder, and are not seen.
std::uint32_t count_lock_waiters();

}  // namespace troth::runtime
