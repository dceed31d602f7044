// Truncation of a sum of low-rank terms, U transpose(V), where U and V are the terms' factors side by side.
//
// Each factor is first boiled down to a small square summary. Summaries of row panels combine, so a tall
// factor is summarised in parallel. The two summaries then give coefficients Cu and Cv of few columns, with
//   |U V^T - (U Cu) (V Cv)^T| <= tolerance |U V^T|   in the Frobenius norm.
#pragma once

#include <span>

#include "hmatrix/numerics/dense.hpp"

namespace hmatrix {

// A Gram matrix is several times faster to make, but squaring loses half of the digits.
enum class Summary : unsigned char { gram, triangular };

inline Summary summary_for(double tolerance) {
  return tolerance >= 1e-5 ? Summary::gram : Summary::triangular;
}

// Where a block of the factors is cut. One of low rank falls off so steeply that it ends well within the
// tolerance anyway. Those that touch (Layout::contacts) do not, and would be most of the error.
inline double tolerance_at(double tolerance, Index rank) {
  if (summary_for(tolerance) != Summary::gram) return tolerance;
  return tolerance / std::clamp(static_cast<double>(rank) / 8, 1.0, 2.0);
}

// One term's share of a factor. The factor is zero in these columns outside these rows.
template <class T>
struct Part {
  View<const T> entries;
  Index first_row = 0;
  Index first_column = 0;
};

// Writes the summary of a factor of `rows` rows, which has as many columns as `summary`.
template <class T>
void summarize(Summary kind, Index rows, std::span<const Part<T>> parts, View<T> summary);

// Adds the summary of another panel.
template <class T>
void combine_summaries(Summary kind, View<T> summary, In<T> other);

// Writes Cu and Cv into the first columns of `left` and `right`, which are as large as the summaries, and
// returns how many columns that is.
template <class T>
Index truncate(double tolerance, In<T> left_summary, In<T> right_summary, View<T> left, View<T> right);

// result = factor coefficients
template <class T>
void recombine(std::span<const Part<T>> parts, In<T> coefficients, View<T> result);

// Approximates a dense matrix by left transpose(right), destroying it, and returns the rank. `left` and
// `right` need room for full rank. `pivots`, if given, receives the column that each column of `left` was
// made from.
template <class T>
Index compress(double tolerance, View<T> matrix, View<T> left, View<T> right, Index* pivots = nullptr);

}  // namespace hmatrix
