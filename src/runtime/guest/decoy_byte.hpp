// A decoy that lacks the input's bytes has a page of zeros; see input_decoy.hpp. This keeps those from a task
// that seeks, maps or reads at an offset.
#pragma once

#include <sys/types.h>

#include <vector>

namespace troth::runtime {

// Files in /sys claim that size whatever they hold, so tools such as `wc -c` do not trust it, and read.
inline constexpr off_t hollow_decoy_bytes = 4096;

// Once. `descriptors` are to lead to the decoy.
void hide_byte_of_decoy(int decoy, const std::vector<int>& descriptors);

// Before a seek. If it only asks for the place of one of those, which is not the input's, sets errno as for a
// pipe and returns true.
bool asks_place_in_decoy(int descriptor, off_t offset, int whence);

// After a seek. If the descriptor is one of those, moves it past the zeros and returns true.
bool pass_byte_of_decoy(int descriptor);

}  // namespace troth::runtime
