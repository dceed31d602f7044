#include "runtime/node/worker_pool.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;

// Waking a sleeper takes about 40 µs, and much longer on a virtual machine whose core has halted.
constexpr microseconds long_spin{500};
// Beside a slow network a wakeup matters less, and its packets need a core. So workers sleep almost
// at once, and the progress thread waits for the sockets unless one of them is watching.
constexpr microseconds short_spin{20};
// A message to a sleeping domain costs two wakeups, which on a fast network is many times the trip itself.
constexpr microseconds watch_time{5000};
// A watcher asks this often whether its core can still be spared.
constexpr microseconds watch_turn{250};
// The count of searchers is one cache line for all, which a wait this short is better off without.
constexpr microseconds unannounced_spin{10};
// Short tasks leave their messages for this long, so that they go in batches.
constexpr microseconds pump_interval{25};
// A packet costs about as much as one of the longest brief tasks, so a run of them holds its messages longer.
constexpr microseconds brief_task{8};
constexpr microseconds longest_run{250};
// One idle worker looks at a quiet network, and another takes over once it has not done so for this long.
constexpr microseconds lookout_lease{10};
constexpr microseconds housekeeping_interval{50};
// Reading the clock costs a quarter of an empty task. With nothing to send, it is read after this much work.
constexpr std::int64_t unclocked_nanoseconds = 2000;
// If no worker has pumped for this long, the agent's thread watches the network itself.
constexpr microseconds unattended{600};
// While workers fill every core, each of its looks stops one of them. So it looks less and less often.
constexpr microseconds longest_gap{4000};
constexpr microseconds soon{300};
constexpr microseconds two_wakeups{100};
constexpr std::uint64_t least_bulk_bytes = 128 << 10;
// The kernel often wakes a thread on the waker's core. Behind a spinner it would wait out a whole time slice.
constexpr microseconds yield_interval{30};

}  // namespace

// Whether a worker is idle, and none of the first node is looking for work and so watching the network.
bool WorkerPool::has_free_core() const {
  const Scheduler& scheduler = domain_.scheduler;
  if (scheduler.is_one_node()) return scheduler.sleepers() != 0 && !scheduler.anyone_searching();
  return scheduler.idle_workers() != 0 &&
         std::ranges::none_of(
             scheduler.threads().first(scheduler.workers_each_node()),
             [](const WorkerState& one) { return one.state.load() == WorkerState::searching; });
}

// A kind that has yet to be timed counts as long.
Duration WorkerPool::usual_time(const Task& task) const {
  return Duration(domain_.kinds[task.spec.kind].nanoseconds.load(std::memory_order_relaxed) - 1);
}

// Whoever keeps house may be slow, so nobody waits for a turn.
void WorkerPool::keep_house(Instant time) {
  const bool due = time - house_kept_at_.load(std::memory_order_relaxed) >= housekeeping_interval;
  if ((!due && !housekeeper_->messenger().has_mail()) || !housekeeper_lock_.try_lock()) return;
  const std::lock_guard hold(housekeeper_lock_, std::adopt_lock);
  house_kept_at_.store(time, std::memory_order_relaxed);
  housekeeper_->pump(true);
}

// The kernel serves the callers of one epoll set in turn, and a sweep reads every port. Nobody waits for a
// lookout that is handling what came, or has lost its core.
bool WorkerPool::is_lookout(Own& own, Instant time) {
  Instant until = lookout_until_.load(std::memory_order_relaxed);
  if (until != own.lookout_until && time < until) return false;
  if (time + lookout_lease / 2 < until) return true;
  own.lookout_until = time + lookout_lease;
  return lookout_until_.compare_exchange_strong(until, own.lookout_until, std::memory_order_relaxed);
}

void WorkerPool::end_lookout(const Own& own) {
  if (lookout_until_.load(std::memory_order_relaxed) == own.lookout_until)
    lookout_until_.store({}, std::memory_order_relaxed);
}

bool WorkerPool::is_round_done() const {
  return domain_.scheduler.sleepers() >= shared_.sleepers_after_round.load(std::memory_order_relaxed);
}

