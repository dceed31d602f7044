#include "hmatrix/numerics/pivot.hpp"

namespace hmatrix {
namespace {

constexpr double worst_condition_to_invert = 1e5;  // In the Frobenius norm.

// Rows `first` to `end` - 1 of y -= factor * x.
template <class T>
void subtract_multiple(T* __restrict y, const T* __restrict x, T factor, Index first, Index end) {
  for (Index i = first; i < end; ++i) y[i] -= x[i] * factor;
}

template <class T>
void factor_with_swaps(View<T> pivot) {
  const Index size = pivot.rows;
  for (Index k = 0; k < size; ++k) {
    const Index row = k + largest_row<T>(pivot.column(k).row_range(k, size - k));
    pivot(k, size) = static_cast<double>(row);
    for (Index j = 0; j < size; ++j) std::swap(pivot(k, j), pivot(row, j));
    // The diagonal holds the reciprocals of U's.
    const T reciprocal = pivot(k, k) = T{1} / pivot(k, k);
    for (Index i = k + 1; i < size; ++i) pivot(i, k) *= reciprocal;
    for (Index j = k + 1; j < size; ++j)
      subtract_multiple(&pivot(0, j), &pivot(0, k), pivot(k, j), k + 1, size);
  }
}

template <class T>
void substitute(In<T> pivot, bool transposed, T* y) {
  const Index size = pivot.rows;
  const auto swap_row = [&](Index k) { std::swap(y[k], y[static_cast<Index>(std::real(pivot(k, size)))]); };
  const auto dot = [&](Index k, Index first, Index end) {
    T sum{};
    for (Index i = first; i < end; ++i) sum += pivot(i, k) * y[i];
    return sum;
  };
  if (transposed) {
    for (Index k = 0; k < size; ++k) y[k] = (y[k] - dot(k, 0, k)) * pivot(k, k);
    for (Index k = size; k-- > 0;) y[k] -= dot(k, k + 1, size);
    for (Index k = size; k-- > 0;) swap_row(k);
  } else {
    for (Index k = 0; k < size; ++k) swap_row(k);
    for (Index k = 0; k < size; ++k) subtract_multiple(y, &pivot(0, k), y[k], k + 1, size);
    for (Index k = size; k-- > 0;) subtract_multiple(y, &pivot(0, k), y[k] *= pivot(k, k), 0, k);
  }
}

}  // namespace

template <class T>
View<T> make_pivot(In<T> a, bool may_factor, View<T> room) {
  const View<T> square = room.column_range(0, a.columns);
  copy(square, a);
  if (!invert(square)) fill(square, 0);
  if (!may_factor || squared_norm(a) * squared_norm(square) <= squared(worst_condition_to_invert))
    return square;
  copy(square, a);
  factor_with_swaps(room);
  return room;
}

template <class T>
void apply_pivot(In<T> pivot, bool transposed, View<T> y) {
  if (pivot.columns > pivot.rows) {
    for (Index j = 0; j < y.columns; ++j) substitute<T>(pivot, transposed, &y(0, j));
    return;
  }
  const Scratch<T> before(y.rows, y.columns);
  copy(before, y);
  transposed ? transpose_multiply(y, pivot, before) : multiply(y, pivot, before);
}

template View<double> make_pivot(In<double>, bool, View<double>);
template View<Complex> make_pivot(In<Complex>, bool, View<Complex>);
template void apply_pivot(In<double>, bool, View<double>);
template void apply_pivot(In<Complex>, bool, View<Complex>);

}  // namespace hmatrix
