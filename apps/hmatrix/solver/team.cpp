#include "hmatrix/solver/team.hpp"

#include <atomic>
#include <chrono>
#include <cmath>
#include <ctime>
#include <limits>

namespace hmatrix {
namespace {

// journal/solver/bem-on-a-cluster.md has the runs that these were fitted to.
constexpr double pivot_seconds_a_row = 3e-6;  // The chain, which no number of cores shortens.
constexpr double crossing_seconds = 2e-3;     // What handing on the chain adds, apart from the trips.
constexpr double rows_a_trip = 64;
// Of the factoring, as more work for the machines that share it.
constexpr double cost_of_sharing = 0.6;
constexpr double least_rows_a_machine = 4096;  // With fewer, its turns hardly overlap with others'.
constexpr double joining_seconds = 4e-2;       // Each machine is dialled, and gets the operator.
constexpr double joining_seconds_a_row = 1e-7;
constexpr double least_gain = 1.02;

constexpr int trips = 6;
constexpr double slowest_near_trip = 500e-6;

// A strip is as wide as its machine's cores can keep up with, unless each crossing is slow.
constexpr std::uint32_t strip_a_core = 512;
constexpr std::uint32_t widest_strip = 4096;
constexpr std::uint32_t strip_of_large_blocks = 4096;

std::uint32_t strip_for(std::uint32_t cores, bool is_near) {
  return is_near ? std::min(strip_a_core * std::bit_floor(cores), widest_strip) : widest_strip;
}

double seconds_on(std::uint32_t machines, const Demand& demand, const Supply& supply) {
  const double rows = demand.unknowns;
  const double alone = demand.factoring / supply.cores;
  const double residuals = demand.residuals / supply.cores / machines;
  if (machines == 1) return std::max(alone, rows * pivot_seconds_a_row) + residuals;
  const double strip = strip_for(supply.cores, supply.round_trip < slowest_near_trip);
  const double in_turns = 0.15 + 0.15 * strip / widest_strip;  // Of the factoring, whatever the machines.
  const double overlapping = std::clamp<double>(rows / least_rows_a_machine, 1, machines);
  return std::max(alone * (in_turns + (1 - in_turns + cost_of_sharing) / overlapping),
                  rows * pivot_seconds_a_row) +
         residuals + rows * (crossing_seconds / strip + supply.round_trip / rows_a_trip) +
         machines * (joining_seconds + rows * joining_seconds_a_row);
}

std::uint32_t machines_to_hold(const Demand& demand, const Supply& supply) {
  const double shares = demand.bytes / supply.bytes;
  // Machines that share a matrix also hold copies of each other's blocks.
  return shares <= 1 ? 1
                     : static_cast<std::uint32_t>(std::min<double>(std::ceil(1.5 * shares), supply.machines));
}

struct Probe {
  Demand demand;
  Supply supply;
  int trips_left = trips;
  std::int64_t sent_ns = 0;
};

troth::hints pinned_to(std::uint32_t machine) {
  return {.priority = INT32_MIN, .place = troth::on_machine(machine), .pinned = true};
}

troth::team take_team(const Crew& crew) { return crew.team; }

Probe echo(const Probe& probe) { return probe; }

// The quickest trip counts: a slow one may only have met a busy core.
troth::future<Crew> time_trip(Probe probe) {
  const std::int64_t now_ns =
      std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
  // After a restore the two times may be of different clocks.
  if (probe.trips_left < trips && now_ns > probe.sent_ns) {
    probe.supply.round_trip =
        std::min(probe.supply.round_trip, 1e-9 * static_cast<double>(now_ns - probe.sent_ns));
  }
  if (probe.trips_left-- == 0)
    return troth::ready(Crew{first_machines(machines_for(probe.demand, probe.supply), probe.demand.turn),
                             probe.supply.round_trip < slowest_near_trip});
  probe.sent_ns = now_ns;
  return troth::spawn<time_trip>(pinned_to(0), troth::spawn<echo>(pinned_to(1), probe));
}

// The count is the process's, so it starts again after a restore. A turn may therefore choose only teams and
// priorities, and never reach an answer. TROTH_CHECK does not compare tasks that return futures.
troth::future<std::uint32_t> next_turn() {
  static std::atomic<std::uint32_t> turns{0};
  return troth::ready(turns++);
}

}  // namespace

troth::future<std::uint32_t> take_turn() { return troth::spawn<next_turn>(pinned_to(0)); }

double thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

std::uint32_t machines_for(const Demand& demand, const Supply& supply) {
  std::uint32_t machines = machines_to_hold(demand, supply);
  double quickest = std::numeric_limits<double>::infinity();
  for (std::uint32_t more = machines; more <= supply.machines; ++more)
    quickest = std::min(quickest, seconds_on(more, demand, supply));
  while (seconds_on(machines, demand, supply) > least_gain * quickest) ++machines;
  return machines;
}

troth::future<Crew> choose_crew(const Demand& demand) {
  Supply supply{troth::machines(), troth::cores(), static_cast<double>(troth::memory_bytes())};
  if (machines_for(demand, supply) == 1) return troth::ready(Crew{first_machines(1, demand.turn)});
  supply.round_trip = std::numeric_limits<double>::infinity();
  return troth::spawn<time_trip>(pinned_to(0), Probe{demand, supply});
}

troth::future<Crew> whole_crew() {
  return choose_crew({.unknowns = 1, .bytes = std::numeric_limits<double>::max()});
}

troth::future<troth::team> team_of(const troth::future<Crew>& crew) { return troth::spawn<take_team>(crew); }

void fit_to_crew(Hints& hints, const Tree& tree, const Crew& crew) {
  hints.wide_strip = strip_of_large_blocks;
  hints.fit_to_team();
  hints.local_sums = (tree.unknowns - 1) / tree.panels({}) + 1;
  hints.lookahead = hints.first_machines > 1 ? hints.local_sums : 0;
  if (hints.shared_strip == 0) hints.shared_strip = strip_for(troth::cores(), crew.is_near);
}

}  // namespace hmatrix
