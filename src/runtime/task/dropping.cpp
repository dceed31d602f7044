#include "runtime/task/dropping.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/task/cut.hpp"

namespace troth::runtime {
namespace {

using namespace std::string_view_literals;

// No exception's message has a null character.
constexpr std::string_view dropped_text = "the task was dropped, since nobody could read its result\0"sv;
constexpr std::size_t outermost_scopes = 4;
constexpr std::size_t most_swept_at_once = 2048;

// Returns true if the task then waits for nothing, and so is the caller's. Otherwise it may become ready with
// an input unset, which does no harm since it is dropped before it reads any.
bool stop_waiting(Task& task) {
  std::uint32_t removed = 0;
  const std::span<Waiter> waiters = task.awaited();
  for (auto waiter = waiters.rbegin(); waiter != waiters.rend(); ++waiter)
    removed += waiter->cell->remove_waiter(*waiter) ? 1 : 0;
  return removed != 0 && task.missing.fetch_sub(removed, std::memory_order_acq_rel) == removed;
}

bool take_if_unneeded(Task& task, bool closes_tables) {
  const Duty duty = task.spec.duty();
  const bool is_unneeded = task.is_in_dropped_scope() ||
                           (task.spec.kind == forward_kind && has_no_reader(task)) ||
                           (duty == Duty::table && closes_tables);
  return is_unneeded && !task.has_begun() && stop_waiting(task);
}

Handle retained(const Handle& scope) {
  ThreadContext::retain(*scope.cell);
  return {scope.cell, Role::scope};
}

// How many of its spawner's scopes a new scope's tasks have. The last is left to chance, which falls fourfold
// with each that is taken, so the count grows as the logarithm of the depth.
std::size_t count_inherited(std::span<const Handle> outer) {
  if (outer.size() <= outermost_scopes) return outer.size();
  const auto zeros = static_cast<std::size_t>(std::countl_zero(hash_of(outer.back().cell->address)));
  return zeros >= 2 * (outer.size() - outermost_scopes) ? outer.size() : outer.size() - 1;
}

bool is_inner_gate(const Task* task) { return task->spec.duty() == Duty::gate && task->scope() != nullptr; }

}  // namespace

bool has_no_reader(const Task& task) {
  return !task.result->away && (task.result->references.load(std::memory_order_acquire) & ~linked_bit) == 1;
}

void admit_gate(Dataflow& flow, TaskSpec spec, Duty duty, GateCells cells, Epoch epoch,
                std::span<const Handle> outer) {
  Parcel& arguments = *flow.new_parcel({.handles = 2 + outer.size()});
  arguments.handles()[0] = {&cells.input, Role::input};
  arguments.handles()[1] = {&cells.scope, Role::future};
  spec.flags = TaskSpec::watched;
  std::ranges::transform(outer, arguments.handles().begin() + 2, retained);
  if (!outer.empty()) spec.flags |= TaskSpec::scoped;
  spec.make_prompt();
  Task& gate = flow.new_task(spec.on_duty(duty), arguments);
  gate.result = &cells.result;
  flow.admit(gate, epoch);
}

Parcel& with_scopes(ThreadContext& context, Parcel& arguments, std::span<const Handle> outer, Cell* own) {
  if (own != nullptr) outer = outer.first(context.domain().alone() ? 0 : count_inherited(outer));
  std::size_t buffer_bytes = 0;
  for (const Slice& slice : arguments.buffers()) buffer_bytes += slice.size;
  Parcel& longer = *context.new_bare_parcel({arguments.handle_count + outer.size() + (own != nullptr ? 1 : 0),
                                             arguments.buffer_count, arguments.body_bytes, buffer_bytes});
  const auto take = [](auto& entry) { return std::exchange(entry, {}); };
  auto next = std::ranges::transform(arguments.handles(), longer.handles().begin(), take).out;
  next = std::ranges::transform(outer, next, retained).out;
  if (own != nullptr) *next = retained({own});
  std::ranges::transform(arguments.buffers(), longer.buffers().begin(), take);
  ThreadContext::copy_body(arguments, longer);
  context.release(arguments);
  return longer;
}

Parcel& new_dropped_value(ThreadContext& context) { return *context.new_failure(dropped_text); }

bool is_dropped_value(const Parcel& value) { return value.failed && message_of(value) == dropped_text; }

void drop_task(Dataflow& flow, Task& task, Epoch epoch) {
  let_go_of(flow, task, epoch);
  const auto fail = [&](Cell& cell) { flow.set(cell, new_dropped_value(flow), epoch, task.spec.priority); };
  if (task.spec.duty() != Duty::none) fail(guarded_scope(task));
  if (task.spec.duty() == Duty::table) fail(*task.waiters().front().cell);  // which nobody else would set
  for (const Handle& handle : task.arguments->handles()) {
    if (handle.role == Role::promise && handle.cell != nullptr) fail(*handle.cell);
  }
  fail(*task.result);
  flow.free_task(task);
}

// A release carries no epoch. If another domain may be in the next one already, a task that has let go of a
// table there may still need it in the checkpoint.
bool Sweeper::may_drop() const { return domain_.cut.epoch.load() > domain_.cut.keep_through.load(); }

void Sweeper::tend() { sweep(most_swept_at_once, false); }

bool Sweeper::is_settled() {
  const std::size_t before = dropped_;
  sweep(SIZE_MAX, false);
  return dropped_ == before;
}

bool Sweeper::close_tables() {
  // A group's result may hold the table, which would then remember nothing. So the job goes on without
  // groups.
  sweep(SIZE_MAX, domain_.attempt.kind != Attempt::Kind::group);
  return std::exchange(dropped_, 0) != 0 || (domain_.has_watched.load(relaxed) && !may_drop());
}

bool Sweeper::has_gate() const {
  const auto is_gate = [](const Task* task) { return task->spec.duty() == Duty::gate; };
  for (std::size_t shard = 0; shard < WatchedTasks::shard_count && domain_.has_watched.load(relaxed);
       ++shard) {
    if (std::ranges::any_of(*domain_.watched.lock(flow_, shard), is_gate)) return true;
  }
  return false;
}

void Sweeper::sweep(std::size_t most, bool closes_tables) {
  if (!domain_.has_watched.load(relaxed) || !may_drop()) return;
  std::vector<Task*> unneeded;
  std::size_t seen = 0;
  const auto take = [&](Task* task) {
    ++seen;
    if (!take_if_unneeded(*task, closes_tables)) return false;
    unneeded.push_back(task);
    return true;
  };
  for (std::size_t left = WatchedTasks::shard_count; left != 0 && seen < most; --left)
    erase_if(*domain_.watched.lock(flow_, next_shard_++), take);
  // The set's order depends on addresses.
  std::ranges::sort(unneeded, {}, [](const Task* task) { return hash_of(task->result->address); });
  has_dropped_inner_gate_ |= std::ranges::any_of(unneeded, is_inner_gate);
  for (Task* const task : unneeded) drop(*task);
  // Following looks at all, so it takes its turn with the sweeps.
  seen_by_following_ -= std::min(seen_by_following_, most);
  while (seen_by_following_ < most_swept_at_once && std::exchange(has_dropped_inner_gate_, false))
    follow_inner_gates();
}

// Work that makes a new scope at each step would outrun a drop that took one level at each sweep.
void Sweeper::follow_inner_gates() {
  struct Gate {
    const Cell* outer;
    std::uint64_t order;
    std::uint64_t name;
    Task* task;
  };
  std::vector<Gate> gates;
  std::vector<Gate> unneeded;
  for (std::size_t shard = 0; shard < WatchedTasks::shard_count; ++shard) {
    const WatchedTasks::Locked tasks = domain_.watched.lock(flow_, shard);
    seen_by_following_ += 1 + tasks->size();
    for (Task* const task : *tasks) {
      if (!is_inner_gate(task)) continue;
      (task->is_in_dropped_scope() ? unneeded : gates)
          .push_back({task->scope(), hash_of(task->result->address), task->spec.name, task});
    }
  }
  std::ranges::sort(gates, {}, [](const Gate& gate) { return std::pair(gate.outer, gate.order); });
  std::ranges::sort(unneeded, {}, &Gate::order);
  while (!unneeded.empty()) {
    const Gate gate = unneeded.back();
    unneeded.pop_back();
    {
      const WatchedTasks::Locked tasks = domain_.watched.lock(flow_, gate.name);
      if (!tasks->contains(gate.task) || !is_inner_gate(gate.task) || !take_if_unneeded(*gate.task, false))
        continue;
      tasks->erase(gate.task);
    }
    std::ranges::copy(std::ranges::equal_range(gates, &guarded_scope(*gate.task), {}, &Gate::outer),
                      std::back_inserter(unneeded));
    drop(*gate.task);
    has_dropped_inner_gate_ = true;
  }
}

// Only its own worker may destroy a coroutine.
void Sweeper::drop(Task& task) {
  ++dropped_;
  task.coroutine != nullptr ? flow_.make_ready(task) : drop_task(flow_, task, domain_.cut.epoch.load());
}

}  // namespace troth::runtime
