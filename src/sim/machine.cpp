#include "sim/machine.hpp"

#include <cmath>

#include "runtime/task/cut.hpp"

namespace troth::sim {
namespace {

using runtime::Task;
using runtime::Worker;
using runtime::WorkerState;

constexpr Duration pump_overhead = 1us;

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
                 std::uint64_t seed, const runtime::Agent::Options& options)
    : around_(around),
      dice_(seed),
      process_{.index = index, .slowness = slowness_of(around.settings, number)},
      mapping_(mapping_bytes(around.settings, around.attempt.topology, index), false),
      domain_(runtime::Domain::create(mapping_.bytes(), around.attempt, index, around.settings.memory_bytes,
                                      around.timeline, *this)),
      awake_(domain_.scheduler.workers(), true) {
  const runtime::MakeTransport make_transport = [&](const rma::Endpoint& endpoint) {
    return around_.network.connect(endpoint, [this] { wake_agent(); });
  };
  runtime::Host& host = *this;
  agent_ = std::make_unique<runtime::Agent>(domain_, host, make_transport, options);
  progress_ = std::make_unique<runtime::Dataflow>(domain_, domain_.scheduler.workers() + 1);
  // Processes do not all start at once.
  pause_until(around_.timeline.now() + 20 * lateness());
  for (std::uint32_t thread = 0; thread < domain_.scheduler.workers(); ++thread) {
    workers_.push_back(std::make_unique<Worker>(domain_, thread));
    add_poller(*workers_.back(), domain_.scheduler.node_of(thread) == 0);
    around_.timeline.start_thread(process_, lateness(), [this, thread] {
      domain_.scheduler.begin_search(thread);
      work(thread);
    });
  }
  add_poller(*progress_, true);
  wake_agent();
}

void Machine::add_poller(runtime::Dataflow& flow, bool has_sockets) {
  pollers_.emplace_back(new std::optional(has_sockets ? agent_->make_poller(flow) : std::nullopt));
}

// A real worker drives the network only now and then. Otherwise its chains wait for the next tick.
void Machine::use_network(std::uint32_t thread, bool idle) {
  const bool unruly = around_.settings.jitter != 0ns;
  if (unruly && !idle && dice_.one_in(4)) return;
  std::optional<runtime::Poller>& poller = *pollers_[thread];
  const bool has_posts = workers_[thread]->outlet().port().has_posts();
  if (unruly && poller && dice_.one_in(2)) {
    workers_[thread]->share_successor();
    if (poller->drive() || has_posts) wake_agent();
  } else if (has_posts) {
    wake_agent();
  }
}

// A domain that is killed may be in the middle of anything, so it gives nothing back to its heap.
Machine::~Machine() {
  for (auto& worker : workers_) static_cast<void>(worker.release());  // NOLINT(bugprone-unused-return-value)
  for (auto& poller : pollers_) static_cast<void>(poller.release());  // NOLINT(bugprone-unused-return-value)
  static_cast<void>(progress_.release());                             // NOLINT(bugprone-unused-return-value)
  static_cast<void>(agent_.release());                                // NOLINT(bugprone-unused-return-value)
}

// The thread of a worker, from when it starts searching until it sleeps.
void Machine::work(std::uint32_t thread) {
  Worker& worker = *workers_[thread];
  const Worker::Scope scope(worker);
  while (Task* task = search(worker, thread)) {
    for (; task != nullptr; task = worker.find()) {
      worker.run(*task);
      use_network(thread, false);
      spend(around_.settings.task_overhead + lateness() / 4 + network_cpu());
    }
    domain_.scheduler.begin_search(thread);
  }
  awake_[thread] = false;
}

// The network uses idle cores if there are any, and otherwise takes its time from the workers.
Duration Machine::network_cpu() {
  const Duration owed = around_.network.take_cpu_time(domain_.index);
  return owed != 0ns && domain_.scheduler.idle_workers() == 0 ? owed : 0ns;
}

Task* Machine::search(Worker& worker, std::uint32_t thread) {
  runtime::Scheduler& scheduler = domain_.scheduler;
  around_.network.take_cpu_time(domain_.index);
  for (;;) {
    use_network(thread, true);
    if (Task* const task = worker.find()) {
      scheduler.end_search(thread);
      return task;
    }
    if (around_.settings.jitter != 0ns && dice_.one_in(3)) {
      spend(lateness());
      continue;
    }
    if (domain_.budget.used() > domain_.budget.tight()) worker.trim();
    if (!scheduler.fall_asleep(thread)) {
      // The queue that has work may be locked by a thread that has been preempted.
      spend(around_.settings.task_overhead + around_.settings.preemption.longest / 16);
      continue;
    }
    if (scheduler.sleepers() + domain_.budget.blocked_tasks() == scheduler.workers()) wake_agent();
    if (must_sleep(worker)) return nullptr;
  }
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
  for (const auto& [epoch, committed] : std::exchange(verdicts_, {}))
    agent_->checkpoint_settled(epoch, committed);
  if (const auto base = std::exchange(salvage_base_, std::nullopt)) agent_->salvage(*base);
  if (std::optional<runtime::Poller>& poller = *pollers_.back()) poller->drive();
  agent_->pump();
  Instant deadline = agent_->next_deadline();
  const bool all_asleep = domain_.scheduler.all_asleep();
  pumping_ = false;
  const Instant now = around_.timeline.now();
  if (!all_asleep) deadline = std::min(deadline, now + runtime::Agent::tick);
  deadline = std::min(deadline, std::exchange(next_pump_, Instant::max()));
  if (deadline != Instant::max()) pump_at(std::max(deadline, now + pump_overhead) + lateness());
}

void Machine::checkpoint_settled(runtime::Epoch epoch, bool committed) {
  verdicts_.emplace_back(epoch, committed);
  wake_agent();
}

void Machine::salvage(runtime::Epoch base) {
  salvage_base_ = base;
  wake_agent();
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

std::size_t Machine::shut_down() {
  for (const auto& worker : workers_) worker->flush_trace();
  pollers_.clear();
  workers_.clear();
  progress_.reset();
  agent_.reset();
  {
    // What may be left is the job's result and cached copies.
    runtime::ThreadContext context(domain_);
    runtime::Directory(context).clear();
    for (runtime::Cell& cell : domain_.cells.touched()) {
      if (cell.value != nullptr) context.release(*std::exchange(cell.value, nullptr));
    }
    runtime::disarm(context);
    domain_.windows.free_lists(context);
  }
  return domain_.heap.used_bytes();
}

}  // namespace troth::sim
