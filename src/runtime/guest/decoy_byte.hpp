// A decoy that lacks the input's bytes has a page of zeros; see input_decoy.hpp. This keeps those from a task
// that seeks, maps or reads at an offset.
#pragma once

#include <sys/types.h>

#include <vector>

namespace troth::runtime {

// Files in /sys claim that size whatever they hold, so tools such as `wc -c` do not trust it, and read.
inline constexpr off_t hollow_decoy_bytes = 4096;
// Its place. From there FIONREAD, which gives an int, still says that there is something to read.
inline constexpr off_t past_the_end = off_t{1} << 32;

// Once for each decoy. `descriptors` are to lead to it.
void guard_decoy(int decoy, const std::vector<int>& descriptors, bool is_whole);

// Whether it is one of those, and still leads there.
[[nodiscard]] bool is_decoy(int descriptor);

// Returns `place`, unless that is such a decoy's own. Then it fails as for a pipe.
[[nodiscard]] off_t unless_in_decoy(int descriptor, off_t place);

// After a seek. If the descriptor is one of those, and has such a decoy, moves it past the zeros.
void pass_byte_of_decoy(int descriptor);

}  // namespace troth::runtime
