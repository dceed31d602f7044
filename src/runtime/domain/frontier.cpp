#include "runtime/domain/frontier.hpp"

#include <algorithm>

namespace troth::runtime {
namespace {

constexpr std::chrono::milliseconds shortest_lap{200};
// A frontier that stands still this long says nothing of what is urgent.
constexpr std::chrono::milliseconds longest_standstill{100};
// Many messages may lie between a task and the chain, and their waits add up.
constexpr double spent_slack = 1.0 / 40;
constexpr int most_patient_trips = 2;

double units_between(std::int64_t from, std::int64_t to) {
  return static_cast<double>(to) - static_cast<double>(from);
}

}  // namespace

void Frontier::advance(std::int64_t priority, const Clock& clock) {
  const std::int64_t before = this->priority();
  if (priority == 0 || (before != 0 && priority <= before)) return;
  const Instant now = clock.now();
  priority_.store(priority);
  advanced_at_.store(now);
  if (before != 0) {
    const Duration lap = now - lap_began_.load();
    if (lap < shortest_lap) return;
    const double units = std::max(units_between(lap_priority_.load(), priority), 1.0);
    const double pace = static_cast<double>(lap.count()) / units;
    // One stall must not make everything seem far off.
    const double last_pace = nanoseconds_a_unit_.load();
    nanoseconds_a_unit_.store(last_pace == 0 ? pace : std::min(pace, 1.5 * last_pace));
  }
  lap_priority_.store(priority);
  lap_began_.store(now);
}

Duration Frontier::patience_at(std::int64_t wanted, Instant now) const {
  // It must be on the move, beside a slow network.
  if (round_trip_.load() == Duration{} || now - advanced_at_.load() >= longest_standstill) return {};
  const auto round_trip = static_cast<double>(round_trip_.load().count());
  const auto stood = static_cast<double>((now - advanced_at_.load()).count());
  const double slack = units_between(priority(), wanted) * nanoseconds_a_unit_.load() - stood;
  // What is nearly due is the chain itself, and does not wait at all.
  const double patience = slack * spent_slack - round_trip / 4;
  return Duration(static_cast<Duration::rep>(std::clamp(patience, 0.0, most_patient_trips * round_trip)));
}

}  // namespace troth::runtime