// Returns false unless the last round is over, and the caller is the one to serve the network.
bool WorkerPool::begin_round(Instant time) {
  Instant end = round_ends_at_.load(std::memory_order_relaxed);
  if (time < end && !is_round_done()) return false;
  const Duration longest = domain_.uplink.longest_round.load(std::memory_order_relaxed);
  if (!round_ends_at_.compare_exchange_strong(end, time + longest, std::memory_order_relaxed)) return false;
  // A round waits only for those that slept before it. Each that runs out of time gives up on one more.
  std::atomic<std::uint32_t>& awaited = shared_.sleepers_after_round;
  awaited.store(std::max({domain_.scheduler.sleepers(), awaited.load(std::memory_order_relaxed) - 1, 1U}),
                std::memory_order_relaxed);
  return true;
}

// What has been posted waits behind `task` only while the run's tasks are brief on average, since a packet
// costs as much as one of those.
void WorkerPool::pace_posts(Own& own, const Task& task) {
  rma::Port& port = own.worker.outlet().port();
  if (has_rounds()) return port.release();
  const Duration usual = usual_time(task);
  if (!own.poller) {
    if (usual >= pump_interval && port.has_posts()) domain_.signals.wake_agent();
    return;
  }
  ++own.run.tasks;
  own.run.slack += brief_task - usual;
  if (own.run.slack >= Duration{} && usual < longest_run)
    return port.hold(own.run.began + longest_run, task.spec.priority);
  own.run.slack = {};
  if (send_posts(own)) hand_over_writing(now());
}

// Peers that are near may be waiting for these posts. If they went only when the work ran out, each side
// would be idle while the other worked. So they go half way.
bool WorkerPool::is_run_over(const Own& own, Instant time) const {
  if (time >= own.run.began + longest_run) return true;
  const WorkerState& thread = own.worker.thread();
  const std::size_t left =
      thread.queue.size() + thread.tied.size() + thread.bound.size() + thread.dealt.size();
  return own.run.tasks >= left && !domain_.uplink.slow.load(std::memory_order_relaxed);
}

// Returns whether any went.
bool WorkerPool::send_posts(Own& own) const {
  rma::Port& port = own.worker.outlet().port();
  port.release();
  if (!port.has_posts() || has_rounds()) return false;
  own.poller->flush();
  return true;
}

void WorkerPool::use_network(Own& own, Instant time, bool idle) {
  if (has_rounds()) {
    if (own.poller && begin_round(time)) own.poller->drive();
    return;
  }
  std::atomic<Instant>& pumped_at = shared_.worker_pumped_at;
  const Duration unwatched = time - pumped_at.load(std::memory_order_relaxed);
  if (!own.poller) {
    const bool needed = unwatched > 2 * pump_interval && !shared_.agent_rung.load(relaxed) &&
                        (own.worker.outlet().port().has_posts() || (idle && is_unwatched()));
    if (needed) domain_.signals.wake_agent();
    return;
  }
  if (idle && !own.network_is_busy && !is_lookout(own, time)) {
    send_posts(own);
    return;
  }
  // Busy workers take turns to look at a quiet network, and all help with a busy one.
  if (!idle && !own.network_is_busy && unwatched < pump_interval) return own.poller->flush();
  if (unwatched > pump_interval / 4) pumped_at.store(time, std::memory_order_relaxed);
  own.network_is_busy = idle ? own.poller->drive() : drive_bulk(own, time);
  keep_house(time);
  hand_over_writing(time);
}

// A drive moves only so many bytes. With a task between each two, a large value would take many times as long
// as it need, while its readers' machines stood idle. A program that gives priorities has tasks that must not
// wait, and a slow network takes the bytes no sooner.
bool WorkerPool::drive_bulk(Own& own, Instant time) {
  if (domain_.peer_loads.has_priorities.load(relaxed) || domain_.uplink.slow.load(relaxed))
    return own.poller->drive();
  const auto moved = [transport = housekeeper_->messenger().transport()] {
    const rma::Traffic traffic = transport->traffic();
    return traffic.bytes_sent + traffic.bytes_received;
  };
  for (;;) {
    const std::uint64_t before = moved();
    const bool any_came = own.poller->drive();
    if (moved() - before < least_bulk_bytes || now() >= time + longest_gap) return any_came;
  }
}

