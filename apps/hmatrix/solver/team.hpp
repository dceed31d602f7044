// How many machines one H-LU should use. Each pivot waits for the one before, so where a trip takes longer
// than the work between two pivots, a second machine only slows the first. None of this can change a result.
#pragma once

#include <algorithm>
#include <cstdint>
#include <troth/troth.hpp>

namespace hmatrix {

// At least `count` of the current team's machines, or all of them.
inline troth::team first_machines(std::uint32_t count) {
  return troth::part(0, std::max(1U, troth::machines() / count));
}

// Times a few trips to the team's second machine, and gives the share of the team in which to factor a
// matrix: as many machines as gain time, or as hold `bytes` if that is more.
troth::future<troth::team> choose_team(std::uint32_t unknowns, double bytes);

// Strips of L and W share a machine, and the chain of pivots crosses once a strip.
inline constexpr std::uint32_t usual_strip = 4096;

}  // namespace hmatrix
