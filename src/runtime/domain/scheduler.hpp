// Hands ready tasks to the workers of a domain, whichever node they belong to, and wakes those that sleep.
//
// No wakeup is lost: a worker announces its sleep and then looks at every queue, while a pusher fills a queue
// and then looks for sleepers. Both orders are sequentially consistent, so one of them sees the other.
#pragma once

#include "base/clock.hpp"
#include "runtime/domain/bookmark.hpp"
#include "runtime/domain/bound_queue.hpp"
#include "runtime/domain/kept_spawns.hpp"

namespace troth::runtime {

// How threads are woken. The simulator supplies its own.
class Signals {
 public:
  virtual ~Signals() = default;
  virtual void wake_worker(std::uint32_t thread, std::atomic<std::uint32_t>& state) = 0;
  virtual void wake_agent() = 0;
  // For BiasedLock.
  [[nodiscard]] virtual bool can_fence() const { return false; }
  virtual void fence_all_threads() {}
};

// A count that one thread changes and others read.
class OwnCount {
 public:
  void add(std::int64_t change) { set(get() + change); }
  void set(std::int64_t count) { count_.store(count, std::memory_order_relaxed); }
  [[nodiscard]] std::int64_t get() const { return count_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::int64_t> count_{0};
};

// The part of a worker that the rest of its domain sees.
struct WorkerState {
  // One that is blocked has a task that waits for memory.
  enum State : std::uint32_t { running, searching, asleep, blocked };

  RunQueue queue;
  RunQueue tied;  // for tasks that may not leave the node
  BoundQueue bound;
  // For tasks that it should start. Others of its node do so if it is too long in coming.
  RunQueue dealt{RunQueue::Equals::oldest_first};
  std::atomic<Instant> dealt_due{Instant::max()};  // set by a worker that waits, and cleared by this one
  alignas(64) std::atomic<std::uint32_t> state{running};
  std::atomic<bool> awaits_credit{false};  // if it is blocked: only another domain can let it go on
  std::atomic<bool> locked_out{false};     // if it is running: it waits for a lock of a blocked task's
  std::atomic<Instant> locks_out_since{Instant::max()};  // if it is blocked, and others wait for it so
  std::atomic<bool> awaits_keeper{false};                // if it is running: so it is not stuck
  std::atomic<bool> is_seated{false};                    // it leaves its core to a lingering task
  std::atomic<bool> is_parked{false};                    // for good; see job/lingering.hpp
  std::atomic<int> thread_id{0};
  alignas(64) KeptSpawns kept;
  std::atomic<Epoch> epoch{1};                 // nothing that it runs from now on is older
  std::atomic<const Task*> task{nullptr};      // the last that it took up, which may have ended
  std::atomic<const Task*> replayed{nullptr};  // the coroutine that it is rebuilding
  std::atomic<bool> polling{false};
  OwnCount residents;  // coroutines that will resume only here
  OwnCount finished;
  OwnCount finished_before_cut;
  OwnCount work_nanoseconds;
  OwnCount long_tasks;  // these two tell how fast the machine is
  OwnCount long_task_nanoseconds;
  OwnCount runtime_nanoseconds;  // between tasks, while it had one to go on to
  OwnCount unfinished;           // its share of the domain's count, which may be negative
  OwnCount parked;               // attaches that came before their set
  OwnCount attached_early;       // attaches at other domains that came before their set
  OwnCount overtaken;            // attaches that found no value, and then lost the race to the set
  OwnCount path_nanoseconds;     // the longest chain of work that has ended here
  alignas(64) Bookmark bookmark;
};

class Scheduler {
 public:
  // After the workers come the housekeeper, the progress thread and its standby, whose queues stay empty.
  static constexpr std::uint32_t other_threads = 3;

  Scheduler(std::span<WorkerState> threads, std::uint32_t nodes, Signals& signals)
      : threads_(threads),
        signals_(signals),
        workers_(static_cast<std::uint32_t>(threads.size() - other_threads)),
        per_node_(workers_ / nodes) {}

