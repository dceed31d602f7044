#include "runtime/node/housekeeper.hpp"

#include <fmt/format.h>

#include "runtime/domain/names.hpp"
#include "runtime/task/cut.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint32_t coarse_clock_step = 64;  // microseconds
constexpr Duration longest_grace = std::chrono::milliseconds(50);
constexpr Duration most_patience = std::chrono::milliseconds(1);
// Nothing tells the Sweeper that a task is no longer needed, so it looks even while all workers sleep.
constexpr Duration sweeper_rest = std::chrono::milliseconds(50);
// A scan takes cache lines from every busy worker, so with more of them it comes less often.
constexpr Duration scan_interval_each = std::chrono::microseconds(12);

void advance_coarse_clock(Domain& domain, Instant now) {
  const auto coarse = static_cast<std::uint32_t>(now.time_since_epoch().count() / 1000);
  if (coarse - domain.microseconds.load(std::memory_order_relaxed) >= coarse_clock_step) {
    domain.microseconds.store(coarse, std::memory_order_relaxed);
  }
}

}  // namespace

Housekeeper::Housekeeper(Domain& domain, Host& host, const MakeTransport& make_transport,
                         const Options& options)
    : domain_(domain),
      host_(host),
      context_(domain, domain.scheduler.workers()),
      messenger_(context_, make_transport),
      claims_(context_, messenger_),
      exchange_(domain),
      balancer_(context_, messenger_, exchange_, let_go_of, options.stealing),
      credit_(domain, messenger_),
      waves_(domain, messenger_),
      checkpointer_(context_, host_, messenger_, claims_, balancer_, waves_, options.checkpoint_interval),
      conductor_(context_, host_, messenger_, claims_, exchange_, balancer_, waves_, checkpointer_),
      restorer_(context_, host_, messenger_, claims_, waves_, checkpointer_.archive(), conductor_),
      survey_(domain, host_, messenger_, waves_, options.restores),
      budget_watch_(context_),
      disk_worker_(
          domain, [&host](std::function<void()> work) { host.beside_background(std::move(work)); },
          options.restores),
      clocks_(domain, messenger_, options.compares_clocks),
      grace_(std::min(longest_grace, options.checkpoint_interval.value_or(longest_grace))),
      last_spawns_(domain.scheduler.workers()) {
  seat_lingerers(context_);
  if (!options.surveys) survey_.stop();
  advance_coarse_clock(domain, domain.clock.now());  // workers may queue tasks before the first step
  if (options.restores) {
    restorer_.start(options.parts, [this] { checkpointer_.start(); });
  } else if (domain.index == 0) {
    conductor_.hold_root();
    if (!domain.attempt.is_driven) conductor_.spawn_root();
    conductor_.start(0);
    checkpointer_.start();
  }
}

std::optional<Poller> Housekeeper::make_poller(Dataflow& flow) {
  if (domain_.alone()) return std::nullopt;
  return std::optional<Poller>(std::in_place, flow, messenger_, exchange_);
}

void Housekeeper::pump(bool by_worker) {
  Domain& domain = domain_;
  try {
    if (!domain.has_failed()) step(by_worker);
  } catch (const Malformed& problem) {
    domain.fail(std::string("internal error: ") + problem.what());
  }
  if (domain.has_failed() && !std::exchange(reported_failure_, true)) host_.failed(domain.failure.data());
}

void Housekeeper::linger() {
  lingers_.store(true);
  restorer_.done() ? void(lingering_.emplace(context_, host_, messenger_, checkpointer_, grace_))
                   : host_.lingering({});
}

void Housekeeper::step(bool by_worker) {
  Domain& domain = domain_;
  const Instant now = domain.clock.now();
  if (lingering_ && !by_worker) lingering_->tend(now);
  if (lingers()) return;
  advance_coarse_clock(domain, now);
  if (!domain.alone()) measure_network(now);
  messenger_.dispatch([this](Message& message) { on_message(message); });
  restorer_.tend();
  if (now >= next_tick_) {
    next_tick_ = now + tick;
    release_last_spawns();
    Spills(context_).give_up_if_in_the_way();
    budget_watch_.tend(now);
    if (restorer_.done()) conductor_.error_rounds().tend();
    if (restorer_.done()) conductor_.sweeper().tend();
    const rma::Traffic traffic = messenger_.traffic();
    domain.network_bytes.set(static_cast<std::int64_t>(traffic.bytes_sent));
    domain.network_packets.set(static_cast<std::int64_t>(traffic.packets_sent));
  }
  // Before the waves, since a domain with an open offer is not idle.
  if (restorer_.done()) balancer_.tend(now, by_worker);
  // A bounded number of rounds, so that waves cannot keep the caller for ever.
  constexpr int most_rounds = 16;
  bool moved = true;
  for (int round = 0; moved && round < most_rounds; ++round) {
    if (!domain.alone() || !exchange_.idle()) exchange_.tend(context_, now);
    if (!domain.alone()) credit_.tend();
    resume_held();
    conductor_.tend(now);
    checkpointer_.tend(now);
    moved = waves_.tend();
  }
  if (restorer_.done()) tend_store(now);
  if (conductor_.finishing()) survey_.stop();
  survey_.tend(now);
  clocks_.tend(now);
  if (const Task* const task = domain.cut.diverged.load();
      task != nullptr && !std::exchange(reported_divergence_, true))
    host_.diverged(describe(task->spec) + " did not repeat what it had done before the checkpoint");
  messenger_.flush();
}

