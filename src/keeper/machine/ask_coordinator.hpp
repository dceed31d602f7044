// How a keeper puts a question to whoever coordinates.
#pragma once

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

// Blocks. Returns null if there is a refusal, or no answer within `patience`.
[[nodiscard]] Json ask_coordinator(const Machine& machine, const std::string& type, const Json& request,
                                   Duration patience = std::chrono::seconds(30));

}  // namespace troth::keeper
