#include "runtime/node/worker_pool.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;

// Waking a sleeper takes about 40 µs, and much longer on a virtual machine whose core has halted.
constexpr microseconds long_spin{500};
// Beside a slow network a wakeup matters less, and its packets need a core. So workers sleep almost
// at once, and the progress thread waits for the sockets.
constexpr microseconds short_spin{20};
// A message to a sleeping domain costs two wakeups, which on a fast network is many times the trip itself.
constexpr microseconds watch_time{5000};
// The count of searchers is one cache line for all, which a wait this short is better off without.
constexpr microseconds unannounced_spin{10};
// Short tasks leave their messages for this long, so that they go in batches.
constexpr microseconds pump_interval{25};
constexpr microseconds housekeeping_interval{50};
// Reading the clock costs a quarter of an empty task. With nothing to send, it is read after this much work.
constexpr std::int64_t unclocked_nanoseconds = 2000;
// If no worker has pumped for this long, the agent's thread watches the network itself.
constexpr microseconds unattended{600};
// While workers fill every core, each of its looks stops one of them. So it looks less and less often.
constexpr microseconds longest_gap{4000};
constexpr microseconds soon{300};
// The kernel often wakes a thread on the waker's core. Behind a spinner it would wait out a whole time slice.
constexpr microseconds yield_interval{30};

}  // namespace

// Whether a worker sleeps, and none is looking for work and so watching the network.
bool WorkerPool::has_free_core() const {
  return domain_.scheduler.sleepers() != 0 && !domain_.scheduler.anyone_searching();
}

// Whoever keeps house may be slow, so nobody waits for a turn.
void WorkerPool::keep_house(Instant time) {
  const bool due = time - house_kept_at_.load(std::memory_order_relaxed) >= housekeeping_interval;
  if ((!due && !agent_->messenger().has_mail()) || !agent_lock_.try_lock()) return;
  const std::lock_guard hold(agent_lock_, std::adopt_lock);
  house_kept_at_.store(time, std::memory_order_relaxed);
  agent_->pump(true);
}

void WorkerPool::use_network(Own& own, Instant time, bool idle) {
  std::atomic<Instant>& pumped_at = shared_.worker_pumped_at;
  const Duration unwatched = time - pumped_at.load(std::memory_order_relaxed);
  if (!own.poller) {
    const bool needed = own.worker.outlet().port().has_posts() && unwatched > 2 * pump_interval &&
                        !shared_.agent_rung.load(std::memory_order_relaxed);
    if (needed) domain_.signals.wake_agent();
    return;
  }
  // Busy workers take turns to look at a quiet network, and all help with a busy one.
  if (!idle && !own.network_is_busy && unwatched < pump_interval) return own.poller->flush();
  if (unwatched > pump_interval / 4) pumped_at.store(time, std::memory_order_relaxed);
  own.network_is_busy = own.poller->drive();
  keep_house(time);
  // This worker may be gone for a long task, so writing that is left over goes to a core that is free.
  if (has_free_core() && agent_->messenger().transport()->next_deadline() < time + soon)
    domain_.signals.wake_agent();
}

WorkerPool::Own WorkerPool::enrol(Worker& worker, std::uint32_t thread) const {
  return {worker, thread, agent_ != nullptr ? agent_->make_poller(worker) : std::nullopt,
          StealBackoff(domain_.scheduler.workers())};
}

bool WorkerPool::work(Own& own) {
  Worker& worker = own.worker;
  const rma::Port& port = worker.outlet().port();
  const bool networked = !domain_.alone();
  const bool charges_tasks = processor_.charges_tasks();
  Instant next_pump;
  std::int64_t clocked_work = 0;
  for (;;) {
    Task* task = own.searching ? nullptr : worker.find_near();
    if (task == nullptr) task = search(own);
    if (task == nullptr) return !shared_.stopping.load();
    own.backoff.count_task();
    worker.run(*task);
    if (charges_tasks) [[unlikely]]
      processor_.charge_task();
    if (!networked) continue;
    const std::int64_t work = worker.thread().work_nanoseconds.get();
    if (work - clocked_work < unclocked_nanoseconds && !port.has_posts()) continue;
    clocked_work = work;
    if (const Instant time = now(); time >= next_pump) {
      worker.share_successor();
      use_network(own, time, false);
      const Instant pumped = now();
      worker.thread().network_nanoseconds.add((pumped - time).count());
      next_pump = pumped + pump_interval;
    }
  }
}

