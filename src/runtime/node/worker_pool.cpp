#include "runtime/node/worker_pool.hpp"

#include <linux/futex.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <system_error>

#include "runtime/node/crash.hpp"
#include "runtime/node/libraries.hpp"
#include "runtime/node/prefaulter.hpp"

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
constexpr unsigned default_float_mode = 0x1f80;

void futex(std::atomic<std::uint32_t>& word, int operation, std::uint32_t value) {
  syscall(SYS_futex, &word, operation, value, nullptr, nullptr, 0);
}

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

Wakeups::Wakeups()
    : mapping_(sizeof(Shared), true),
      shared_(new(mapping_.bytes().data()) Shared),
      agent_bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (agent_bell_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
}

Wakeups::~Wakeups() { close(agent_bell_); }

void Wakeups::wake_worker(std::uint32_t /*thread*/, std::atomic<std::uint32_t>& state) {
  futex(state, FUTEX_WAKE, 1);
}

void Wakeups::wake_agent() {
  if (!shared_->agent_rung.exchange(true)) eventfd_write(agent_bell_, 1);
}

void WorkerPool::start_workers(std::uint32_t node) {
  const std::uint32_t count = domain_.attempt.topology.shape(domain_.index).workers;
  for (std::uint32_t i = 0; i < count; ++i)
    workers_.emplace_back([this, thread = node * count + i] { work(thread); });
}

void WorkerPool::stop() {
  wakeups_.shared().stopping.store(true);
  domain_.scheduler.wake_all();
  wakeups_.wake_agent();
}

void WorkerPool::join_workers() {
  for (std::thread& worker : workers_) worker.join();
}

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
  agent_->pump();
}

void WorkerPool::use_network(Own& own, Instant time, bool idle) {
  std::atomic<Instant>& pumped_at = wakeups_.shared().worker_pumped_at;
  const Duration unwatched = time - pumped_at.load(std::memory_order_relaxed);
  if (!own.poller) {
    const bool needed = own.worker.outlet().port().has_posts() && unwatched > 2 * pump_interval &&
                        !wakeups_.shared().agent_rung.load(std::memory_order_relaxed);
    if (needed) wakeups_.wake_agent();
    return;
  }
  // Busy workers take turns to look at a quiet network, and all help with a busy one.
  if (!idle && !own.network_is_busy && unwatched < pump_interval) return own.poller->flush();
  if (unwatched > pump_interval / 4) pumped_at.store(time, std::memory_order_relaxed);
  own.network_is_busy = own.poller->drive();
  keep_house(time);
  // This worker may be gone for a long task, so writing that is left over goes to a core that is free.
  if (has_free_core() && agent_->messenger().transport()->next_deadline() < time + soon)
    wakeups_.wake_agent();
}

void WorkerPool::work(std::uint32_t thread) {
  _mm_setcsr(default_float_mode);
  const CrashStack crash_stack;
  Worker worker(domain_, thread);
  const Worker::Scope scope(worker);
  const WorkerMark mark(worker);
  limit_openmp_threads();
  Own own{worker, thread, agent_ != nullptr ? agent_->make_poller(worker) : std::nullopt,
          StealBackoff(domain_.scheduler.workers())};
  const rma::Port& port = worker.outlet().port();
  const bool networked = !domain_.alone();
  Instant next_pump;
  std::int64_t clocked_work = 0;
  for (;;) {
    Task* task = worker.find_near();
    if (task == nullptr) task = search(own);
    if (task == nullptr) return;
    own.backoff.count_task();
    worker.run(*task);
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

// Returns null only when the node is stopping.
Task* WorkerPool::search(Own& own) {
  Scheduler& scheduler = domain_.scheduler;
  own.backoff.begin_search(now());
  // A pusher that sees no searcher wakes a sleeper, so a search goes unannounced only while there is none.
  const bool may_be_quiet = !crowded_ && domain_.alone() && scheduler.sleepers() == 0;
  Task* task = may_be_quiet ? spin(own, own.backoff.gap() + unannounced_spin) : nullptr;
  if (task != nullptr) return task;

  scheduler.begin_search(own.thread);
  do {
    const bool slow_network = domain_.uplink.slow.load(std::memory_order_relaxed);
    task = spin(own, crowded_ ? Duration{} : slow_network ? short_spin : long_spin);
    if (task == nullptr && !crowded_ && !slow_network) task = watch_network(own);
  } while (task == nullptr && rest(own));
  if (task == nullptr) return nullptr;
  scheduler.end_search(own.thread);
  // The agent's thread may have left the network to this worker. On a fast one the call would cost too much.
  if (domain_.uplink.slow.load(std::memory_order_relaxed) && left_to_workers_.load() && has_free_core()) {
    wakeups_.wake_agent();
  }
  return task;
}

// Looks for a task until `limit` has passed. It always ends with a look at every queue.
Task* WorkerPool::spin(Own& own, Duration limit) {
  Worker& worker = own.worker;
  StealBackoff& backoff = own.backoff;
  Instant time = now();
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
      std::this_thread::yield();
      next_yield = now() + yield_interval;
    }
    _mm_pause();
  }
}