Instant Housekeeper::next_deadline() const {
  if (reported_failure_) return Instant::max();
  if (lingers())
    return lingering_ && !lingering_->is_over() ? domain_.clock.now() + Lingering::tick : Instant::max();
  if (messenger_.has_mail() || waves_.has_news()) return {};
  const rma::Transport* const transport = messenger_.transport();
  const bool may_sweep = domain_.has_watched.load(relaxed) && domain_.total(&WorkerState::unfinished) != 0;
  const Instant next_sweep = may_sweep ? next_tick_ + sweeper_rest : Instant::max();
  return std::min({transport != nullptr ? transport->next_deadline() : Instant::max(),
                   rma::next_flush(domain_.uplink.ports), exchange_.next_deadline(),
                   conductor_.next_deadline(), checkpointer_.next_deadline(), balancer_.next_deadline(),
                   survey_.next_deadline(), disk_worker_.next_deadline(), next_sweep});
}

std::string Housekeeper::explain() const {
  const Domain& domain = domain_;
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
void Housekeeper::measure_network(Instant now) {
  Uplink& uplink = domain_.uplink;
  const Scheduler& scheduler = domain_.scheduler;
  const rma::Traffic traffic = messenger_.traffic();
  domain_.budget.count_backlog(traffic.held_bytes);
  const bool slow = traffic.least_round_trip > rma::long_round_trip;
  if (uplink.slow.load(std::memory_order_relaxed) != slow) uplink.slow.store(slow, std::memory_order_relaxed);
  if (rounds_.is_due(now)) {
    uplink.frontier.set_round_trip(slow ? traffic.least_round_trip : Duration{});
    // A program that gives priorities has values that must not wait.
    const bool may_wait = slow && !domain_.peer_loads.has_priorities.load(std::memory_order_relaxed);
    const Duration longest = rounds_.choose(now, {uplink.total(&rma::Port::puts), traffic.bytes_received},
                                            may_wait ? traffic.least_round_trip : Duration{});
    if (uplink.longest_round.load(std::memory_order_relaxed) != longest) {
      uplink.longest_round.store(longest, std::memory_order_relaxed);
      domain_.signals.wake_agent();  // its wait was for the old length
    }
  }

  // On a fast network a wait would last for the next task, which is many trips. In a round, chains have had
  // theirs by the time that they are flushed.
  const bool all_busy = slow && scheduler.idle_workers() == 0 && !uplink.has_rounds();
  if (all_busy) {
    if (now < next_scan_) return;
    next_scan_ = now + scheduler.workers() * scan_interval_each;
  }
  const bool short_of_work = !all_busy || scheduler.ready_tasks() < scheduler.workers();
  const Duration patience = short_of_work ? Duration{} : std::min(traffic.round_trip / 2, most_patience);
  if (uplink.patience.load(std::memory_order_relaxed) != patience)
    uplink.patience.store(patience, std::memory_order_relaxed);
  if (const std::int64_t top = patience != Duration{} ? scheduler.top() : 0;
      uplink.top_priority.load(std::memory_order_relaxed) != top)
    uplink.top_priority.store(top, std::memory_order_relaxed);
}

void Housekeeper::on_message(Message& message) {
  switch (message.topic) {
    case Topic::unreachable:
      return host_.unreachable(message.from);
    case Topic::locate:
    case Topic::located:
      return claims_.on_message(message);
    case Topic::claim:
    case Topic::grant:
      return credit_.on_message(message);
    case Topic::hungry:
    case Topic::surplus:
    case Topic::steal:
    case Topic::standing:
      return balancer_.on_stealing(message);
    case Topic::probe:
    case Topic::echo:
      return survey_.on_message(message);
    case Topic::catches:
      return conductor_.error_rounds().start_round();
    case Topic::clock:
      return clocks_.on_message(message);
    default:
      return waves_.on_message(message);
  }
}

// A spawn that was kept back as a possible tail call must not wait for a parent that goes on computing.
void Housekeeper::release_last_spawns() {
  const std::span<WorkerState> threads = domain_.scheduler.worker_threads();
  for (std::size_t i = 0; i < threads.size(); ++i) {
    KeptSpawns::Room room;
    const std::uint64_t a_tick_ago = std::exchange(last_spawns_[i], threads[i].kept.added());
    for (Task* const kept : threads[i].kept.take(a_tick_ago, room)) context_.submit(*kept, kept->spawned_in);
  }
}

void Housekeeper::tend_store(Instant now) {
  disk_worker_.tend(context_, now);
  if (!domain_.store.is_damaged.load() || std::exchange(reported_damage_, true)) return;
  const auto& [file, why, is_unreadable] = domain_.store.damage;
  if (file.front() == 0) return host_.value_lost(why.data());
  is_unreadable ? host_.restore_unreadable(file.data(), why.data())
                : host_.restore_failed(file.data(), why.data());
}

void Housekeeper::resume_held() {
  Budget& budget = domain_.budget;
  if (budget.held_tasks() == 0) return;
  Spills(context_).give_up_if_in_the_way();
  context_.trim();
  if (Task* const held = budget.resume()) context_.make_ready(*held);
}

}  // namespace troth::runtime
