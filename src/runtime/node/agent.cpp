#include "runtime/node/agent.hpp"

#include <fmt/format.h>

#include "runtime/promise/prefetch.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint32_t coarse_clock_step = 64;  // microseconds
constexpr std::size_t slice_commands = 256;
constexpr std::size_t kept_chores = std::size_t{1} << 16;

void advance_coarse_clock(Domain& domain, Instant now) {
  const auto coarse = static_cast<std::uint32_t>(now.time_since_epoch().count() / 1000);
  if (coarse - domain.microseconds.load(std::memory_order_relaxed) >= coarse_clock_step) {
    domain.microseconds.store(coarse, std::memory_order_relaxed);
  }
}

}  // namespace

Agent::Agent(Domain& domain, Host& host, const MakeTransport& make_transport, const Options& options)
    : parts_(domain, host, make_transport, *this, options.seed),
      checkpointer_(parts_, options.checkpoint_interval),
      supervisor_(parts_, checkpointer_),
      restorer_(parts_, checkpointer_.archive(), supervisor_),
      budget_watch_(parts_.context),
      network_wait_(domain, parts_.messenger),
      clocks_(domain, parts_.messenger, options.compares_clocks),
      last_spawns_(domain.scheduler.workers()) {
  advance_coarse_clock(domain, domain.clock.now());  // workers may queue tasks before the first step
  if (options.restores) {
    restorer_.start(options.parts, [this] { checkpointer_.start(); });
  } else if (domain.index == 0) {
    supervisor_.hold_root();
    supervisor_.spawn_root();
    supervisor_.start(0);
    checkpointer_.start();
  }
}

void Agent::pump() {
  Domain& domain = parts_.domain;
  try {
    const auto hold = restorer_.hold_directory();
    if (!domain.has_failed()) step();
  } catch (const Malformed& problem) {
    domain.fail(std::string("internal error: ") + problem.what());
  }
  if (domain.has_failed() && !std::exchange(reported_failure_, true))
    parts_.host.failed(domain.failure.data());
}

void Agent::step() {
  Domain& domain = parts_.domain;
  const Instant now = domain.clock.now();
  advance_coarse_clock(domain, now);
  parts_.pacing.forget();
  if (drain_outbox(now)) parts_.messenger.flush();
  network_wait_.begin_step(now);
  parts_.messenger.poll();
  restorer_.tend();
  if (now >= next_tick_) {
    next_tick_ = now + tick;
    release_last_spawns();
    budget_watch_.tend(now);
    domain.network_bytes.set(static_cast<std::int64_t>(parts_.messenger.traffic().bytes_sent));
  }
  // A bounded number of rounds, so that busy workers cannot keep the network waiting.
  constexpr int most_rounds = 16;
  bool moved = true;
  for (int round = 0; moved && round < most_rounds; ++round) {
    drain_outbox(now);
    if (round == 0) parts_.messenger.flush();
    parts_.directory.tend(now);
    parts_.credit.tend();
    resume_held();
    supervisor_.tend(now);
    checkpointer_.tend(now);
    moved = parts_.waves.tend() || domain.outbox.filled.load(std::memory_order_relaxed);
  }
  if (restorer_.done()) parts_.balancer.tend(now);
  clocks_.tend(now);
  parts_.messenger.flush();
}

Instant Agent::next_deadline() const {
  if (reported_failure_) return Instant::max();
  if (parts_.domain.outbox.filled.load() || parts_.waves.has_news()) return {};
  const rma::Transport* const transport = parts_.messenger.transport();
  return std::min({transport != nullptr ? transport->next_deadline() : Instant::max(),
                   parts_.directory.next_deadline(), supervisor_.next_deadline(),
                   checkpointer_.next_deadline(), parts_.balancer.next_deadline()});
}

std::string Agent::explain() const {
  const Domain& domain = parts_.domain;
  const Scheduler& scheduler = domain.scheduler;
  std::string text = fmt::format(
      "{} of {} workers busy; {} tasks unfinished, {} ready, {} held back for memory\n",
      scheduler.workers() - std::min(scheduler.workers(), scheduler.idle_workers()), scheduler.workers(),
      domain.total(&WorkerState::unfinished), scheduler.ready_tasks(), domain.budget.held_tasks());
  if (scheduler.all_asleep() && scheduler.ready_tasks() == 0 &&
      checkpointer_.stage() == Checkpoints::Stage::none)
    text += unset_promises(domain);
  return text;
}

