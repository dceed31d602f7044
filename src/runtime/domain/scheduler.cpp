#include "runtime/domain/scheduler.hpp"

#include "base/plant.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint32_t tiny_task_nanoseconds = 2000;
// With more workers each looks at a smaller share, so every queue is still seen as often.
constexpr std::uint32_t surveyed_queues = 8;
constexpr std::uint32_t survey_stride = 7919;  // a prime, so that every queue has its turn to come first
// Idle workers spin for this long, rather than take what was dealt to a busy one.
constexpr std::chrono::milliseconds dealt_patience{10};

bool is_overdue(const WorkerState& thread, Instant now) {
  return thread.state.load() == WorkerState::blocked || now >= thread.dealt_due.load();
}

}  // namespace

std::size_t Scheduler::ready_tasks() const {
  std::size_t count = 0;
  for (const WorkerState& thread : worker_threads())
    count += thread.queue.size() + thread.tied.size() + thread.bound.size() + thread.dealt.size();
  return count;
}

std::uint32_t Scheduler::locked_out() const {
  return static_cast<std::uint32_t>(std::ranges::count_if(worker_threads(), [](const WorkerState& thread) {
    return thread.locked_out.load() && thread.state.load() == WorkerState::running;
  }));
}

// The count of sleepers will not do: a worker that is woken may sleep again before its waker has counted it
// off. And a worker is asleep just before its last look at the queues. But one that is at rest in both scans,
// and has not come to rest anew, did nothing between them.
bool Scheduler::is_at_rest(std::uint32_t blocked) const {
  const std::uint32_t waiters = blocked != 0 ? locked_out() : 0;
  const auto all_rest = [&] {
    std::array<std::uint32_t, WorkerState::blocked + 1> threads_in{};
    for (const WorkerState& thread : worker_threads()) ++threads_in.at(thread.state.load());
    return threads_in[WorkerState::blocked] == blocked &&
           threads_in[WorkerState::asleep] == workers_ - blocked - waiters;
  };
  const auto none_can_run = [&] {
    if (blocked == 0) return ready_tasks() == 0;
    for (std::uint32_t thread = 0; thread < workers_; ++thread) {
      const WorkerState& own = threads_[thread];
      const bool sleeps = own.state.load() == WorkerState::asleep;
      const bool goes_on_if_starved = !own.awaits_credit.load() && !own.locked_out.load();
      if (sleeps ? has_task_for(thread) : goes_on_if_starved && is_starved(thread)) return false;
    }
    return true;
  };
  if (asleep_.load() + blocked + waiters < workers_) return false;
  const std::uint32_t rests = rests_.load();
  if (planted<"idle-by-count">) return none_can_run() && asleep_.load() + blocked == workers_;
  return all_rest() && none_can_run() && all_rest() && rests_.load() == rests;
}

std::int64_t Scheduler::top() const {
  std::int64_t best = no_priority;
  for (const WorkerState& thread : worker_threads()) best = std::min(best, thread.queue.top());
  return best;
}

bool Scheduler::has_tied_task(std::uint32_t node) const {
  return std::ranges::any_of(threads_of(node), [](const WorkerState& thread) {
    return thread.tied.top() != no_priority || thread.dealt.top() != no_priority;
  });
}

bool Scheduler::has_task_for(std::uint32_t thread) const {
  return top() != no_priority || has_tied_task(node_of(thread)) || has_bound_task(thread);
}

RunQueue& Scheduler::best_tied(std::uint32_t thread, std::uint32_t node) {
  RunQueue* best = &threads_[thread].tied;
  if (is_one_node() || (best->top() != no_priority && !uses_priorities())) return *best;
  for (WorkerState& other : threads_of(node)) {
    if (other.tied.top() < best->top()) best = &other.tied;
  }
  return *best;
}

bool Scheduler::is_starved(std::uint32_t thread) const {
  const auto blocked = [](const WorkerState& other) { return other.state.load() == WorkerState::blocked; };
  const std::uint32_t node = node_of(thread);
  if (!std::ranges::all_of(threads_of(node), blocked)) return false;
  return has_tied_task(node) || (top() != no_priority && std::ranges::all_of(worker_threads(), blocked));
}

void Scheduler::push_bound(ThreadContext& context, std::uint32_t thread, Task& task) {
  if (!uses_bound_.load()) uses_bound_.store(true);
  threads_[thread].bound.push(context, task);
  wake_among(thread, 1, 1);
}

template <class Admits>
std::pair<std::uint32_t, std::int64_t> Scheduler::emptiest_of(std::uint32_t thread,
                                                              const Admits& admits) const {
  std::pair best(thread, threads_[thread].residents.get());
  for (std::uint32_t step = 1; step < per_node_; ++step) {
    const std::uint32_t other = node_of(thread) * per_node_ + (thread + step) % per_node_;
    const WorkerState& state = threads_[other];
    const std::int64_t count = state.residents.get() + static_cast<std::int64_t>(state.dealt.size());
    if (count < best.second && admits(state)) best = {other, count};
  }
  return best;
}

