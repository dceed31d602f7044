// A task's life on a worker, from the queue to its result. What it does in between is in effects.cpp.
#include "runtime/core/worker.hpp"

#include "runtime/core/names.hpp"
#include "runtime/recovery/cut.hpp"

namespace troth::runtime {
namespace {

// A look at every queue costs about a microsecond, so short tasks go without for this long.
constexpr std::chrono::microseconds survey_interval{30};

}  // namespace

Worker::Worker(Domain& domain, std::uint32_t seat)
    : Dataflow(domain, seat),
      node_(domain.scheduler.node_of(seat)),
      kinds_(task_kinds()),
      meter_(domain, seat),
      allowance_(*this, seat),
      recorder_(*this) {}

void Worker::follow_epoch() {
  const Epoch now = domain().cut.epoch.load(std::memory_order_acquire);
  if (now == epoch_) [[likely]] {
    return;
  }
  epoch_ = now;
  seat().finished_before_cut.set(seat().finished.get());
  // Release: whoever sees the new epoch here sees every effect of the old one.
  seat().epoch.store(now, std::memory_order_release);
}

bool Worker::survey_is_due() {
  if (!domain().scheduler.uses_priorities()) return false;
  const Instant now = domain().clock.now();
  if (now < next_survey_) return false;
  next_survey_ = now + survey_interval;
  return true;
}

Task* Worker::find_near() {
  follow_epoch();
  return survey_is_due() ? find_anywhere() : domain().scheduler.take_near(seat_number(), node_);
}

Task* Worker::find() {
  Task* const task = find_near();
  return task != nullptr ? task : find_anywhere();
}

Task* Worker::find_anywhere() {
  Scheduler& scheduler = domain().scheduler;
  Task* task = scheduler.take_best(*this, seat_number(), next_turn());
  if (task == nullptr && domain().budget.held_tasks() != 0) {
    trim();
    if (Task* const held = domain().budget.resume()) make_ready(*held);
    task = scheduler.take_near(seat_number(), node_);
  }
  return task;
}

bool Worker::pin_all(Task& task, std::span<Waiter> waiters) {
  bool complete = true;
  for (Waiter& waiter : waiters) {
    Parcel*& value = task.value_for(waiter);
    if (value == nullptr) value = pin(*waiter.cell);
    complete = complete && value != nullptr;
  }
  if (task.pins_on_wake && allowance_.falls_short(task)) complete = task.pins_on_wake = false;
  if (complete) {
    if (std::exchange(task.pins_on_wake, false)) allowance_.spend_on_inputs(task);
  } else {
    wait_again(task);
  }
  return complete;
}

// A coroutine's value is not yet set, or else a copy has been evicted.
void Worker::wait_again(Task& task) {
  if (!task.pins_on_wake && foreign_input_bytes(task) != 0) {
    // It pins nothing until there is room for everything, or many such tasks would fill memory between them.
    for (Waiter& waiter : task.awaited()) {
      if (Parcel* const value = std::exchange(task.value_for(waiter), nullptr)) unpin(*waiter.cell, *value);
    }
    task.pins_on_wake = true;
    if (!allowance_.admit_again(task)) return;
    allowance_.leave_with(task);
    return make_ready(task);
  }
  if (task.pins_on_wake) allowance_.leave_with(task);
  wait(task, task.awaited());
}

// Begins a segment. The epoch is read after the inputs, so it is at least as new as each of them.
void Worker::claim(Task& task, bool goes_on) {
  follow_epoch();
  save_if_overtaken(*this, task, epoch_);
  task.saved = {};
  task.result->task_epoch.store(goes_on ? epoch_ : 0, std::memory_order_relaxed);
}

void Worker::enter(Task& task) {
  task_ = &task;
  children_ = task.coroutine != nullptr ? task.coroutine->children : 0;
  keeps_last_spawn_ = kinds_[task.spec.kind].forwards;
}

void Worker::run(Task& task) {
  const std::uint32_t kind = task.spec.kind;
  if (!allowance_.begin(task)) return;
  meter_.begin(task);
  enter(task);
  if (task.coroutine != nullptr) {
    meter_.depend_on(task.coroutine->path_nanoseconds);
    if (continue_coroutine(task)) finish(task);
  } else if (pin_all(task, task.waiters())) {
    start(task);
  }
  task_ = nullptr;
  recorder_.stop();

  meter_.end();
  allowance_.end(kind);
}

void Worker::start(Task& task) {
  const bool is_coroutine = kinds_[task.spec.kind].coroutine;
  claim(task, is_coroutine);
  meter_.depend_on(task.arguments->path_nanoseconds);
  for (const Parcel* const input : task.inputs()) meter_.depend_on(input->path_nanoseconds);
  const std::uint32_t last = task.missing.load(std::memory_order_relaxed);
  meter_.note_causes(task.arguments->maker, last != 0 ? task.inputs()[last - 1]->maker : 0);
  const auto failed = std::ranges::find_if(task.inputs(), [](const Parcel* input) { return input->failed; });
  if (failed != task.inputs().end()) {
    returned_value_ = retain(**failed);
  } else if (task.spec.kind == forward_kind) {
    returned_value_ = retain(*task.inputs()[0]);
  } else if (!is_coroutine) {
    invoke(task);
  } else {
    task.coroutine = new (allocate(sizeof(Coroutine))) Coroutine;
    task.node = node_;
    if (domain().attempt.checkpoints) recorder_.begin(task);
    invoke(task);
    drop_arguments(task);
    if (task.coroutine->frame != nullptr) {
      step_coroutine(*task.coroutine);
      if (!continue_coroutine(task)) return;
    }
  }
  finish(task);
}

void Worker::invoke(Task& task) {
  try {
    if (task.spec.kind == entry_kind) {
      future<report> result = domain().attempt.entry(domain().attempt.arguments);
      detail::finish_with(result);
    } else {
      kinds_[task.spec.kind].invoke({task.arguments, task.inputs().data()});
    }
  } catch (...) {
    return_exception(std::current_exception());
  }
}

void Worker::drop_arguments(Task& task) {
  if (task.arguments == nullptr) return;
  for (std::size_t i = 0; i < task.input_count; ++i) unpin(*task.waiters()[i].cell, *task.inputs()[i]);
  // Promises are still here only if the function was never called.
  for (Handle& handle : task.arguments->handles()) {
    if (handle.role == Role::promise && handle.cell != nullptr)
      abandon_promise(*std::exchange(handle.cell, nullptr));
  }
  release(*std::exchange(task.arguments, nullptr));
}

// Runs one segment. If the coroutine is not done after it, `waiter` has what it awaits.
void Worker::step_coroutine(Coroutine& coroutine) {
  const auto frame = std::coroutine_handle<>::from_address(coroutine.frame);
  frame.resume();
  if (frame.done()) {
    frame.destroy();
    coroutine.frame = nullptr;
    return;
  }
  if (recorder_.active()) recorder_.effect(coroutine.waiter.cell->address);
  coroutine.children = children_;
  coroutine.path_nanoseconds = meter_.path();
  end_segment();
}

// Returns true when the coroutine has ended, and false when it waits.
bool Worker::continue_coroutine(Task& task) {
  Coroutine& coroutine = *task.coroutine;
  while (coroutine.frame != nullptr) {
    if (!pin_all(task, {&coroutine.waiter, 1})) return false;
    claim(task, true);
    // The segment may drop the future, and the cell with it, so it borrows the value on its own account.
    Parcel& value = coroutine.waiter.cell->away ? *coroutine.awaited : *retain(*coroutine.awaited);
    meter_.depend_on(value.path_nanoseconds);
    if (task.missing.load(std::memory_order_relaxed) != 0) meter_.note_causes(0, value.maker);
    task.missing.store(0, std::memory_order_relaxed);
    if (domain().attempt.checkpoints) recorder_.resume(coroutine.history, value);
    step_coroutine(coroutine);
    coroutine.awaited = nullptr;
    release(value);
  }
  return true;
}

void Worker::submit_last_spawn() {
  if (seat().last_spawn.load(std::memory_order_relaxed) == nullptr) return;
  if (Task* const last = seat().last_spawn.exchange(nullptr, std::memory_order_acq_rel))
    submit(*last, epoch_);
}

void Worker::end_segment() {
  submit_last_spawn();
  for (Cell* const cell : abandoned_) {
    if (!recorder_.replaying()) {
      const bool threw = returned_value_ != nullptr && returned_value_->failed;
      Parcel* const why =
          threw ? retain(*returned_value_)
                : new_failure(describe(*cell->origin) + " was dropped without being set, by task " +
                              std::string(kinds_[task_->spec.kind].name));
      set(*cell, *why, epoch_, task_->spec.priority);
    }
    release(*cell);
  }
  abandoned_.clear();
}

void Worker::finish(Task& task) {
  drop_arguments(task);
  if (task.coroutine != nullptr) {
    recorder_.discard(task.coroutine->history);
    deallocate(std::exchange(task.coroutine, nullptr), sizeof(Coroutine));
  }
  Cell& result = *task.result;
  result.task_epoch.store(0, std::memory_order_relaxed);
  result.producer = nullptr;
  if (returned_future_ != nullptr) {
    forward(task, *std::exchange(returned_future_, nullptr));
    end_segment();
  } else {
    end_segment();
    set(result, *std::exchange(returned_value_, nullptr), epoch_, task.spec.priority);
  }
  if (task.spec.kind != forward_kind) seat().finished.add(1);
  seat().unfinished.add(-1);
  free_task(task);
}

// Makes the task's result follow `source`, and takes `source`.
void Worker::forward(Task& task, Cell& source) {
  Task* const last = seat().last_spawn.exchange(nullptr, std::memory_order_acq_rel);
  if (last != nullptr) {
    // A tail call: nobody else has seen the child's promise, so the child sets ours instead.
    const bool tail_call = last->result == &source && source.references.load(std::memory_order_acquire) == 2;
    if (tail_call) {
      recycle(source);
      last->result = std::exchange(task.result, nullptr);
    }
    submit(*last, epoch_);
    if (tail_call) return;
  }
  if (Parcel* const value = pin(source)) {
    // A value of a newer epoch must not become the effect of an older segment.
    const bool usable = domain().cut.epoch.load(std::memory_order_acquire) == epoch_;
    if (usable) set(*task.result, *retain(*value), epoch_, task.spec.priority);
    unpin(source, *value);
    if (usable) return release(source);
  }
  Parcel* const arguments = new_parcel({.handles = 1});
  arguments->handles()[0] = {&source, Role::input};
  TaskSpec spec = task.spec;
  spec.kind = forward_kind;
  spec.flags = 0;
  Task& pending = new_task(spec, *arguments);
  pending.result = std::exchange(task.result, nullptr);
  admit(pending, epoch_);
}

bool Worker::replay(Task& task, const Resolver& resolve) {
  Coroutine& coroutine = *task.coroutine;
  enter(task);
  recorder_.begin_replay(task, resolve);
  invoke(task);
  for (Parcel* const input : task.inputs()) release(*input);
  release(*std::exchange(task.arguments, nullptr));
  if (coroutine.frame != nullptr) step_coroutine(coroutine);
  while (coroutine.frame != nullptr) {
    coroutine.awaited = recorder_.next_value();
    if (coroutine.awaited == nullptr) break;
    step_coroutine(coroutine);
    release(*std::exchange(coroutine.awaited, nullptr));
  }
  task_ = nullptr;
  return recorder_.end_replay() && coroutine.frame != nullptr;
}

void Worker::resume_replayed(Task& task) {
  seat().unfinished.add(1);
  task.node = node_;
  task.result->producer = &task;
  task.result->task_epoch.store(epoch_, std::memory_order_release);
  wait(task, {&task.coroutine->waiter, 1});
}

}  // namespace troth::runtime