// Obeys every command that was posted before the call. The network is served between slices, so a flood of
// spawns leaves as a stream, and the values that peers wait for pass it.
bool Agent::drain_outbox(Instant now) {
  Outbox& outbox = parts_.domain.outbox;
  if (!outbox.filled.load(std::memory_order_acquire)) return false;
  take_commands(now);
  const std::size_t count = chores_.size();
  for (std::size_t index = 0; index < count; ++index) {
    prefetch_for(std::span(chores_).subspan(index));
    obey(chores_[index], now);
    if ((index + 1) % slice_commands != 0) continue;
    parts_.messenger.flush();
    parts_.messenger.poll();
    if (outbox.filled.load(std::memory_order_acquire)) take_commands(now);
  }
  chores_.erase(chores_.begin(), chores_.begin() + static_cast<std::ptrdiff_t>(count));
  if (!chores_.empty()) outbox.filled.store(true, std::memory_order_relaxed);
  if (chores_.empty() && chores_.capacity() > kept_chores) chores_.shrink_to_fit();
  ++parts_.outbox_rounds;
  return true;
}

// Obeys the commands that move values, and adds the others to the chores.
void Agent::take_commands(Instant now) {
  Outbox& outbox = parts_.domain.outbox;
  {
    const std::lock_guard hold(outbox.lock);
    std::swap(outbox.commands, commands_);
    outbox.filled.store(false, std::memory_order_relaxed);
  }
  std::size_t obeyed = 0;
  for (std::span<const Command> rest = commands_.items(); !rest.empty(); rest = rest.subspan(1)) {
    const Command& command = rest.front();
    if (command.kind == Command::Kind::send_task || command.kind == Command::Kind::dropped) {
      chores_.push_back(command);
      continue;
    }
    prefetch_for(rest);
    obey(command, now);
    if (++obeyed % slice_commands == 0) parts_.messenger.flush();
  }
  commands_.truncate(0);
}

void Agent::obey(const Command& command, Instant now) {
  switch (command.kind) {
    case Command::Kind::send_task:
      parts_.credit.note_sent(command.task->start_domain, *command.task->arguments);
      return parts_.balancer.send(*command.task, command.task->start_domain, command.epoch);
    case Command::Kind::fetch:
      return parts_.exchange.fetch(*command.cell, command.priority);
    case Command::Kind::publish:
      return parts_.exchange.publish(*command.cell);
    case Command::Kind::send_home:
      parts_.credit.note_sent(parts_.directory.home_of(*command.cell), *command.value);
      return parts_.exchange.send_home(*command.cell, *command.value, command.epoch, command.priority);
    case Command::Kind::dropped:
      return parts_.directory.on_dropped(*command.cell, now);
  }
}

void Agent::on_message(Message& message) {
  network_wait_.note(message.topic);
  switch (message.topic) {
    case Topic::task:
      return parts_.balancer.on_task(message);
    case Topic::set:
      return parts_.exchange.on_set(message);
    case Topic::value:
      return parts_.exchange.on_value(message);
    case Topic::attach:
      return parts_.exchange.on_attach(message);
    case Topic::release:
      return parts_.directory.on_release(message);
    case Topic::redirect:
    case Topic::recheck:
      return parts_.exchange.on_attach_again(message);
    case Topic::claim:
    case Topic::grant:
      return parts_.credit.on_message(message);
    case Topic::hungry:
    case Topic::surplus:
    case Topic::steal:
    case Topic::standing:
      return parts_.balancer.on_stealing(message);
    case Topic::clock:
      return clocks_.on_message(message);
    default:
      return parts_.waves.on_message(message);
  }
}

// A spawn that was kept back as a possible tail call must not wait for a parent that goes on computing.
void Agent::release_last_spawns() {
  const std::span<WorkerState> threads = parts_.domain.scheduler.worker_threads();
  for (std::size_t i = 0; i < threads.size(); ++i) {
    KeptSpawns::Room room;
    const std::uint64_t a_tick_ago = std::exchange(last_spawns_[i], threads[i].kept.added());
    for (Task* const kept : threads[i].kept.take(a_tick_ago, room))
      parts_.context.submit(*kept, kept->spawned_in);
  }
}

void Agent::resume_held() {
  Budget& budget = parts_.domain.budget;
  if (budget.held_tasks() == 0) return;
  parts_.context.trim();
  if (Task* const held = budget.resume()) parts_.context.make_ready(*held);
}

}  // namespace troth::runtime
