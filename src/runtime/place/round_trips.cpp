#include "runtime/place/round_trips.hpp"

#include <algorithm>

namespace troth::runtime {
namespace {

using std::chrono::milliseconds;

constexpr std::uint32_t most_neighbours = 5;
// A probe can cost each end 0.2 ms of CPU, so this is about 1% of each core.
constexpr milliseconds interval_for_one_core{40};
constexpr milliseconds shortest_interval{5};
// One stall of a neighbour's says little about the next second.
constexpr milliseconds longest_sample{40};
constexpr std::uint32_t samples_in_a_mean = 96;
constexpr std::uint32_t fewest_samples = 2;

}  // namespace

RoundTrips::RoundTrips(const Domain& domain, Messenger& messenger)
    : domain_(domain),
      messenger_(messenger),
      interval_(std::max<Duration>(interval_for_one_core / domain.cores(), shortest_interval)) {
  const std::uint32_t domains = domain.attempt.topology.domains();
  for (std::uint32_t step = 1; step < domains && step <= most_neighbours; ++step)
    neighbours_.push_back({.peer = (domain.index + step) % domains});
}

void RoundTrips::tend(Instant now) {
  if (now < next_probe_) return;
  next_probe_ = now + interval_;
  if (now >= end_ || neighbours_.empty()) return;
  messenger_.begin(Topic::probe).put(now.time_since_epoch().count());
  messenger_.send_control(neighbours_[turn_++ % neighbours_.size()].peer);
}

void RoundTrips::on_message(Message& message) {
  const auto sent = message.in.get<Duration::rep>();
  if (message.topic == Topic::probe) {
    messenger_.begin(Topic::echo).put(sent);
    return messenger_.send_control(message.from);
  }
  const auto neighbour = std::ranges::find(neighbours_, message.from, &Neighbour::peer);
  // The first had to dial.
  if (neighbour == neighbours_.end() || neighbour->echoes++ == 0) return;
  const Duration took = std::min<Duration>(domain_.clock.now() - Instant(Duration(sent)), longest_sample);
  neighbour->mean_nanoseconds += (static_cast<double>(took.count()) - neighbour->mean_nanoseconds) /
                                 std::min(neighbour->echoes - 1, samples_in_a_mean);
}

Duration RoundTrips::typical() const {
  std::vector<double> means;
  for (const Neighbour& neighbour : neighbours_) {
    if (neighbour.echoes > fewest_samples) means.push_back(neighbour.mean_nanoseconds);
  }
  if (2 * means.size() <= neighbours_.size()) return {};
  std::ranges::sort(means);
  return Duration(static_cast<Duration::rep>(means[(means.size() - 1) / 2]));
}

}  // namespace troth::runtime