// One idle worker of the first node spins on for a while, unless the agent needs rest to relieve memory.
Task* WorkerPool::watch_network(Own& own) {
  const Budget& budget = domain_.budget;
  const bool short_of_memory = budget.held_tasks() != 0 || budget.used() > budget.tight();
  if (agent_ == nullptr || domain_.alone() || short_of_memory || watching_.exchange(true)) return nullptr;
  Task* const task = spin(own, watch_time);
  watching_.store(false);
  return task;
}

// Sleeps until there may be work. Returns false if the node is stopping.
bool WorkerPool::rest(Own& own) {
  Worker& worker = own.worker;
  Scheduler& scheduler = domain_.scheduler;
  if (domain_.budget.used() > domain_.budget.tight()) worker.trim();
  worker.flush_trace();
  (void)std::fflush(stdout);  // an unfinished line, since the keeper ends a node without notice
  if (!scheduler.fall_asleep(own.thread)) return true;
  if (wakeups_.shared().stopping.load()) return false;
  // The agent may be waiting for the domain to go idle, or counting on this worker to watch the network.
  const bool was_watching = agent_ != nullptr && !domain_.alone() && !scheduler.anyone_searching();
  if (was_watching) wakeups_.shared().worker_pumped_at.store({}, std::memory_order_relaxed);
  const bool all_at_rest = scheduler.sleepers() + domain_.budget.blocked_tasks() == scheduler.workers();
  if (all_at_rest || (was_watching && !crowded_)) wakeups_.wake_agent();
  std::atomic<std::uint32_t>& state = worker.thread().state;
  while (state.load() == WorkerState::asleep) futex(state, FUTEX_WAIT, WorkerState::asleep);
  return true;
}

void WorkerPool::serve() {
  Wakeups::Shared& shared = wakeups_.shared();
  const rma::Transport* const transport = agent_->messenger().transport();
  Prefaulter prefaulter(domain_);
  Dataflow flow(domain_, domain_.scheduler.workers() + 1);
  std::optional<Poller> poller = agent_->make_poller(flow);
  Duration gap = Agent::tick;
  while (!shared.stopping.load()) {
    prefaulter.tend();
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
                          time - shared.worker_pumped_at.load(std::memory_order_relaxed) < unattended &&
                          !has_free_core();
    left_to_workers_.store(attended);
    const bool undisturbed = (attended || crowded_) && domain_.scheduler.sleepers() == 0;
    gap = undisturbed ? std::min<Duration>(2 * gap, longest_gap) : Agent::tick;
    if (attended) {
      deadline = time + gap;
    } else if (!domain_.scheduler.all_asleep()) {
      deadline = std::min(deadline, time + gap);
    }
    const Duration wait =
        std::clamp<Duration>(deadline - std::min(deadline, time), {}, std::chrono::seconds(10));
    const timespec timeout{wait.count() / 1'000'000'000, wait.count() % 1'000'000'000};
    std::array<pollfd, 2> watched{
        {{wakeups_.agent_bell(), POLLIN, 0},
         {transport != nullptr && !attended ? transport->descriptor() : -1, POLLIN, 0}}};
    ppoll(watched.data(), watched.size(), &timeout, nullptr);
    if (watched[0].revents != 0) {
      eventfd_t rings = 0;
      eventfd_read(wakeups_.agent_bell(), &rings);
      shared.agent_rung.exchange(false);
    }
  }
}

}  // namespace troth::runtime
