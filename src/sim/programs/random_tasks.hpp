// Runs a random plan as Troth tasks. Every read checks every word of its value.
#pragma once

#include "sim/simulation.hpp"

namespace troth::sim {

// It replaces the last one made in this process.
Program random_program(std::uint64_t seed, std::uint32_t domains);

}  // namespace troth::sim
