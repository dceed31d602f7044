#include "runtime/task/load_reporter.hpp"

namespace troth::runtime {
namespace {

using std::chrono::microseconds;
using std::chrono::milliseconds;

constexpr auto relaxed = std::memory_order_relaxed;
constexpr milliseconds look_interval{1};
constexpr milliseconds report_interval{100};
constexpr milliseconds least_grain{2};
constexpr milliseconds most_grain{1000};
constexpr std::int32_t most_moves = 256;
// At each report, so the sums cover about a second.
constexpr double fade = 0.9;
// Fewer tasks than this say too little about a machine's speed.
constexpr double fewest_tasks = 1000;

}  // namespace

LoadReporter::LoadReporter(Domain& domain, Messenger& messenger)
    : domain_(domain),
      peer_loads_(domain.peer_loads),
      messenger_(messenger),
      started_(domain.clock.now()),
      last_report_(started_),
      first_moves_(most_moves) {}

void LoadReporter::read_standing(Message& message) {
  const auto standing = message.in.get<Standing>();
  peer_loads_.note(message.from, standing);
  heard_.insert(message.from);
  if (standing.declined != 0) peer_loads_.any_declines.store(true, relaxed);
}

void LoadReporter::tend(Instant now) {
  if (now < next_look_) return;
  next_look_ = now + look_interval;
  measure_network(now);
  own_.short_of_memory = domain_.budget.used() > domain_.budget.tight() ? 1 : 0;
  if (now >= last_report_ + report_interval) report(now);
  peer_loads_.note(domain_.index, own_);
}

void LoadReporter::measure_network(Instant now) {
  const Duration round_trip = messenger_.traffic().round_trip;
  const auto publish = [](std::atomic<std::uint32_t>& figure, std::int64_t value) {
    if (figure.load(relaxed) != value) figure.store(static_cast<std::uint32_t>(value), relaxed);
  };
  // The CPU and the time that a byte takes are judged from how far away peers are.
  publish(peer_loads_.picoseconds_a_byte, round_trip > microseconds(400) ? 4000 : 500);
  const Duration grain = std::clamp<Duration>(3 * round_trip, least_grain, most_grain);
  publish(peer_loads_.grain_nanoseconds, std::chrono::floor<milliseconds>(grain) / Duration(1));

  // A job that ends within a few trips is better off where it began.
  if (now - started_ < 2 * grain) return;
  // A move costs a few packets however busy its taker is, so one is earned by each grain of work.
  const std::int64_t earned = (domain_.total(&WorkerState::work_nanoseconds) - work_spent_) / grain.count();
  work_spent_ += earned * grain.count();
  const std::int64_t moves =
      std::max(0, peer_loads_.moves.load(relaxed)) + earned + std::exchange(first_moves_, 0);
  peer_loads_.moves.store(static_cast<std::int32_t>(std::min<std::int64_t>(moves, most_moves)), relaxed);
}

void LoadReporter::report(Instant now) {
  const auto since = [&](Tally WorkerState::*tally, std::int64_t& before) {
    const std::int64_t total = domain_.total(tally);
    return static_cast<double>(total - std::exchange(before, total));
  };
  const double workers = domain_.scheduler.workers();
  const double tasks = since(&WorkerState::finished, reported_tasks_);
  tasks_ = fade * tasks_ + tasks;
  work_ = fade * work_ + since(&WorkerState::work_nanoseconds, reported_work_) / workers;
  time_ = fade * time_ + static_cast<double>((now - std::exchange(last_report_, now)).count());
  own_.busy = static_cast<std::uint8_t>(std::min(Standing::whole * work_ / time_, Standing::whole - 1.0));
  own_.task_nanoseconds =
      tasks_ < fewest_tasks ? 0 : static_cast<std::uint32_t>(std::min(work_ / tasks_, 4e9));
  note_senders();
  choose_declined();
  const Standing before = std::exchange(reported_, own_);
  if (tasks == 0 && own_.declined == before.declined && own_.short_of_memory == before.short_of_memory)
    return;

  listeners_.insert((domain_.index + 1) % domain_.attempt.topology.domains());
  for (const Peer peer : listeners_) {
    messenger_.begin(Topic::standing).put(own_);
    messenger_.send(peer, {.priority = rma::control_priority, .patience = report_interval / 10});
  }
  // They will send nothing more until they hear that there is room.
  if (own_.short_of_memory == 0) listeners_.clear();
}

void LoadReporter::note_senders() {
  const std::size_t peers =
      std::min<std::size_t>(domain_.attempt.topology.domains(), peer_loads_.senders.size());
  for (Peer peer = 0; peer < peers; ++peer) {
    if (peer == domain_.index || !peer_loads_.senders.at(peer).load(relaxed)) continue;
    peer_loads_.senders.at(peer).store(false, relaxed);
    heard_.insert(peer);
    listeners_.insert(peer);
  }
}

void LoadReporter::choose_declined() {
  double others = 0;
  double speed = 0;
  double busy = 0;
  for (const Peer peer : heard_) {
    const Standing standing = peer_loads_.standing(peer);
    if (standing.task_nanoseconds == 0) continue;
    ++others;
    speed += static_cast<double>(own_.task_nanoseconds) / standing.task_nanoseconds;
    busy += standing.busy;
  }
  const double ratio = speed != 0 ? others / speed : 1;
  const auto wanted = static_cast<std::uint8_t>(std::clamp(1 - ratio, 0.0, 0.9) * Standing::whole);
  // Each change moves some places away from their data, so small ones are not made.
  constexpr int step = Standing::whole / 10;
  // A machine with time to spare holds nobody up, however slow it is.
  const bool overworked = own_.busy > Standing::whole / 2 && own_.busy * others > 1.1 * busy;
  if (ratio < 0.85 && wanted > own_.declined + step && overworked) {
    own_.declined = wanted;
    peer_loads_.any_declines.store(true, relaxed);
  } else if (wanted + step < own_.declined) {
    own_.declined = wanted < step ? 0 : wanted;
  } else if (own_.busy * others < 0.6 * busy) {
    own_.declined -= std::min<int>(own_.declined, step / 4);
  }
}

}  // namespace troth::runtime