// This worker may be gone for a long task, so writing that is left over goes to a core that is free.
void WorkerPool::hand_over_writing(Instant time) {
  if (has_free_core() && housekeeper_->messenger().transport()->next_deadline() < time + soon)
    domain_.signals.wake_agent();
}

WorkerPool::Own WorkerPool::enrol(Worker& worker, std::uint32_t thread) const {
  return {worker, thread, housekeeper_ != nullptr ? housekeeper_->make_poller(worker) : std::nullopt,
          StealBackoff(domain_.scheduler.workers()), now()};
}

bool WorkerPool::work(Own& own) {
  Worker& worker = own.worker;
  const rma::Port& port = worker.outlet().port();
  const bool networked = !domain_.alone();
  const bool charges_tasks = processor_.charges_tasks();
  Instant next_pump;
  std::int64_t clocked_work = 0;
  for (;;) {
    if (domain_.scheduler.is_paused() && sleeps_for_pause(own)) [[unlikely]]
      return !shared_.stopping.load();
    Task* task = own.searching ? nullptr : worker.find_near();
    if (task == nullptr) task = search(own);
    if (task == nullptr) return !shared_.stopping.load();
    own.backoff.count_task();
    if (networked) pace_posts(own, *task);
    worker.run(*task);
    if (charges_tasks) [[unlikely]]
      processor_.charge_task();
    if (!networked) continue;
    const std::int64_t work = worker.thread().work_nanoseconds.get();
    const bool holds = port.held_until() != Instant{};
    if (work - clocked_work < unclocked_nanoseconds && (holds || !port.has_posts())) continue;
    // A run may well end with its first task, and a poll that sends nothing must not delay that.
    if (holds) next_pump = std::max(next_pump, own.run.began + pump_interval);
    clocked_work = work;
    if (const Instant time = now(); time >= next_pump) {
      worker.share_successor();
      const bool ends_run = is_run_over(own, time);
      if (ends_run && holds) worker.outlet().port().release();
      use_network(own, time, false);
      const Instant pumped = now();
      own.count_runtime(pumped);
      next_pump = pumped + pump_interval;
      if (ends_run) own.run = {pumped};
    }
  }
}

void WorkerPool::Own::count_runtime(Instant time) {
  WorkerState& state = worker.thread();
  const std::int64_t work = state.work_nanoseconds.get();
  state.runtime_nanoseconds.add((time - counted_at).count() - (work - counted_work));
  counted_at = time;
  counted_work = work;
}

// Returns false if the pause has ended meanwhile.
bool WorkerPool::sleeps_for_pause(Own& own) {
  own.worker.share_successor();
  own.worker.follow_epoch();
  if (own.poller) send_posts(own);
  if (!std::exchange(own.searching, true)) domain_.scheduler.begin_search(own.thread);
  return fall_asleep(own);
}

// Returns null once the worker is to sleep. The search then goes on when it wakes.
Task* WorkerPool::search(Own& own) {
  Scheduler& scheduler = domain_.scheduler;
  Task* task = nullptr;
  if (!own.searching) {
    if (own.poller) send_posts(own);
    const Instant time = now();
    own.count_runtime(time);
    own.backoff.begin_search(time);
    // A pusher that sees no searcher wakes a sleeper, so a search goes unannounced only while there is none.
    const bool may_be_quiet = !crowded_ && domain_.alone() && scheduler.sleepers() == 0;
    task = may_be_quiet ? spin(own, own.backoff.gap() + unannounced_spin) : nullptr;
    if (task != nullptr) return task;
    scheduler.begin_search(own.thread);
    own.searching = true;
  }
  do {
    const bool slow_network = domain_.uplink.slow.load(std::memory_order_relaxed);
    const bool spins = !crowded_ && !has_rounds() && processor_.may_spin();
    task = spin(own, !spins ? Duration{} : slow_network ? short_spin : long_spin);
    if (task == nullptr && spins && !slow_network) task = watch_network(own);
    if (own.poller) end_lookout(own);
  } while (task == nullptr && !fall_asleep(own));
  if (task == nullptr) return nullptr;
  own.searching = false;
  scheduler.end_search(own.thread);
  // The agent's thread may have left the network to this worker. On a fast one, a short task is over sooner.
  if ((domain_.uplink.slow.load(relaxed) || usual_time(*task) >= two_wakeups) && !domain_.alone() &&
      is_unwatched())
    domain_.signals.wake_agent();
  return task;
}

