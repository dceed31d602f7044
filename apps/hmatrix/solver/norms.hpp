// Norms of the columns of tall matrices, from those of their panels. Squares are summed as long doubles, in
// which no double's square overflows or vanishes.
#pragma once

#include <cmath>
#include <limits>

#include "hmatrix/solver/matrix.hpp"

// The checks are templates, so they get the caller's flags. They need NaNs to compare, and sums to round, as
// written.
#if __FINITE_MATH_ONLY__ || defined(__ASSOCIATIVE_MATH__)
#error "troth: hmatrix cannot check a solution under -Ofast or -ffast-math; add -fno-fast-math for this file"
#endif

namespace hmatrix {

template <class T, class Weight>
double weighted_norm(View<const T> column, const Weight& weight) {
  long double sum = 0;
  for (std::uint32_t i = 0; i < column.rows; ++i) {
    const long double factor = weight(i);
    for (const double part : {std::real(column(i, 0)), std::imag(column(i, 0))})
      sum += factor * part * factor * part;
  }
  return static_cast<double>(std::sqrt(sum));
}

template <class T>
double larger_part(T entry) {
  return std::max(std::abs(std::real(entry)), std::abs(std::imag(entry)));
}

inline constexpr auto unweighted = [](std::uint32_t /*row*/) { return 1.0; };

// One panel's part of worst_ratio(): each column's norm in `top`, and below it that in `bottom`.
template <class T, class TopWeight, class BottomWeight>
Matrix<double> weighted_norms(const Matrix<T>& top, const TopWeight& top_weight, const Matrix<T>& bottom,
                              const BottomWeight& bottom_weight) {
  return Matrix<double>::computed(Precision::full, 2, top.columns, [&](View<double> norms) {
    for (Index j = 0; j < top.columns; ++j) {
      norms(0, j) = weighted_norm(top.view().column(j), top_weight);
      norms(1, j) = weighted_norm(bottom.view().column(j), bottom_weight);
    }
  });
}

// The norms of the whole, from those of its parts.
inline Matrix<double> join_norms(const std::vector<Matrix<double>>& parts) {
  return Matrix<double>::computed(Precision::full, parts[0].rows, parts[0].columns, [&](View<double> norms) {
    std::vector<double> each(parts.size());
    for (Index j = 0; j < norms.columns; ++j) {
      for (Index i = 0; i < norms.rows; ++i) {
        std::ranges::transform(parts, each.begin(), [&](const Matrix<double>& part) { return part(i, j); });
        norms(i, j) = weighted_norm<double>({each.data(), std::ssize(each), 1}, unweighted);
      }
    }
  });
}

// What is not a number counts as infinite.
inline double worse(double worst, double figure) {
  return std::isnan(figure) ? std::numeric_limits<double>::infinity() : std::max(worst, figure);
}

// The largest norms(0, j) / norms(1, j). Zero over zero counts as zero.
inline double largest_ratio(View<const double> norms) {
  double worst = 0;
  for (Index j = 0; j < norms.columns; ++j) {
    if (norms(0, j) != 0 || norms(1, j) != 0) worst = worse(worst, norms(0, j) / norms(1, j));
  }
  return worst;
}

inline double worst_ratio(const std::vector<Matrix<double>>& parts) {
  return largest_ratio(join_norms(parts).view());
}

}  // namespace hmatrix
