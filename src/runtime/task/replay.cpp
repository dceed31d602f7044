// A worker plays a task's history back to it, to rebuild a coroutine or to rehearse.
#include "runtime/task/frames.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

Task& Worker::play(const TaskSpec& spec, Parcel& arguments, Cell& result, Coroutine* coroutine) {
  Task& task = new_task(spec, arguments);
  task.result = &result;
  task.coroutine = coroutine;
  task.node = node_;
  for (Waiter& waiter : task.waiters()) {
    Parcel*& input = task.inputs()[&waiter - task.waiters().data()];
    input = recorder_.next_value(waiter.cell);
    if (input == nullptr) throw Malformed("a coroutine's history lacks its inputs");
  }
  enter(task);
  invoke(task);
  for (Parcel* const input : task.inputs()) release(*input);
  release(*std::exchange(task.arguments, nullptr));
  if (coroutine == nullptr) return task;
  if (coroutine->frame != nullptr) step_coroutine(*coroutine);
  while (coroutine->frame != nullptr) {
    coroutine->awaited = recorder_.next_value(coroutine->waiter.cell);
    if (coroutine->awaited == nullptr) break;
    step_coroutine(*coroutine);
  }
  return task;
}

std::pair<Task*, Replayed> Worker::replay(const TaskSpec& spec, Cell& result, Coroutine& coroutine,
                                          Resolver& resolver) {
  Parcel& arguments = recorder_.begin_replay(coroutine.history, resolver);
  if (spec.keeps_worker()) residents_.add(coroutine, arguments.maker);
  Task& task = play(spec, arguments, result, &coroutine);
  task_ = nullptr;
  const Replayed outcome = recorder_.end_replay();
  return {&task, coroutine.frame != nullptr ? outcome : Replayed::different};
}

void Worker::resume_replayed(Task& task) {
  thread().unfinished.add(1);
  task.result->producer = &task;
  task.result->task_epoch.store(epoch_, std::memory_order_release);
  wait(task, {&task.coroutine->waiter, 1});
}

bool Worker::rehearse(const TaskSpec& spec, History& script, Resolver& resolver, Cell& prop) {
  domain().scheduler.block(thread_number(), WorkerState::rehearsing);
  bookmarker_.begin_absence();
  Coroutine coroutine;
  retain(prop);
  Task& task = play(spec, recorder_.begin_replay(script, resolver, &prop), prop,
                    kinds_[spec.kind].coroutine ? &coroutine : nullptr);
  if (coroutine.frame != nullptr) coroutine.frame->handle.destroy();
  if (coroutine.scope != nullptr) release(*coroutine.scope);
  const bool threw = returned_value_ != nullptr && returned_value_->failed;
  end_segment();
  discard_outcome();
  release_deferred();
  task_ = nullptr;
  free_task(task);
  recorder_.end_replay();
  bookmarker_.end_absence();
  thread().state.store(WorkerState::running);
  return !threw;
}

}  // namespace troth::runtime
