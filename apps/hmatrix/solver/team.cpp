#include "hmatrix/solver/team.hpp"

#include <chrono>
#include <cmath>

namespace hmatrix {
namespace {

constexpr int trips = 6;
constexpr std::int64_t slowest_useful_trip_ns = 500'000;
constexpr std::uint32_t most_useful_cores = 32;
constexpr std::uint32_t least_rows_a_machine = 4 * usual_strip;

struct Probe {
  std::uint32_t for_time;
  std::uint32_t for_memory;
  int trips_left = trips;
  std::int64_t sent_ns = 0;
};

troth::hints pinned_to(std::uint32_t machine) {
  return {.priority = INT32_MIN, .place = troth::on_machine(machine), .pinned = true};
}

Probe echo(const Probe& probe) { return probe; }

// One quick trip settles it: a slow one may only have met a busy core.
troth::future<troth::team> time_trip(Probe probe) {
  const std::int64_t now_ns =
      std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
  if (probe.trips_left < trips && now_ns - probe.sent_ns < slowest_useful_trip_ns)
    return troth::ready(first_machines(probe.for_time));
  if (probe.trips_left-- == 0) return troth::ready(first_machines(probe.for_memory));
  probe.sent_ns = now_ns;
  return troth::spawn<time_trip>(pinned_to(0), troth::spawn<echo>(pinned_to(1), probe));
}

}  // namespace

troth::future<troth::team> choose_team(std::uint32_t unknowns, double bytes) {
  const double shares = bytes / static_cast<double>(troth::memory_bytes());
  // Machines that share a matrix also hold copies of each other's blocks.
  const auto for_memory = static_cast<std::uint32_t>(shares <= 1 ? 1 : std::ceil(1.5 * shares));
  const std::uint32_t for_time =
      std::min(most_useful_cores / troth::cores(), unknowns / least_rows_a_machine);
  if (for_time <= for_memory || troth::machines() <= for_memory)
    return troth::ready(first_machines(for_memory));
  return troth::spawn<time_trip>(pinned_to(0), Probe{for_time, for_memory});
}

}  // namespace hmatrix
