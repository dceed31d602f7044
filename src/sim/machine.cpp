#include "sim/machine.hpp"

#include <cmath>

#include "runtime/store/block_store.hpp"
#include "runtime/task/cut.hpp"

namespace troth::sim {
namespace {

using runtime::Housekeeper;
using runtime::Worker;
using runtime::WorkerState;

constexpr Duration pump_overhead = 1us;
constexpr std::uint32_t turns_before_braking = 10'000;
constexpr Duration braking_pause = 50us;
// Well short of the time after which the progress thread takes a spinning worker for absent.
constexpr Duration longest_doze = 400us;

// Each squeeze takes most of a budget in one piece, which the hole left by the last may no longer hold.
std::size_t mapping_bytes(const Settings& settings, const runtime::Topology& topology,
                          runtime::DomainIndex index) {
  return runtime::Domain::mapping_bytes(settings.memory_bytes * (settings.faults.squeezes != 0 ? 4 : 1),
                                        topology.shape(index), topology.domains());
}

// The machines of a run get evenly spread speeds, in an order that has nothing to do with their numbers.
double slowness_of(const Settings& settings, std::uint32_t number) {
  constexpr double golden_ratio = 0.6180339887498949;
  const double share = std::fmod((number + 1) * golden_ratio, 1);
  return (1 + settings.speed_spread * share) * (number + 1 == settings.domains ? settings.last_slowness : 1);
}

// Like a futex, it looks without the chance of being preempted.
bool must_sleep(const Worker& worker) {
  return *reinterpret_cast<const volatile std::uint32_t*>(&worker.thread().state) == WorkerState::asleep;
}

}  // namespace

Machine::Machine(const Surroundings& around, runtime::DomainIndex index, std::uint32_t number,
                 std::uint64_t seed, const runtime::Housekeeper::Options& options)
    : around_(around),
      dice_(seed),
      process_{.index = index, .slowness = slowness_of(around.settings, number)},
      mapping_(mapping_bytes(around.settings, around.attempt.topology, index), false),
      domain_(runtime::Domain::create(mapping_.bytes(), around.attempt, index, around.settings.memory_bytes,
                                      around.timeline, *this)),
      awake_(domain_.scheduler.workers(), true) {
  const runtime::MakeTransport make_transport = [&](const rma::Endpoint& endpoint) {
    return around_.network.connect(endpoint, [this] { on_readable(); });
  };
  if (around.settings.network.stalls.stops_tasks)
    process_.overrun = [this](Instant due) { return around_.network.after_stall(domain_.index, due); };
  runtime::Host& host = *this;
  housekeeper_ = std::make_unique<runtime::Housekeeper>(domain_, host, make_transport, options);
  progress_ = std::make_unique<runtime::Dataflow>(domain_, domain_.scheduler.workers() + 1);
  // Processes do not all start at once.
  pause_until(around_.timeline.now() + 20 * lateness());
  process_.dozing.resize(domain_.scheduler.workers());
  // A worker that sleeps at once passes through other states, so some hostile runs have those.
  const bool crowded =
      around_.settings.crowded || (around_.settings.jitter != 0ns && !domain_.alone() && dice_.one_in(2));
  runtime::Processor& processor = *this;
  for (std::uint32_t thread = 0; thread < domain_.scheduler.workers(); ++thread) {
    if (domain_.scheduler.node_of(thread) == pools_.size()) {
      runtime::Housekeeper* const housekeeper = pools_.empty() ? housekeeper_.get() : nullptr;
      pools_.push_back(
          std::make_unique<runtime::WorkerPool>(domain_, processor, shared_, housekeeper, crowded));
    }
    workers_.push_back(std::make_unique<Worker>(domain_, thread));
    owns_.push_back(
        std::make_unique<runtime::WorkerPool::Own>(pools_.back()->enrol(*workers_.back(), thread)));
    around_.timeline.start_thread(process_, lateness(), [this, thread] { work(thread); });
  }
  poller_ = std::make_unique<std::optional<runtime::Poller>>(housekeeper_->make_poller(*progress_));
  wake_agent();
}

// A domain that is killed may be in the middle of anything, so it gives nothing back to its heap.
Machine::~Machine() {
  // NOLINTBEGIN(bugprone-unused-return-value)
  for (auto& worker : workers_) static_cast<void>(worker.release());
  for (auto& own : owns_) static_cast<void>(own.release());
  static_cast<void>(poller_.release());
  static_cast<void>(progress_.release());
  static_cast<void>(housekeeper_.release());
  // NOLINTEND(bugprone-unused-return-value)
}

// The thread of a worker, until it sleeps.
void Machine::work(std::uint32_t thread) {
  Worker& worker = *workers_[thread];
  const Worker::Scope scope(worker);
  do {
    pools_[domain_.scheduler.node_of(thread)]->work(*owns_[thread]);
  } while (!must_sleep(worker));
  awake_[thread] = false;
}

// The network uses idle cores if there are any, and otherwise takes its time from the workers.
void Machine::charge_task() {
  const Duration owed = around_.network.take_cpu_time(domain_.index);
  const Duration network = owed != 0ns && domain_.scheduler.idle_workers() == 0 ? owed : 0ns;
  spend(around_.settings.task_overhead + lateness() / 4 + network);
}

void Machine::relax(Instant since, Instant until) {
  Timeline& timeline = around_.timeline;
  // A task that is ready may be out of this worker's reach, so it looks less and less often.
  const Duration retry = std::max(pump_overhead, (timeline.now() - since) / 2);
  Duration time = domain_.scheduler.ready_tasks() != 0 ? retry : longest_doze;
  const auto thread =
      static_cast<std::uint32_t>(&Worker::current()->thread() - domain_.scheduler.threads().data());
  if (domain_.scheduler.node_of(thread) == 0 && !domain_.alone()) {
    Instant due;
    pools_[0]->try_with_housekeeper(
        [&](const runtime::Housekeeper& housekeeper) { due = housekeeper.next_deadline(); });
    time = std::min(time, std::max(due - timeline.now(), std::min(retry, 50us + 0ns)));
  }
  timeline.doze(thread, std::max(0ns, std::min(time, until - timeline.now())) + lateness());
  around_.network.take_cpu_time(domain_.index);
}

void Machine::rouse_spinners() {
  if (std::ranges::all_of(process_.dozing, std::logical_not())) {
    seen_ready_ = 0;
    return;
  }
  const std::size_t ready = domain_.scheduler.ready_tasks();
  const std::uint32_t workers = domain_.scheduler.workers();
  std::size_t wanted = ready - std::min(ready, std::exchange(seen_ready_, ready));
  for (std::uint32_t tried = 0; wanted != 0 && tried < workers; ++tried) {
    // A task may be tied to a node, so with several they all look.
    if (around_.timeline.rouse(process_, ++last_roused_ % workers) && pools_.size() == 1) --wanted;
  }
  const bool may_flush = rma::next_flush(domain_.uplink.ports) <= around_.timeline.now();
  if (may_flush || around_.network.has_input(domain_.index)) rouse_poller();
}

void Machine::rouse_poller() {
  const std::uint32_t pollers = domain_.scheduler.workers() / pools_.size();
  for (std::uint32_t thread = 0; thread < pollers && !around_.timeline.rouse(process_, thread); ++thread) {
  }
}

void Machine::on_readable() {
  rouse_poller();
  if (watches_network_) wake_agent();
}

void Machine::wake_worker(std::uint32_t thread, std::atomic<std::uint32_t>& /*state*/) {
  if (awake_[thread]) return;
  awake_[thread] = true;
  around_.timeline.start_thread(process_, around_.settings.wake_time + lateness(), [this, thread] {
    // As with a futex, a late wakeup may find that the worker has gone back to sleep.
    if (!must_sleep(*workers_[thread])) return work(thread);
    awake_[thread] = false;
  });
}

void Machine::wake_agent() { pump_at(around_.timeline.now() + pump_overhead + lateness()); }

void Machine::pump_at(Instant time) {
  if (time >= next_pump_) return;
  next_pump_ = time;
  around_.timeline.at(time, [this, time] {
    if (next_pump_ != time || std::exchange(pumping_, true)) return;
    around_.timeline.start_thread(process_, {}, [this] { pump(); });
  });
}

void Machine::pump() {
  next_pump_ = Instant::max();
  const auto obey_keeper = [this](runtime::Housekeeper& housekeeper) {
    for (const auto& order : std::exchange(orders_, {})) order(housekeeper);
  };
  while (!orders_.empty() && !pools_[0]->try_with_housekeeper(obey_keeper)) around_.timeline.sleep(20us);
  auto [deadline, watches_network] = pools_[0]->make_progress(*poller_);
  pumping_ = false;
  watches_network_ = watches_network;
  const Instant now = around_.timeline.now();
  if (watches_network && around_.network.has_input(domain_.index) && !domain_.has_failed()) deadline = now;
  deadline = std::min(deadline, std::exchange(next_pump_, Instant::max()));
  // What stays overdue may be in a preempted thread's hands. A real agent then brakes too; see SpinBrake.
  overdue_turns_ = deadline <= now && process_.preempted != 0 ? overdue_turns_ + 1 : 0;
  const Duration pause = overdue_turns_ > turns_before_braking ? braking_pause : pump_overhead;
  if (deadline != Instant::max()) pump_at(std::max(deadline, now + pause) + lateness());
}

void Machine::order(std::function<void(Housekeeper&)> order) {
  orders_.push_back(std::move(order));
  wake_agent();
}

void Machine::checkpoint_settled(runtime::Epoch epoch, bool committed) {
  order([=](Housekeeper& housekeeper) { housekeeper.checkpoint_settled(epoch, committed); });
}

void Machine::group_returned(const launch::GroupResult& result) {
  order([=](Housekeeper& housekeeper) { housekeeper.group_returned(result); });
}

void Machine::mail_answered(std::uint32_t serial, bool is_ready) {
  order([=](Housekeeper& housekeeper) { housekeeper.mail_answered(serial, is_ready); });
}

void Machine::hear_of_final_cut(bool is_on) {
  order([=](Housekeeper& housekeeper) { housekeeper.pause(is_on); });
}

void Machine::salvage(runtime::Epoch base) {
  order([=](Housekeeper& housekeeper) { housekeeper.salvage(base); });
}

void Machine::linger(bool may_park) {
  may_park_ = may_park;
  order(&Housekeeper::linger);
}

void Machine::hear(const launch::LingererNews& news) {
  order([=](Housekeeper& housekeeper) { housekeeper.hear(news); });
}

bool Machine::park(std::uint32_t worker) {
  workers_[worker]->thread().is_parked.store(true);
  process_.parked.push_back(workers_[worker].get());
  return may_park_;
}

// The probe's tries are worked out afterwards, since they take too little from the job to matter.
runtime::Lateness Machine::take_lateness(Duration time) {
  using runtime::Lateness;
  const Instant now = around_.timeline.now();
  const Duration task = std::chrono::duration_cast<Duration>(Lateness::task * process_.slowness);
  Lateness found;
  for (Instant due; (due = probed_to_ + Lateness::nap) < std::min(now, probes_until_);) {
    probed_to_ = around_.network.after_stall(domain_.index, due + around_.settings.wake_time + task);
    found.add(probed_to_ - due);
  }
  probed_to_ = now;
  probes_until_ = now + time;
  return found;
}

void Machine::in_background(std::function<void()> work) {
  around_.timeline.start_thread(process_, around_.settings.wake_time + 10 * lateness(),
                                [this, work = std::move(work)] {
                                  work();
                                  wake_agent();
                                });
}

void Machine::in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) {
  for (std::size_t index = 0; index < count; ++index) work(index);
}

