#include "runtime/place/load_reporter.hpp"

#include "runtime/place/move_cost.hpp"

namespace troth::runtime {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds load_look_interval{1};
constexpr milliseconds report_interval{100};
constexpr milliseconds least_grain{2};
constexpr milliseconds most_grain{1000};
constexpr std::int32_t most_moves = 256;
constexpr std::uint64_t sample_bytes = 256 << 10;
constexpr std::chrono::seconds longest_memory{60};

}  // namespace

LoadReporter::LoadReporter(Domain& domain, Messenger& messenger, double memory)
    : domain_(domain),
      peer_loads_(domain.peer_loads),
      messenger_(messenger),
      memory_(memory),
      started_(domain.clock.now()),
      last_report_(started_),
      first_moves_(most_moves) {}

void LoadReporter::read_standing(Message& message) {
  const auto standing = message.in.get<Standing>();
  peer_loads_.note(message.from, standing);
}

void LoadReporter::tend(Instant now, bool is_short) {
  if (now < next_look_) return;
  next_look_ = now + load_look_interval;
  measure_link(now);
  measure_network(now, is_short);
  own_.short_of_memory = domain_.budget.used() > domain_.budget.tight() ? 1 : 0;
  if (now >= last_report_ + report_interval) report(now);
  peer_loads_.note(domain_.index, own_);
}

void LoadReporter::measure_link(Instant now) {
  const rma::Traffic traffic = messenger_.traffic();
  if (const std::uint64_t bytes = traffic.bytes_received - sampled_.bytes_received; bytes >= sample_bytes) {
    const Duration took = traffic.awaited - std::exchange(sampled_, traffic).awaited;
    const double sample = 1000.0 * static_cast<double>(took.count()) / static_cast<double>(bytes);
    link_picoseconds_ += (sample - link_picoseconds_) / (link_picoseconds_ == 0 ? 1 : 4);
    link_known_until_ =
        std::min(now + longest_memory,
                 std::max(now, link_known_until_) + std::chrono::duration_cast<Duration>(memory_ * took));
  }
  // A link that seems thin is no longer used, so nothing else would correct that.
  if (now > link_known_until_) link_picoseconds_ = 0;
  const double figure =
      link_picoseconds_ > 2 * cpu_picoseconds_a_byte(domain_) ? std::min(link_picoseconds_, 1e9) : 0;
  std::uint32_t& own = links_[domain_.index];
  if (figure > 1.25 * own || figure < 0.75 * own) own = static_cast<std::uint32_t>(figure);
}

void LoadReporter::measure_network(Instant now, bool is_short) {
  const Duration round_trip = messenger_.traffic().round_trip;
  const auto publish = [](std::atomic<std::uint32_t>& figure, std::int64_t value) {
    if (figure.load(relaxed) != value) figure.store(static_cast<std::uint32_t>(value), relaxed);
  };
  // A sender's thin link shows at all of its thieves, and one thief's only there.
  std::vector<std::uint32_t> links;
  for (const auto& link : links_) links.push_back(link.second);
  std::ranges::sort(links);
  publish(peer_loads_.picoseconds_a_byte, std::max(cpu_picoseconds_a_byte(domain_), links[links.size() / 2]));
  // Coarsely, since every worker reads it.
  const Duration known(peer_loads_.round_trip_nanoseconds.load(relaxed));
  if (8 * std::chrono::abs(round_trip - known) > known)
    publish(peer_loads_.round_trip_nanoseconds, std::min<Duration>(round_trip, most_grain).count());
  const Duration grain = std::clamp<Duration>(3 * round_trip, least_grain, most_grain);
  publish(peer_loads_.grain_nanoseconds, std::chrono::floor<milliseconds>(grain) / Duration(1));

  // A job that ends within a few trips is better off where it began.
  if (now - started_ < 2 * grain) return;
  // A move costs a few packets however busy its taker is, so one is earned by each grain of work.
  const std::int64_t earned = (domain_.total(&WorkerState::work_nanoseconds) - work_spent_) / grain.count();
  work_spent_ += earned * grain.count();
  const std::int64_t moves =
      std::max(0, peer_loads_.moves.load(relaxed)) + (is_short ? earned : 0) + std::exchange(first_moves_, 0);
  peer_loads_.moves.store(static_cast<std::int32_t>(std::min<std::int64_t>(moves, most_moves)), relaxed);
}

void LoadReporter::report(Instant now) {
  note_senders();
  last_report_ = now;
  const bool was_short = std::exchange(reported_, own_).short_of_memory != 0;
  if (!was_short && own_.short_of_memory == 0) return;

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
    listeners_.insert(peer);
  }
}

}  // namespace troth::runtime
