#include "runtime/job/cut.hpp"

#include "runtime/task/recorder.hpp"

namespace troth::runtime {

bool write_task_record(ByteWriter& out, Task& task) {
  out.clear();
  out.put(task.coroutine != nullptr ? RecordKind::coroutine : RecordKind::task);
  out.put(task.result->address);
  out.put(task.spec);
  if (task.coroutine == nullptr) {
    write_saved_head(out, *task.arguments);
    append_bulk(out, *task.arguments);
    return true;
  }
  const History& history = task.coroutine->history;
  out.put(history.effects);
  write_history(out, history);
  return !history.dropped;
}

void save_before_running(ThreadContext& context, Task& task, Epoch keep_through) {
  Cell& result = *task.result;
  // Acquire: if the scan has restamped the task, it has also finished reading it.
  if (result.task_epoch.load(std::memory_order_acquire) > keep_through) return;
  const std::lock_guard hold_task(result.lock);
  if (result.task_epoch.load(std::memory_order_relaxed) > keep_through) return;

  ByteWriter record;
  Cut& cut = context.domain().cut;
  const bool savable = write_task_record(record, task);
  {
    const std::uint64_t size = record.size();
    const std::lock_guard hold_list(cut.lock);
    // A cut that is dropped without a scan does not wait for this. The next must not get the record, since
    // the task runs within it.
    if (cut.keep_through.load(std::memory_order_relaxed) != keep_through) return;
    if (!savable) cut.spoiled.store(true);
    std::byte* const room = cut.overtaken.extend(context, sizeof size + size);
    std::memcpy(room, &size, sizeof size);
    std::ranges::copy(record.bytes(), room + sizeof size);
  }
  // The record is listed first, so a scan that sees the new stamp finds it.
  result.task_epoch.store(keep_through + 1, std::memory_order_release);
}

}  // namespace troth::runtime
