// The placement that troth-hlu had in 0.2.0 on machines of several cores. It stays as it is, so that a
// placement which suits Troth better cannot make StarPU look worse.
#pragma once

#include "hmatrix/hints.hpp"

namespace bench {

// `narrow` is the width of the narrow strips, or 0 for the usual one.
inline uint32_t fixed_owner(const hmatrix::Tree& tree, const hmatrix::Site& site, uint32_t narrow,
                            uint32_t ranks) {
  constexpr uint32_t wide = 4096;
  constexpr uint32_t near_band = 2048;
  constexpr uint32_t local_sums = 512;
  constexpr uint32_t local_sweeps = 128;
  if (narrow == 0) narrow = ranks <= 4 ? 512 : 256;
  const auto owner = [&](uint32_t strip, bool upper) {
    const uint32_t turn = 2 * strip + (upper ? 1 : 0);
    return static_cast<uint32_t>((turn + hmatrix::scramble(turn / ranks) % ranks) % ranks);
  };
  const auto narrow_owner = [&](hmatrix::Side side, uint32_t row, uint32_t column) {
    return owner(row / narrow, side == hmatrix::Side::upper && row / narrow != column / narrow);
  };
  if (site.job == hmatrix::Job::other) return narrow_owner(site.side, site.row, site.column);

  const hmatrix::Range rows = tree.range(site.block.rows);
  const uint32_t column = tree.range(site.block.columns).begin;
  const bool near = ranks > 8 && rows.begin - column <= near_band;
  const bool with_block = site.job == hmatrix::Job::sum
                              ? rows.size() <= local_sums
                              : tree.is_leaf(site.block.rows) || (near && rows.size() <= local_sweeps);
  if (with_block) return narrow_owner(site.block.side, rows.begin, column);
  if (rows.size() <= narrow) return narrow_owner(site.side, site.row, site.column);
  return owner(site.row / wide, site.side == hmatrix::Side::upper);
}

}  // namespace bench
