// Finds the workers that cannot go on until a blocked task does.
#pragma once

#include <span>
#include <vector>

#include "runtime/domain/scheduler.hpp"

namespace troth::runtime {

// The calling thread is this worker. The program's own threads may wait without holding up any task.
void note_worker_thread(WorkerState& worker);
// The calling thread runs none of the program's code, and so ends none of its waits.
void note_runtime_thread();

// The workers of this process that sleep on a mutex that the caller holds, or on one that its waiter holds.
// Other locks do not record their holder. Their waiters are seen if they sleep with no time limit, and so
// does every thread that might wake them. It reads files for each thread.
std::vector<WorkerState*> find_lock_waiters();

}  // namespace troth::runtime
