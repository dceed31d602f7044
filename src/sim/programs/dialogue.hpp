// Jobs that answer each message with a file, and a client that sends the next only once it has that file.
#pragma once

#include "sim/simulation.hpp"

namespace troth::sim {

Program dialogue_program(std::uint64_t seed);

}  // namespace troth::sim
