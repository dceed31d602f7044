// The cut of a checkpoint, which stops nobody.
//
// Checkpoint e holds the tasks spawned but not run by the end of epoch e, and the values set by then. Epochs
// ride on every message and a domain has one epoch for all its threads, so no segment of e sees an effect of
// e + 1. Before any domain enters e + 1, all are *armed*: from then until its scan has ended, a domain keeps
// the values of e that die, and records each task of e just before it runs in e + 1. The scan starts once e
// has drained everywhere, so what it finds, with those records, is exactly the cut.
#pragma once

#include "runtime/promise/image.hpp"

namespace troth::runtime {

// A record is one of these, the address of its promise, and then what the comment says.
enum class RecordKind : std::uint8_t {
  value,      // a saved image
  task,       // a TaskSpec and the saved image of its arguments
  coroutine,  // a TaskSpec, the hash of its effects, and its history
};

// Replaces `out` with the task's record. Returns false for a coroutine that has lost its history.
// Requires: the task cannot start or resume meanwhile.
bool write_task_record(ByteWriter& out, Task& task);

void save_before_running(ThreadContext& context, Task& task, Epoch keep_through);

// Call before a task runs in `epoch`, or leaves the domain.
inline void save_if_overtaken(ThreadContext& context, Task& task, Epoch epoch) {
  const Epoch keep_through = context.domain().cut.keep_through.load(std::memory_order_acquire);
  if (keep_through != 0 && epoch > keep_through) [[unlikely]] {
    save_before_running(context, task, keep_through);
  }
}

}  // namespace troth::runtime
