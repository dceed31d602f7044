#pragma once

#include <string>

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

// Names the values that take most of the budget, as the end of an error's message. Empty if none take much.
std::string memory_census(const Domain& domain);

}  // namespace troth::runtime
