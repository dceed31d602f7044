// A worker plays a coroutine's history back to it, to rebuild its frames.
#include "runtime/task/worker.hpp"

namespace troth::runtime {

Task& Worker::play(const TaskSpec& spec, Parcel& arguments, Cell& result, Coroutine& coroutine) {
  Task& task = new_task(spec, arguments);
  task.result = &result;
  task.coroutine = &coroutine;
  task.node = node_;
  thread().replayed.store(&task);
  for (Waiter& waiter : task.waiters()) {
    Parcel*& input = task.inputs()[&waiter - task.waiters().data()];
    input = recorder_.next_value(waiter.cell);
    if (input == nullptr) throw Malformed("a coroutine's history lacks its inputs");
  }
  enter(task);
  invoke(task);
  for (Parcel* const input : task.inputs()) release(*input);
  release(*std::exchange(task.arguments, nullptr));
  if (coroutine.frame != nullptr) step_coroutine(coroutine);
  while (coroutine.frame != nullptr) {
    coroutine.awaited = recorder_.next_value(coroutine.waiter.cell);
    if (coroutine.awaited == nullptr) break;
    step_coroutine(coroutine);
  }
  return task;
}

std::pair<Task*, Replayed> Worker::replay(const TaskSpec& spec, Cell& result, Coroutine& coroutine,
                                          Resolver& resolver) {
  Parcel& arguments = recorder_.begin_replay(coroutine.history, resolver);
  if (spec.keeps_worker()) residents_.add(coroutine, arguments.maker);
  Task& task = play(spec, arguments, result, coroutine);
  task_ = nullptr;
  thread().replayed.store(nullptr);
  return {&task, recorder_.end_replay(coroutine.frame != nullptr)};
}

void Worker::resume_replayed(Task& task) {
  thread().unfinished.add(1);
  task.result->producer = &task;
  task.result->task_epoch.store(epoch_, std::memory_order_release);
  wait(task, {&task.coroutine->waiter, 1});
}

}  // namespace troth::runtime
