#include "runtime/task/dropping.hpp"

#include <deque>

#include "runtime/domain/names.hpp"
#include "runtime/task/cut.hpp"

namespace troth::runtime {
namespace {

using namespace std::string_view_literals;

// No exception's message has a null character.
constexpr std::string_view dropped_text = "the task was dropped, since nobody could read its result\0"sv;
constexpr std::size_t outermost_scopes = 4;
constexpr std::size_t most_swept_at_once = 2048;
// Following takes about as long as this many sweeps, and is worth that if it drops one task in so many.
constexpr std::size_t sweeps_each_following = 16;
constexpr std::size_t tasks_each_drop = 4;

// Returns true if the task then waits for nothing, and so is the caller's. Otherwise it may become ready with
// an input unset, which does no harm since it is dropped before it reads any. Only a promise's newest waiter
// can leave, and `on_leaving` gets each such promise.
template <class OnLeaving>
bool stop_waiting(Task& task, const OnLeaving& on_leaving) {
  std::uint32_t removed = 0;
  const std::span<Waiter> waiters = task.awaited();
  for (auto waiter = waiters.rbegin(); waiter != waiters.rend(); ++waiter) {
    if (!waiter->cell->remove_waiter(*waiter)) continue;
    ++removed;
    on_leaving(*waiter->cell);
  }
  return removed != 0 && task.missing.fetch_sub(removed, std::memory_order_acq_rel) == removed;
}

template <class OnLeaving>
bool take_if_unneeded(Task& task, bool closes_tables, const OnLeaving& on_leaving) {
  const Duty duty = task.spec.duty();
  const bool is_unneeded = task.is_in_dropped_scope() ||
                           (task.spec.kind == forward_kind && has_no_reader(task)) ||
                           (duty == Duty::table && closes_tables);
  return is_unneeded && !task.has_begun() && stop_waiting(task, on_leaving);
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

const Waiter* newest_waiter(const Cell& cell) { return Cell::waiters_in(cell.state.load(relaxed)); }

// Finds the watched tasks that a drop may have made droppable, by what they depend on: their scope, the
// readers of their result, and their place among a promise's waiters. It only compares addresses, since any
// of those may have gone.
class Suspects {
 public:
  struct Suspect {
    std::uint64_t order;  // the same in every run, unlike addresses
    std::uint64_t name;
    Task* task;
    bool is_queued;
  };

  // Requires: the task's shard is locked.
  void add(Task& task) {
    const std::uint64_t order = hash_of(task.result->address);
    const auto depends_on = [&](const void* cause) { clues_.push_back({cause, order, all_.size()}); };
    if (task.scope() != nullptr) depends_on(task.scope());
    if (task.spec.kind == forward_kind) depends_on(task.result);
    for (const Waiter& waiter : task.awaited()) {
      if (newest_waiter(*waiter.cell) != &waiter) depends_on(&waiter);
    }
    all_.push_back({order, task.spec.name, &task, true});
  }
  // Queues all that were added.
  void begin() {
    std::ranges::sort(clues_, {}, [](const Clue& clue) { return std::pair(clue.cause, clue.order); });
    for (Suspect& suspect : all_) queue_.push_back(&suspect);
    std::ranges::sort(queue_, {}, &Suspect::order);
  }
  void note_change(const void* cause) {
    for (const Clue& clue : std::ranges::equal_range(clues_, cause, {}, &Clue::cause)) {
      if (Suspect& suspect = all_[clue.index]; !std::exchange(suspect.is_queued, true))
        queue_.push_back(&suspect);
    }
  }
  // Null once the queue is empty.
  const Suspect* next() {
    if (queue_.empty()) return nullptr;
    Suspect* const suspect = queue_.front();
    queue_.pop_front();
    suspect->is_queued = false;
    return suspect;
  }

 private:
  struct Clue {
    const void* cause;
    std::uint64_t order;
    std::size_t index;
  };

  std::vector<Suspect> all_;
  std::vector<Clue> clues_;
  std::deque<Suspect*> queue_;
};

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
  sweep(SIZE_MAX, false);
  // A drop may wake no worker, and then nothing else would have this asked again.
  if (may_leave_more_) domain_.signals.wake_agent();
  return !may_leave_more_;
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
  may_leave_more_ = false;
  if (!domain_.has_watched.load(relaxed) || !may_drop()) return;
  std::vector<Task*> unneeded;
  std::size_t seen = 0;
  const auto take = [&](Task* task) {
    ++seen;
    if (!take_if_unneeded(*task, closes_tables, [&](const Cell&) { may_leave_more_ = true; })) return false;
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
  // Work that makes a new scope at each step would outrun a drop that took one level at each sweep.
  while (seen_by_following_ < most_swept_at_once && has_dropped_inner_gate_) {
    const auto [looked_at, dropped] = follow(is_inner_gate);
    seen_by_following_ += WatchedTasks::shard_count + looked_at;
    has_dropped_inner_gate_ = dropped != 0;
  }
  // A chain, or a promise's many waiters, would take a sweep for each.
  followed_in_vain_ -= std::min(followed_in_vain_, seen + 1);
  if (may_leave_more_ && followed_in_vain_ == 0) {
    const auto [looked_at, dropped] = follow([](const Task*) { return true; });
    followed_in_vain_ = sweeps_each_following * (looked_at - std::min(looked_at, tasks_each_drop * dropped));
  }
}

Sweeper::Followed Sweeper::follow(bool (*is_followed)(const Task*)) {
  Followed followed;
  Suspects suspects;
  for (std::size_t shard = 0; shard < WatchedTasks::shard_count; ++shard) {
    const WatchedTasks::Locked tasks = domain_.watched.lock(flow_, shard);
    followed.looked_at += tasks->size();
    for (Task* const task : *tasks) {
      if (is_followed(task)) suspects.add(*task);
    }
  }
  suspects.begin();
  const auto on_leaving = [&](const Cell& cell) { suspects.note_change(newest_waiter(cell)); };
  while (const Suspects::Suspect* const suspect = suspects.next()) {
    Task* const task = suspect->task;
    {
      const WatchedTasks::Locked tasks = domain_.watched.lock(flow_, suspect->name);
      if (!tasks->contains(task) || !take_if_unneeded(*task, false, on_leaving)) continue;
      tasks->erase(task);
    }
    // Its own scopes are as they were, and have many tasks.
    for (const Handle& handle :
         task->coroutine == nullptr ? task->arguments->handles() : std::span<Handle>()) {
      if (handle.role != Role::scope) suspects.note_change(handle.cell);
    }
    drop(*task);
    ++followed.dropped;
    may_leave_more_ = true;
  }
  return followed;
}

// Only its own worker may destroy a coroutine.
void Sweeper::drop(Task& task) {
  ++dropped_;
  task.coroutine != nullptr ? flow_.make_ready(task) : drop_task(flow_, task, domain_.cut.epoch.load());
}

}  // namespace troth::runtime
