// The cut of a checkpoint, which stops nobody.
//
// Checkpoint e holds the tasks spawned but not run by the end of epoch e, and the values set by then. Epochs
// ride on every message and a domain has one epoch for all its threads, so no segment of e sees an effect of
// e + 1. Before any domain enters e + 1, all are *armed*: from then until its scan has ended, a domain keeps
// the values of e that die, and records each task of e just before it runs in e + 1. The scan starts once e
// has drained everywhere, so what it finds, with those records, is exactly the cut. A segment that
// would hold the drain up is *passed*: it is recorded as it runs, and goes on in e + 1.
#pragma once

#include "runtime/promise/dataflow.hpp"
#include "runtime/store/saved_image.hpp"

namespace troth::runtime {

// Calls visit(block) for each block that the task's record names, apart from those in spills.
template <class Visit>
void visit_named_blocks(Task& task, const Visit& visit) {
  if (task.coroutine == nullptr) return visit_named_blocks(*task.arguments, visit);
  for (Block* const block : task.coroutine->history.blocks()) visit(*block);
}

inline std::span<Spill*> spills_of(const Task& task) {
  return task.coroutine != nullptr ? task.coroutine->history.spills() : std::span<Spill*>();
}

// These replace `out` with a record. The first is for cells that have one parcel. The second returns false
// for a coroutine that has lost its history, and requires that the task cannot start or resume meanwhile.
void write_value_record(ThreadContext& context, ByteWriter& out, std::span<Cell* const> cells);
bool write_task_record(ThreadContext& context, ByteWriter& out, Task& task);

// Ends the keeping of a cut, and frees what was kept for it.
void disarm(ThreadContext& context);

// For the housekeeper, while `epoch` drains. Returns whether the worker has now left that epoch.
bool pass_running_task(Dataflow& flow, WorkerState& thread, Epoch epoch, bool even_after_effects);

void save_before_running(ThreadContext& context, Task& task, Epoch keep_through);

// Call before a task runs in `epoch`, or leaves the domain.
inline void save_if_overtaken(ThreadContext& context, Task& task, Epoch epoch) {
  const Epoch keep_through = context.domain().cut.keep_through.load(std::memory_order_acquire);
  if (keep_through != 0 && epoch > keep_through) [[unlikely]] {
    save_before_running(context, task, keep_through);
  }
}

// A task that has not begun is no longer this domain's, from `epoch` on. Its arguments stay as they are, warm
// or cold.
inline void let_go_of(Dataflow& flow, Task& task, Epoch epoch) {
  if (is_evictable(*task.arguments)) stop_resting(flow.domain(), *task.result);
  save_if_overtaken(flow, task, epoch);
  task.result->task_epoch.store(0, std::memory_order_relaxed);
  task.result->producer = nullptr;
  flow.thread().unfinished.add(-1);
}

}  // namespace troth::runtime