// Looks for a task until `limit` has passed. It always ends with a look at every queue.
Task* WorkerPool::spin(Own& own, Duration limit) {
  Worker& worker = own.worker;
  StealBackoff& backoff = own.backoff;
  const Instant start = now();
  Instant time = start;
  Instant next_yield = time + yield_interval;
  for (const Instant give_up = time + limit;; time = now()) {
    if (!domain_.alone()) use_network(own, time, true);
    const bool last = time >= give_up;
    if (Task* const task = last || backoff.may_look(time) ? worker.find() : worker.find_near()) {
      time = now();
      backoff.end_search(time);
      own.run = {time};
      own.counted_at = time;
      own.counted_work = worker.thread().work_nanoseconds.get();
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
  const auto may_watch = [&] { return !domain_.budget.is_short() && processor_.may_spin(); };
  if (!own.poller || !may_watch() || watching_.exchange(true)) return nullptr;
  const Instant give_up = now() + watch_time;
  Task* task = nullptr;
  while (task == nullptr && may_watch() && now() < give_up) task = spin(own, watch_turn);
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
  const bool was_watching = housekeeper_ != nullptr && !domain_.alone() && has_free_core();
  if (was_watching) shared_.worker_pumped_at.store({}, std::memory_order_relaxed);
  const bool all_at_rest = scheduler.sleepers() + domain_.budget.blocked_tasks() == scheduler.workers();
  if (all_at_rest || (has_rounds() ? is_round_done() : was_watching && !crowded_))
    domain_.signals.wake_agent();
  return true;
}

WorkerPool::Rest WorkerPool::make_progress(std::optional<Poller>& poller) {
  const bool lingers = housekeeper_->lingers();
  if (poller && !lingers && (!has_rounds() || begin_round(now()) || domain_.has_failed())) poller->drive();
  // A worker that is keeping house may have lost its core, and the network must not wait for it.
  Instant deadline = now() + soon;
  if (const std::unique_lock hold(housekeeper_lock_, std::try_to_lock); hold) {
    housekeeper_->pump();
    deadline = housekeeper_->next_deadline();
  }
  if (lingers) return {deadline, false};
  const Instant time = now();
  if (has_rounds() && !domain_.has_failed()) {
    shared_.left_to_workers.store(false);
    return {round_ends_at_.load(std::memory_order_relaxed), is_round_done()};
  }
  // First, so that a worker that stops searching either sees this or is seen to have stopped.
  shared_.left_to_workers.store(true);
  // What arrives could start at once on a free core, so it must not wait for a busy worker to pass by.
  const bool attended = !crowded_ &&
                        time - shared_.worker_pumped_at.load(std::memory_order_relaxed) < unattended &&
                        !has_free_core();
  shared_.left_to_workers.store(attended);
  const bool undisturbed = (attended || crowded_) && domain_.scheduler.sleepers() == 0;
  gap_ = undisturbed ? std::min<Duration>(2 * gap_, longest_gap) : Housekeeper::tick;
  if (attended) {
    deadline = time + gap_;
  } else if (!domain_.scheduler.all_asleep()) {
    deadline = std::min(deadline, time + gap_);
  }
  return {deadline, !attended};
}

}  // namespace troth::runtime
