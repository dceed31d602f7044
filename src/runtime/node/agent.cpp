#include "runtime/node/agent.hpp"

#include <fmt/format.h>

namespace troth::runtime {
namespace {

constexpr std::uint32_t coarse_clock_step = 64;  // microseconds
constexpr Duration least_patience = std::chrono::microseconds(50);
constexpr Duration most_patience = std::chrono::milliseconds(1);

void advance_coarse_clock(Domain& domain, Instant now) {
  const auto coarse = static_cast<std::uint32_t>(now.time_since_epoch().count() / 1000);
  if (coarse - domain.microseconds.load(std::memory_order_relaxed) >= coarse_clock_step) {
    domain.microseconds.store(coarse, std::memory_order_relaxed);
  }
}

}  // namespace

Agent::Agent(Domain& domain, Host& host, const MakeTransport& make_transport, const Options& options)
    : parts_(domain, host, make_transport),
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

std::optional<Poller> Agent::make_poller(Dataflow& flow) {
  if (parts_.domain.alone()) return std::nullopt;
  return std::optional<Poller>(std::in_place, flow, parts_.messenger, parts_.exchange, network_wait_);
}

void Agent::pump(bool by_worker) {
  Domain& domain = parts_.domain;
  try {
    if (!domain.has_failed()) step(by_worker);
  } catch (const Malformed& problem) {
    domain.fail(std::string("internal error: ") + problem.what());
  }
  if (domain.has_failed() && !std::exchange(reported_failure_, true))
    parts_.host.failed(domain.failure.data());
}

void Agent::step(bool by_worker) {
  Domain& domain = parts_.domain;
  const Instant now = domain.clock.now();
  advance_coarse_clock(domain, now);
  if (!domain.alone()) measure_network();
  network_wait_.note_pulls(parts_.context.thread(), now, parts_.exchange.pulls().any());
  parts_.messenger.dispatch([this](Message& message) { on_message(message); });
  restorer_.tend();
  if (now >= next_tick_) {
    next_tick_ = now + tick;
    release_last_spawns();
    budget_watch_.tend(now);
    domain.network_bytes.set(static_cast<std::int64_t>(parts_.messenger.traffic().bytes_sent));
  }
  // Before the waves, since a domain with an open offer is not idle.
  if (restorer_.done()) parts_.balancer.tend(now, by_worker);
  // A bounded number of rounds, so that waves cannot keep the caller for ever.
  constexpr int most_rounds = 16;
  bool moved = true;
  for (int round = 0; moved && round < most_rounds; ++round) {
    parts_.exchange.tend(parts_.context, now);
    parts_.credit.tend();
    resume_held();
    supervisor_.tend(now);
    checkpointer_.tend(now);
    moved = parts_.waves.tend();
  }
  clocks_.tend(now);
  parts_.messenger.flush();
}

Instant Agent::next_deadline() const {
  if (reported_failure_) return Instant::max();
  if (parts_.domain.uplink.has_posts() || parts_.messenger.has_mail() || parts_.waves.has_news()) return {};
  const rma::Transport* const transport = parts_.messenger.transport();
  return std::min({transport != nullptr ? transport->next_deadline() : Instant::max(),
                   parts_.exchange.next_deadline(), supervisor_.next_deadline(),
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

// Workers read these at every post, so they are written only when they change.
void Agent::measure_network() {
  Uplink& uplink = parts_.domain.uplink;
  const Scheduler& scheduler = parts_.domain.scheduler;
  const rma::Traffic traffic = parts_.messenger.traffic();
  parts_.domain.budget.count_backlog(traffic.held_bytes);
  const bool short_of_work = scheduler.idle_workers() != 0 || scheduler.ready_tasks() < scheduler.workers();
  const Duration patience =
      short_of_work ? Duration{} : std::clamp(traffic.round_trip / 2, least_patience, most_patience);
  if (uplink.patience.load(std::memory_order_relaxed) != patience)
    uplink.patience.store(patience, std::memory_order_relaxed);
  if (const std::int64_t top = patience != Duration{} ? scheduler.top() : 0;
      uplink.top_priority.load(std::memory_order_relaxed) != top)
    uplink.top_priority.store(top, std::memory_order_relaxed);
  const bool slow = traffic.least_round_trip > rma::long_round_trip;
  if (uplink.slow.load(std::memory_order_relaxed) != slow) uplink.slow.store(slow, std::memory_order_relaxed);
}

void Agent::on_message(Message& message) {
  switch (message.topic) {
    case Topic::unreachable:
      return parts_.host.unreachable(message.from);
    case Topic::locate:
    case Topic::located:
      return parts_.claims.on_message(message);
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