  [[nodiscard]] std::uint32_t workers() const { return workers_; }
  [[nodiscard]] std::uint32_t workers_each_node() const { return per_node_; }
  [[nodiscard]] bool is_one_node() const { return per_node_ == workers_; }
  [[nodiscard]] std::span<WorkerState> threads() const { return threads_; }
  [[nodiscard]] std::span<WorkerState> worker_threads() const { return threads_.first(workers_); }
  [[nodiscard]] std::uint32_t node_of(std::uint32_t thread) const {
    return thread < workers_ ? thread / per_node_ : 0;
  }
  [[nodiscard]] std::uint32_t idle_workers() const { return searching_.load() + asleep_.load(); }
  [[nodiscard]] bool anyone_searching() const { return searching_.load() != 0; }
  [[nodiscard]] bool all_asleep() const { return asleep_.load() == workers_; }
  [[nodiscard]] std::uint32_t sleepers() const { return asleep_.load(); }
  // Whether a task is ready that any worker of this node could run, and all that could are blocked.
  [[nodiscard]] bool is_starved(std::uint32_t thread) const;
  // Whether a task is ready that only this thread may run.
  [[nodiscard]] bool has_bound_task(std::uint32_t thread) const { return bound_top(thread) != no_priority; }
  [[nodiscard]] bool uses_priorities() const { return uses_priorities_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::size_t ready_tasks() const;
  [[nodiscard]] std::uint32_t locked_out() const;
  // `blocked` workers are blocked and the others sleep or are locked out, and only the agent can change that.
  // A task may be ready only if all that could run it wait for credit: one that waits for memory goes on when
  // it is starved.
  [[nodiscard]] bool is_at_rest(std::uint32_t blocked) const;
  // The most urgent priority in any worker's queue, or no_priority.
  [[nodiscard]] std::int64_t top() const;

  // `from` is the caller's thread, and `turn` any number that it varies.
  void push(ThreadContext& context, std::uint32_t from, std::uint32_t turn, Task& task);
  // For a task that only that thread may run.
  [[gnu::noinline]] void push_bound(ThreadContext& context, std::uint32_t thread, Task& task);
  // The same by BoundQueue::try_wake(). If it returns true, the caller must rouse() the thread.
  bool try_wake_bound(std::uint32_t thread, Waiter& waiter, const Parcel* value) {
    if (!uses_bound_.load()) uses_bound_.store(true);
    return threads_[thread].bound.try_wake(waiter, value);
  }
  void rouse(std::uint32_t thread) {
    if (asleep_.load() != 0) wake_among(thread, 1, 1);
  }
  // The worker of this one's node that has the fewest coroutines, started or dealt, and their number. It
  // leaves out those that are overdue.
  [[nodiscard]] std::pair<std::uint32_t, std::int64_t> emptiest_worker(std::uint32_t thread,
                                                                       Instant now) const;
  // The same among itself and those that are idle, and have been dealt nothing.
  [[nodiscard]] std::uint32_t emptiest_idle_worker(std::uint32_t thread) const;
  void deal(ThreadContext& context, std::uint32_t thread, Task& task);
  // For a worker with nothing to do: a task that was dealt to one that is blocked, or in a long task.
  Task* take_overdue(std::uint32_t node, const Clock& clock);
  // Whether a ready task that the thread has in hand is the one that it would take next if it pushed it.
  bool comes_first(std::uint32_t thread, std::uint32_t node, const Task& task);
  // The best of the thread's own queue and its node's.
  Task* take_near(ThreadContext& context, std::uint32_t thread, std::uint32_t node);
  // The most urgent task of the domain, the nearest among equals. A thread that has work looks at only some
  // of the queues each time.
  Task* take_best(ThreadContext& context, std::uint32_t thread, std::uint32_t turn);

  // A worker goes from running to searching, and from there back or to sleep. A waker makes it search again.
  void begin_search(std::uint32_t thread);
  void end_search(std::uint32_t thread);
  // Returns false, and goes on searching, if there is work.
  bool fall_asleep(std::uint32_t thread);
  // A running worker waits inside its task.
  void block(std::uint32_t thread);
  void wake_all() { wake_among(0, workers_, workers_); }
  // While it is paused, a worker that has ended its task sleeps, whatever is ready.
  void pause(bool paused) {
    if (paused_.exchange(paused) && !paused) wake_all();
  }
  [[nodiscard]] bool is_paused() const { return paused_.load(std::memory_order_relaxed); }

 private:
  [[nodiscard]] std::span<WorkerState> threads_of(std::uint32_t node) const {
    return threads_.subspan(std::size_t{node} * per_node_, per_node_);
  }
  [[nodiscard]] bool has_tied_task(std::uint32_t node) const;
  [[nodiscard]] bool has_task_for(std::uint32_t thread) const;
  [[nodiscard]] std::int64_t bound_top(std::uint32_t thread) const {
    return uses_bound_.load() ? threads_[thread].bound.top() : no_priority;
  }
  // Which of the thread's own queues comes before another task of this priority.
  enum class OwnQueue : std::uint8_t { neither, bound, dealt };
  OwnQueue own_before(std::uint32_t thread, std::int64_t priority);
  template <class Admits>
  std::pair<std::uint32_t, std::int64_t> emptiest_of(std::uint32_t thread, const Admits& admits) const;
  // Where the thread should take a tied task from.
  RunQueue& best_tied(std::uint32_t thread, std::uint32_t node);
  bool claim_sleeper(std::uint32_t thread);
  [[gnu::noinline]] void wake_among(std::uint32_t first, std::uint32_t count, std::uint32_t wanted);
  void wake_in_node(std::uint32_t node);

  std::span<WorkerState> threads_;
  Signals& signals_;
  std::uint32_t workers_;
  std::uint32_t per_node_;
  std::atomic<bool> uses_priorities_{false};
  std::atomic<bool> uses_bound_{false};
  std::atomic<bool> paused_{false};
  alignas(64) std::atomic<std::uint32_t> asleep_{0};
  std::atomic<std::uint32_t> rests_{0};  // how often a worker has fallen asleep or blocked
  alignas(64) std::atomic<std::uint32_t> searching_{0};
};

}  // namespace troth::runtime
