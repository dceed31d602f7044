// The simulator's side of base/plant.hpp.
#pragma once

#include <string>

namespace troth::sim {

// What a command must begin with to have this process's fault planted. It is empty if there is none.
// Ends the process with status 2 if TROTH_PLANT names no point of this program.
std::string planting_prefix();

}  // namespace troth::sim
