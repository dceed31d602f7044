// What a user of the solver may choose.
#pragma once

#include <cstdint>

#include "hmatrix/kernels.hpp"
#include "hmatrix/numerics/truncation.hpp"
#include "troth/hints.hpp"

namespace hmatrix {

struct Accuracy {
  double tolerance = 0;
  std::uint32_t max_rank = 0;
  // What each pivot tells troth::progress: the first, plus the second for each row so far.
  float progress_before = 0;
  float progress_a_row = 0;
  troth::team progress_part{};
};

// Those between the first and the last only say how the matrix is cut into tasks. That changes the rounding.
struct Settings {
  struct Limits {
    double least, most;
  };
  static constexpr Limits tolerances{1e-12, 1e-2}, max_ranks{1, 1024}, leaf_sizes{16, 256},
      panel_sizes{256, 2048}, term_counts{3, 16}, etas{0.5, 50};
  static constexpr std::size_t most_unknowns = std::size_t{1} << 24;

  double tolerance = 1e-4;          // The relative error of the solution, and of each block of the factors.
  std::uint32_t max_rank = 96;      // A block of higher rank splits in four.
  std::uint32_t leaf_size = 64;     // The most rows of a dense block.
  std::uint32_t panel_size = 1024;  // The most rows of a low-rank factor in one task.
  std::uint32_t terms = 8;          // The most terms in one truncated sum.
  double eta = 4;  // Clusters are far apart if the smaller's diameter is within eta times their gap.
  // Whether to prove the factors and keep a finer operator, so that no solve evaluates the kernel.
  bool many_solves = true;

  // Throws if a setting is out of its range.
  void check(std::size_t unknowns) const;
  [[nodiscard]] Accuracy accuracy() const { return {tolerance, max_rank}; }
  [[nodiscard]] Layout layout(std::uint32_t unknowns) const {
    return {.tree = make_tree(unknowns, leaf_size, panel_size),
            .eta = eta,
            .low_rank_terms = static_cast<std::uint8_t>(terms),
            .splits_solves = true,
            // At a finer tolerance most would fail their rank tests.
            .contacts = static_cast<std::uint8_t>(summary_for(tolerance) == Summary::gram ? 4 : 0)};
  }
};

}  // namespace hmatrix
