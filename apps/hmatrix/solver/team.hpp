// How many machines one H-LU should use. Each pivot waits for the one before, so machines partly take turns
// at the factors, and share only the residuals evenly. None of this can change a result.
#pragma once

#include <algorithm>
#include <cstdint>
#include <troth/troth.hpp>

#include "hmatrix/hints.hpp"

namespace hmatrix {

// At least `count` of the current team's machines, or all of them. Each turn gets the next ones.
inline troth::team first_machines(std::uint32_t count, std::uint32_t turn = 0) {
  const std::uint32_t parts = std::max(1U, troth::machines() / count);
  return troth::part(turn % parts, parts);
}

// Numbers the systems that the current team starts, so that they do not all take the same machines.
troth::future<std::uint32_t> take_turn();

// The processor time of the calling thread.
double thread_seconds();

// What a system will need. Times are seconds of one core.
struct Demand {
  std::uint32_t unknowns = 0;
  double bytes = 0;
  double factoring = 0;
  double residuals = 0;
  std::uint32_t turn = 0;
};

// What a team offers.
struct Supply {
  std::uint32_t machines = 1;
  std::uint32_t cores = 1;  // Of each machine, like the bytes.
  double bytes = 0;
  double round_trip = 0;  // Seconds.
};

// The fewest machines that hold the system and solve it about as soon as any number would.
std::uint32_t machines_for(const Demand& demand, const Supply& supply);

// Where a system is factored.
struct Crew {
  troth::team team{};    // A share of the current one.
  bool is_near = false;  // Whether trips between its machines are quick.
};

// If the network matters, this first times a few trips to the team's second machine.
troth::future<Crew> choose_crew(const Demand& demand);
// The same, for all of the current team.
troth::future<Crew> whole_crew();
troth::future<troth::team> team_of(const troth::future<Crew>& crew);

// Call it in the crew's team. It keeps a strip that has been chosen already.
void fit_to_crew(Hints& hints, const Tree& tree, const Crew& crew);

}  // namespace hmatrix
