// Random programs of many systems, marked as groups and joined to the rest of the job in every way.
//
// Some values bear a *stamp*, which differs each time that their task runs. Whoever has seen two stamps of
// one promise has seen a mixture of two runs.
#pragma once

#include "sim/simulation.hpp"

namespace troth::sim {

Program systems_program(std::uint64_t seed);

}  // namespace troth::sim
