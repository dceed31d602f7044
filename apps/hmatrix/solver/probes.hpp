// Bounds on the norm of a matrix M, from what it makes of a few random vectors Z.
//
// If v is the direction that M stretches most, |M Z| >= |M| |v^T Z| in the 2-norm, and the square of |v^T Z|
// is chi-squared. With 32 probes it is below 2 with a chance of 2e-14, so but for that chance |M| <= |M Z| /
// sqrt(2).
#pragma once

#include "hmatrix/solver/matrix.hpp"

namespace hmatrix {

// Each function is a task on one panel, or on all the panels' results.
template <class T>
struct Probes {
  static constexpr Index count = 32;

  // The rows of Z from `first` on. Each entry has a variance of 1.
  static Matrix<T> draw(std::uint32_t first, std::uint32_t rows, Index columns);
  static Matrix<T> gram(const Matrix<T>& images);
  // Infinite if an image is not finite.
  static double bound(const std::vector<Matrix<T>>& grams);

  // Two sets side by side, times `factor`, and one such set.
  static Matrix<T> pair(const Matrix<T>& first, const Matrix<T>& second, double factor);
  static Matrix<T> half(const Matrix<T>& pair, Index which, double factor);
};

}  // namespace hmatrix