std::pair<std::uint32_t, std::int64_t> Scheduler::emptiest_worker(std::uint32_t thread, Instant now) const {
  return emptiest_of(thread, [&](const WorkerState& other) { return !is_overdue(other, now); });
}

std::uint32_t Scheduler::emptiest_idle_worker(std::uint32_t thread) const {
  const auto is_idle = [](const WorkerState& other) {
    const std::uint32_t state = other.state.load();
    return (state == WorkerState::searching || state == WorkerState::asleep) && other.dealt.size() == 0;
  };
  return idle_workers() != 0 ? emptiest_of(thread, is_idle).first : thread;
}

void Scheduler::deal(ThreadContext& context, std::uint32_t thread, Task& task) {
  if (!uses_bound_.load()) uses_bound_.store(true);
  threads_[thread].dealt.push(context, task);
  wake_among(thread, 1, 1);
  wake_in_node(node_of(thread));
}

Task* Scheduler::take_overdue(std::uint32_t node, const Clock& clock) {
  if (!uses_bound_.load()) return nullptr;
  for (WorkerState& other : threads_of(node)) {
    if (other.dealt.top() == no_priority) continue;
    const Instant now = clock.now();
    if (is_overdue(other, now)) return other.dealt.pop();
    if (other.dealt_due.load() == Instant::max()) other.dealt_due.store(now + dealt_patience);
  }
  return nullptr;
}

Scheduler::OwnQueue Scheduler::own_before(std::uint32_t thread, std::int64_t priority) {
  if (!uses_bound_.load()) return OwnQueue::neither;
  WorkerState& own = threads_[thread];
  const std::int64_t bound = own.bound.top();
  const std::int64_t dealt = own.dealt.top();
  // The newest spawn goes first. It may be a loop that feeds the others, which must not wait behind it.
  const bool deals = dealt < std::min(bound, priority);
  if ((deals || dealt == no_priority) && own.dealt_due.load(std::memory_order_relaxed) != Instant::max())
    own.dealt_due.store(Instant::max());
  // An idle worker can take the more urgent task, but not this one.
  if (bound != no_priority && ((bound <= priority && !deals) || idle_workers() != 0)) return OwnQueue::bound;
  return deals ? OwnQueue::dealt : OwnQueue::neither;
}

void Scheduler::push(ThreadContext& context, std::uint32_t from, std::uint32_t turn, Task& task) {
  if (task.spec.priority != 0 && !uses_priorities()) uses_priorities_.store(true, std::memory_order_relaxed);
  if (task.only_worker() != any_worker) return push_bound(context, task.only_worker(), task);
  const std::uint32_t node = is_one_node() ? any_node : task.node;
  if (node != any_node && task.tied_to_node()) {
    // By name, so that a coroutine returns to the core that has its frame in cache.
    const bool from_node = from < workers_ && node == node_of(from);
    (from_node ? threads_[from] : threads_of(node)[task.spec.name % per_node_]).tied.push(context, task);
    wake_in_node(node);
    return;
  }
  std::uint32_t thread = from;
  if (node != any_node && (from >= workers_ || node != node_of(from))) {
    thread = node * per_node_ + turn % per_node_;
  } else if (from >= workers_) {
    thread = turn % workers_;
  }
  threads_[thread].queue.push(context, task);
  if (asleep_.load() != 0 && searching_.load() == 0) wake_among(thread, workers_, 1);
}

bool Scheduler::comes_first(std::uint32_t thread, std::uint32_t node, const Task& task) {
  const std::int64_t priority = task.spec.priority;
  if (priority != 0 && !uses_priorities()) return false;
  if (priority > threads_[thread].queue.top()) return false;
  if (task.only_worker() != any_worker && task.only_worker() != thread) return false;
  if (own_before(thread, priority) != OwnQueue::neither) return false;
  if (is_one_node()) return true;
  if (task.node != any_node && task.node != node) return false;
  const std::int64_t tied_top = best_tied(thread, node).top();
  return priority < tied_top || (priority == tied_top && task.tied_to_node());
}

Task* Scheduler::take_near(ThreadContext& context, std::uint32_t thread, std::uint32_t node) {
  RunQueue& own = threads_[thread].queue;
  const std::int64_t own_top = own.top();
  RunQueue& tied = best_tied(thread, node);
  const std::int64_t tied_top = tied.top();
  if (const OwnQueue first = own_before(thread, std::min(own_top, tied_top)); first != OwnQueue::neither)
    return first == OwnQueue::bound ? threads_[thread].bound.pop(context) : threads_[thread].dealt.pop();
  if (tied_top != no_priority && tied_top <= own_top) return tied.pop();
  return own_top != no_priority ? own.pop() : nullptr;
}

