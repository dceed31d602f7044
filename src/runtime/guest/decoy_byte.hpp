// A decoy that lacks the input's bytes has a size of 1; see input_decoy.hpp. This keeps that byte from a task
// that seeks, maps or reads at an offset.
#pragma once

#include <vector>

namespace troth::runtime {

// Once. `descriptors` are to lead to the decoy.
void hide_byte_of_decoy(int decoy, const std::vector<int>& descriptors);

// After a seek. If the descriptor is one of those, moves it past the byte and returns true.
bool pass_byte_of_decoy(int descriptor);

}  // namespace troth::runtime
