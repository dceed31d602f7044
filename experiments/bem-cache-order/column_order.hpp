// An order of tasks that runs those with the same inputs back to back. To try it, use it as the priority in
// hmatrix::Hints::of for a job of one system. journal/solver/bem-memory-traffic.md says why it is not used.
#pragma once

#include "hmatrix/hints.hpp"

namespace hmatrix {

inline int64_t column_order(const Tree& tree, const Site& site) {
  const Range rows = tree.range(site.block.rows);
  const Range columns = tree.range(site.block.columns);
  const int64_t strip = 2 * int64_t{site.row} + (site.side == Side::upper ? 1 : 0);
  // Sums wait for their own column.
  int64_t time = columns.begin;
  int64_t rank = (1 << 25) + 2 * int64_t{rows.begin} + (site.block.side == Side::upper ? 1 : 0);
  if (site.job == Job::solve_backwards) {
    time = 2 * int64_t{tree.unknowns} - site.progress;
    rank = 0;
  } else if (site.job == Job::solve) {  // Every block's solve takes a strip of the triangle at the same time.
    time = site.progress + (site.block.diagonal() ? 4096 : 0);
    rank = (1 << 26) + strip;
  } else if (site.job == Job::multiply) {  // Products run as soon as they can, strip by strip.
    time = site.column;
    rank = strip;
  }
  if (site.unfolds) time -= 4096 + 4 * int64_t{rows.size()};
  if (int64_t{rows.end} - columns.begin <= 2048) time -= 1 << 22;  // The chain of pivots goes first.
  return time * (1 << 27) + rank;
}

}  // namespace hmatrix