Task* Scheduler::take_best(ThreadContext& context, std::uint32_t thread, std::uint32_t turn) {
  const std::uint32_t node = node_of(thread);
  std::int64_t best = std::min({threads_[thread].queue.top(), best_tied(thread, node).top(),
                                bound_top(thread), threads_[thread].dealt.top()});
  RunQueue* victim = nullptr;
  const bool any_will_do = !uses_priorities();
  const std::uint32_t most = best != no_priority ? surveyed_queues : workers_;
  const auto look = [&](std::uint32_t first, std::uint32_t count) {
    std::uint32_t at = turn * survey_stride % count;
    for (std::uint32_t left = std::min(count, most); left > 0; --left, at = at + 1 == count ? 0 : at + 1) {
      if (any_will_do && best != no_priority) return;
      RunQueue& queue = threads_[first + at].queue;
      if (const std::int64_t top = queue.top(); top < best) {
        best = top;
        victim = &queue;
      }
    }
  };
  look(node * per_node_, per_node_);
  if (!is_one_node()) look(0, workers_);

  std::array<Task*, RunQueue::largest_theft> room;
  std::span<Task*> stolen = victim != nullptr ? victim->steal(room) : std::span<Task*>();
  if (stolen.empty()) return take_near(context, thread, node);
  // A thief that gets one tiny task for each look backs off, and is then mostly idle.
  if (const TaskSpec& spec = stolen[0]->spec;
      stolen.size() == 1 && spec.priority != 0 && !spec.has_given_priority()) {
    const std::uint32_t usual = context.domain().kinds[spec.kind].nanoseconds.load(std::memory_order_relaxed);
    if (usual != 0 && usual < tiny_task_nanoseconds)
      stolen = std::span(room).first(1 + victim->steal_more(std::span(room).subspan(1)));
  }
  for (const Task* const task : stolen) task->prefetch_record(!any_will_do);
  if (stolen.size() > 1) threads_[thread].queue.push(context, stolen.subspan(1));
  return stolen.front();
}

void Scheduler::begin_search(std::uint32_t thread) {
  threads_[thread].state.store(WorkerState::searching);
  searching_.fetch_add(1);
}

void Scheduler::end_search(std::uint32_t thread) {
  threads_[thread].state.store(WorkerState::running);
  // Pushers counted on this searcher, so it passes the duty on. Waking two makes a wide start take log time.
  const bool was_last = searching_.fetch_sub(1) == 1;
  if (asleep_.load() == 0) return;
  if (was_last && top() != no_priority) wake_among(thread, workers_, ready_tasks() > 1 ? 2 : 1);
  if (has_tied_task(node_of(thread))) wake_in_node(node_of(thread));
}

bool Scheduler::fall_asleep(std::uint32_t thread) {
  // The count rises first, so a waker that claims this thread never takes it below zero.
  asleep_.fetch_add(1);
  rests_.fetch_add(1);
  threads_[thread].state.store(WorkerState::asleep);
  searching_.fetch_sub(1);
  if (!has_task_for(thread) || paused_.load()) return true;
  claim_sleeper(thread);
  return false;
}

void Scheduler::block(std::uint32_t thread) {
  rests_.fetch_add(1);
  threads_[thread].state.store(WorkerState::blocked);
  // The agent stops ticking if it sees everyone asleep, which a worker can seem to be just before it finds
  // work.
  if (!planted<"agent-left-asleep">) signals_.wake_agent();
}

bool Scheduler::claim_sleeper(std::uint32_t thread) {
  std::uint32_t expected = WorkerState::asleep;
  std::atomic<std::uint32_t>& state = threads_[thread].state;
  if (state.load() != expected || !state.compare_exchange_strong(expected, WorkerState::searching))
    return false;
  searching_.fetch_add(1);
  asleep_.fetch_sub(1);
  return true;
}

void Scheduler::wake_among(std::uint32_t first, std::uint32_t count, std::uint32_t wanted) {
  for (std::uint32_t i = 0; i < count && wanted > 0; ++i) {
    const std::uint32_t thread = (first + i) % workers_;
    if (!claim_sleeper(thread)) continue;
    signals_.wake_worker(thread, threads_[thread].state);
    --wanted;
  }
}

void Scheduler::wake_in_node(std::uint32_t node) {
  if (asleep_.load() == 0) return;
  for (const WorkerState& thread : threads_of(node)) {
    if (thread.state.load() == WorkerState::searching) return;
  }
  wake_among(node * per_node_, per_node_, 1);
}

}  // namespace troth::runtime
