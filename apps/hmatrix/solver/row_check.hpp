// Whether a correction has lost a faint row's equation.
//
// Where rows differ greatly in size, the rounding of x leaves a residual in the large ones which can swallow
// a faint one's during a substitution. Probes miss that, since their rounding shrinks with them.
// But if A d = r, then |d| is at least |r_i| over the norm of row i, so a far smaller correction is wrong.
#pragma once

#include <algorithm>
#include <vector>

#include "hmatrix/solver/norms.hpp"

namespace hmatrix {

struct RowCheck {
  double largest_row = 0;
  double smallest_row = std::numeric_limits<double>::infinity();
  std::vector<double> least_corrections{};  // One for each column of the residual.

  // The last `probes` columns of `images` are the matrix times random entries with a variance of 1.
  template <class T>
  static std::vector<double> norms_of_rows(const Matrix<T>& images, Index probes) {
    std::vector<double> norms(images.rows);
    for (Index i = 0; i < images.rows; ++i) {
      for (Index j = images.columns - probes; j < images.columns; ++j)
        norms[i] = worse(norms[i], larger_part(images(i, j)));
    }
    return norms;
  }

  template <class T>
  static RowCheck of_panel(const std::vector<double>& norms, const Matrix<T>& residual) {
    RowCheck check{.least_corrections = std::vector<double>(residual.columns)};
    for (Index i = 0; i < residual.rows; ++i) {
      if (norms[i] == 0) continue;
      check.largest_row = std::max(check.largest_row, norms[i]);
      check.smallest_row = std::min(check.smallest_row, norms[i]);
      for (Index j = 0; j < residual.columns; ++j)
        check.least_corrections[j] =
            worse(check.least_corrections[j], larger_part(residual(i, j)) / norms[i]);
    }
    return check;
  }

  static RowCheck join(const std::vector<RowCheck>& panels) {
    RowCheck all = panels.front();
    for (const RowCheck& each : panels) {
      all.largest_row = std::max(all.largest_row, each.largest_row);
      all.smallest_row = std::min(all.smallest_row, each.smallest_row);
      std::ranges::transform(all.least_corrections, each.least_corrections, all.least_corrections.begin(),
                             worse);
    }
    return all;
  }

  // `sizes` has the norms of the corrections, and below them those of the solutions.
  [[nodiscard]] bool refutes(View<const double> sizes) const {
    constexpr double least_spread = 0x1p20;
    constexpr double margin = 30;  // The rows' norms are only estimates.
    if (largest_row < least_spread * smallest_row) return false;
    for (Index j = 0; j < sizes.columns; ++j) {
      const double rounding = sizes(1, j) * std::numeric_limits<double>::epsilon();
      if (least_corrections[j] > margin * (sizes(0, j) + rounding)) return true;
    }
    return false;
  }
};

}  // namespace hmatrix
