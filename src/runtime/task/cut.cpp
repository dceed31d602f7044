#include "runtime/task/cut.hpp"

#include "base/plant.hpp"
#include "runtime/store/spill.hpp"
#include "runtime/task/saved_segment.hpp"

namespace troth::runtime {
namespace {

template <class Holder>
void begin_record(ThreadContext& context, ByteWriter& out, RecordKind kind, const Address& address,
                  Holder& holder) {
  out.clear();
  out.put(kind);
  out.put(address);
  std::uint64_t blocks = 0;
  visit_named_blocks(holder, [&](Block& /*block*/) { ++blocks; });
  out.put(blocks);
  visit_named_blocks(holder, [&](Block& block) { out.put(context.name_of(block)); });
}

void list_overtaken(ThreadContext& context, Task& task, Epoch keep_through) {
  ByteWriter record;
  Cut& cut = context.domain().cut;
  const bool savable = write_task_record(context, record, task);
  const std::uint64_t size = record.size();
  const std::lock_guard hold_list(cut.lock);
  // A cut that is dropped without a scan does not wait for this. The next must not get the record, since
  // the task runs within it.
  if (!planted<"record-for-a-dropped-cut"> &&
      cut.keep_through.load(std::memory_order_relaxed) != keep_through)
    return;
  if (!savable) cut.spoiled.store(true);
  std::byte* const room = cut.overtaken.extend(context, sizeof size + size);
  std::memcpy(room, &size, sizeof size);
  cut.kept_bytes.fetch_add(size + (task.coroutine == nullptr ? task.arguments->total_bytes : 0),
                           std::memory_order_relaxed);
  std::ranges::copy(record.bytes(), room + sizeof size);
  visit_named_blocks(task, [&](Block& block) {
    if (!cut.overtaken_blocks.empty() && cut.overtaken_blocks.items().back() == &block) return;
    *cut.overtaken_blocks.extend(context) = ThreadContext::retain(block);
  });
  for (Spill* const spill : spills_of(task))
    *cut.overtaken_spills.extend(context) = &Spills(context).retain(*spill);
}

void pass(Dataflow& flow, WorkerState& thread, Epoch epoch) {
  KeptSpawns::Room room;
  for (Task* const kept : thread.kept.take(thread.kept.added(), room)) flow.submit(*kept, kept->spawned_in);
  if (const Task* const task = thread.bookmark.task) {
    list_overtaken(flow, SavedSegment(flow, thread.bookmark).task(), epoch);
    if (task->coroutine != nullptr) task->result->task_epoch.store(epoch + 1, std::memory_order_release);
  }
  thread.finished_before_cut.set(thread.finished.get());
  thread.epoch.store(epoch + 1, std::memory_order_release);
}

}  // namespace

void write_value_record(ThreadContext& context, ByteWriter& out, std::span<Cell* const> cells) {
  const Cell& first = *cells.front();
  begin_record(context, out, cells.size() == 1 ? RecordKind::value : RecordKind::shared_value, first.address,
               *first.value);
  if (cells.size() != 1) out.put(std::uint64_t{cells.size() - 1});
  for (const Cell* const other : cells.subspan(1)) out.put(other->address);
  write_saved(context, out, *first.value);
}

bool write_task_record(ThreadContext& context, ByteWriter& out, Task& task) {
  begin_record(context, out, task.coroutine != nullptr ? RecordKind::coroutine : RecordKind::task,
               task.result->address, task);
  out.put(task.spec);
  if (task.coroutine == nullptr) {
    if (task.spec.is_pinned_to_spawner()) out.put(task.node);
    write_saved(context, out, *task.arguments);
    return true;
  }
  const History& history = task.coroutine->history;
  out.put(task.node);
  out.put(history.effects);
  out.put(history.buffers);
  out.put(history.taken_bytes);
  out.put_all(history.chunks());
  out.put(std::uint64_t{history.spills().size()});
  for (const Spill* const spill : history.spills()) out.put(spill->name);
  out.append(history.events.items());
  return !history.dropped;
}

void disarm(ThreadContext& context) {
  Cut& cut = context.domain().cut;
  std::unique_lock hold(cut.lock);
  cut.keep_through.store(0, std::memory_order_release);
  Cell* retained = std::exchange(cut.retained, nullptr);
  SharedVector<std::byte> records = std::exchange(cut.overtaken, {});
  SharedVector<Block*> blocks = std::exchange(cut.overtaken_blocks, {});
  SharedVector<Spill*> spills = std::exchange(cut.overtaken_spills, {});
  hold.unlock();
  while (retained != nullptr) context.recycle(*std::exchange(retained, retained->next));
  for (Block* const block : blocks.items()) context.release(*block);
  for (Spill* const spill : spills.items()) Spills(context).release(*spill);
  records.free(context);
  blocks.free(context);
  spills.free(context);
}

void save_before_running(ThreadContext& context, Task& task, Epoch keep_through) {
  Cell& result = *task.result;
  // Acquire: if the scan has restamped the task, it has also finished reading it.
  if (result.task_epoch.load(std::memory_order_acquire) > keep_through) return;
  const std::lock_guard hold_task(result.lock);
  if (result.task_epoch.load(std::memory_order_relaxed) > keep_through) return;
  list_overtaken(context, task, keep_through);
  // The record is listed first, so a scan that sees the new stamp finds it.
  result.task_epoch.store(keep_through + 1, std::memory_order_release);
}

bool pass_running_task(Dataflow& flow, WorkerState& thread, Epoch epoch, bool even_after_effects) {
  // Cuts that went on would hide a stall, and keep memory that the task may be waiting for.
  if (thread.state.load() == WorkerState::blocked) return false;
  Bookmark& mark = thread.bookmark;
  const auto has_left = [&] { return thread.epoch.load(std::memory_order_acquire) > epoch; };
  mark.lock.try_visit([&] { flow.domain().signals.fence_all_threads(); },
                      [&] {
                        if ((even_after_effects || mark.done.effects == 0) && !has_left())
                          pass(flow, thread, epoch);
                      });
  if (has_left()) return true;
  if (even_after_effects && thread.state.load() == WorkerState::running) mark.was_missed.store(true, relaxed);
  return false;
}

}  // namespace troth::runtime