// Returns null once the worker is to sleep. The search then goes on when it wakes.
Task* WorkerPool::search(Own& own) {
  Scheduler& scheduler = domain_.scheduler;
  Task* task = nullptr;
  if (!own.searching) {
    own.backoff.begin_search(now());
    // A pusher that sees no searcher wakes a sleeper, so a search goes unannounced only while there is none.
    const bool may_be_quiet = !crowded_ && domain_.alone() && scheduler.sleepers() == 0;
    task = may_be_quiet ? spin(own, own.backoff.gap() + unannounced_spin) : nullptr;
    if (task != nullptr) return task;
    scheduler.begin_search(own.thread);
    own.searching = true;
  }
  do {
    const bool slow_network = domain_.uplink.slow.load(std::memory_order_relaxed);
    task = spin(own, crowded_ ? Duration{} : slow_network ? short_spin : long_spin);
    if (task == nullptr && !crowded_ && !slow_network) task = watch_network(own);
  } while (task == nullptr && !fall_asleep(own));
  if (task == nullptr) return nullptr;
  own.searching = false;
  scheduler.end_search(own.thread);
  // The agent's thread may have left the network to this worker. On a fast one the call would cost too much.
  if (domain_.uplink.slow.load(std::memory_order_relaxed) && left_to_workers_.load() && has_free_core()) {
    domain_.signals.wake_agent();
  }
  return task;
}

// Looks for a task until `limit` has passed. It always ends with a look at every queue.
Task* WorkerPool::spin(Own& own, Duration limit) {
  Worker& worker = own.worker;
  StealBackoff& backoff = own.backoff;
  const Instant start = now();
  Instant time = start;
  Instant next_yield = domain_.alone() ? Instant::max() : time + yield_interval;
  for (const Instant give_up = time + limit;; time = now()) {
    if (!domain_.alone()) use_network(own, time, true);
    const bool last = time >= give_up;
    if (Task* const task = last || backoff.may_look(time) ? worker.find() : worker.find_near()) {
      backoff.end_search(now());
      return task;
    }
    if (last) return nullptr;
    if (time >= next_yield) {
      processor_.yield();
      next_yield = now() + yield_interval;
    }
    processor_.relax(start, give_up);
  }
}

// One idle worker of the first node spins on for a while, unless the agent needs rest to relieve memory.
Task* WorkerPool::watch_network(Own& own) {
  if (agent_ == nullptr || domain_.alone() || domain_.budget.is_short() || watching_.exchange(true))
    return nullptr;
  Task* const task = spin(own, watch_time);
  watching_.store(false);
  return task;
}

// Returns false if there may be work after all.
bool WorkerPool::fall_asleep(Own& own) {
  Worker& worker = own.worker;
  Scheduler& scheduler = domain_.scheduler;
  if (domain_.budget.used() > domain_.budget.tight()) worker.trim();
  worker.flush_trace();
  processor_.prepare_to_sleep();
  if (!scheduler.fall_asleep(own.thread)) {
    processor_.back_off();
    return false;
  }
  // The agent may be waiting for the domain to go idle, or counting on this worker to watch the network.
  const bool was_watching = agent_ != nullptr && !domain_.alone() && !scheduler.anyone_searching();
  if (was_watching) shared_.worker_pumped_at.store({}, std::memory_order_relaxed);
  const bool all_at_rest = scheduler.sleepers() + domain_.budget.blocked_tasks() == scheduler.workers();
  if (all_at_rest || (was_watching && !crowded_)) domain_.signals.wake_agent();
  return true;
}

WorkerPool::Rest WorkerPool::make_progress(std::optional<Poller>& poller) {
  if (poller) poller->drive();
  // A worker that is keeping house may have lost its core, and the network must not wait for it.
  Instant deadline = now() + soon;
  if (const std::unique_lock hold(agent_lock_, std::try_to_lock); hold) {
    agent_->pump();
    deadline = agent_->next_deadline();
  }
  const Instant time = now();
  // First, so that a worker that stops searching either sees this or is seen to have stopped.
  left_to_workers_.store(true);
  // What arrives could start at once on a free core, so it must not wait for a busy worker to pass by.
  const bool attended = !crowded_ &&
                        time - shared_.worker_pumped_at.load(std::memory_order_relaxed) < unattended &&
                        !has_free_core();
  left_to_workers_.store(attended);
  const bool undisturbed = (attended || crowded_) && domain_.scheduler.sleepers() == 0;
  gap_ = undisturbed ? std::min<Duration>(2 * gap_, longest_gap) : Agent::tick;
  if (attended) {
    deadline = time + gap_;
  } else if (!domain_.scheduler.all_asleep()) {
    deadline = std::min(deadline, time + gap_);
  }
  return {deadline, !attended};
}

}  // namespace troth::runtime