void Machine::squeeze(std::size_t room_bytes, Duration time) {
  around_.timeline.start_thread(process_, {}, [this, room_bytes, time] {
    if (std::exchange(squeezed_, true)) return;
    const std::size_t ceiling = domain_.budget.copy_ceiling();
    const std::size_t bytes = ceiling - std::min(ceiling - 1, domain_.budget.used() + room_bytes);
    runtime::ThreadContext context(domain_);
    void* const ballast = context.allocate(bytes);
    spend(time);
    context.deallocate(ballast, bytes);
    squeezed_ = false;
    wake_agent();
  });
}

void Machine::chill() {
  around_.timeline.start_thread(process_, {}, [this] {
    const auto gap = dice_.among<Duration>({20us, 200us, 2ms});
    for (std::uint32_t rounds = dice_.between(1, 30); rounds > 0 && !around_.keeper.ending(); --rounds) {
      bool has_turn = false;
      pools_[0]->try_with_housekeeper([&](const runtime::Housekeeper& housekeeper) {
        has_turn = housekeeper.has_restored() && !domain_.store.is_busy.exchange(true);
      });
      if (has_turn) {
        runtime::ThreadContext context(domain_);
        runtime::Evictor(domain_).evict(context, SIZE_MAX);
        if (dice_.one_in(4)) runtime::BlockStore(context).compact();
        domain_.store.is_busy.store(false);
      }
      wake_agent();
      spend(dice_.up_to(gap));
    }
  });
}

std::size_t Machine::shut_down() {
  for (const auto& worker : workers_) worker->flush_trace();
  owns_.clear();
  poller_.reset();
  workers_.clear();
  progress_.reset();
  housekeeper_.reset();
  {
    // What may be left is the job's result and cached copies.
    runtime::ThreadContext context(domain_);
    runtime::Directory(context).clear();
    for (runtime::Cell& cell : domain_.cells.touched()) {
      runtime::stop_resting(domain_, cell);
      if (cell.value != nullptr) context.release(*std::exchange(cell.value, nullptr));
    }
    runtime::disarm(context);
    runtime::free_seats(context);
    runtime::BlockStore(context).forget_saved_unless([](std::uint32_t /*id*/) { return false; });
    domain_.windows.free_lists(context);
  }
  return domain_.heap.used_bytes();
}

}  // namespace troth::sim
