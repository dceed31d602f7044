#include "hmatrix/numerics/dense.hpp"

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <memory>
#include <troth/processor.hpp>
#include <vector>

namespace hmatrix {
namespace {

constexpr Index panel_width = 8;

// Scratch matrices come and go in stack order, so the one at each depth reuses that depth's memory.
struct ScratchStack {
  struct alignas(64) Line {
    std::array<std::byte, 64> bytes;
  };
  struct Level {
    std::unique_ptr<Line[]> lines;
    std::size_t count = 0;
  };
  std::vector<Level> levels;
  std::size_t depth = 0;
};

thread_local ScratchStack scratch_stack;

// Eliminates column `k` within a panel. The column is left holding the transformation's own column.
template <class T>
void eliminate(View<T> panel, Index k, Index pivot_row) {
  T* __restrict multipliers = &panel(0, k);
  const T reciprocal = T{1} / multipliers[pivot_row];
  for (Index i = 0; i < panel.rows; ++i) multipliers[i] *= -reciprocal;
  multipliers[pivot_row] = reciprocal;
  for (Index j = 0; j < panel.columns; ++j) {
    if (j == k) continue;
    T* __restrict column = &panel(0, j);
    const T factor = column[pivot_row];
    for (Index i = 0; i < panel.rows; ++i) column[i] += multipliers[i] * factor;
    column[pivot_row] = reciprocal * factor;
  }
}

// Applies a finished panel's transformation to other columns.
template <class T>
void transform(View<T> others, View<T> panel, Index first_row) {
  const View<T> pivot_rows = others.row_range(first_row, panel.columns);
  const Scratch<T> saved(pivot_rows.rows, pivot_rows.columns);
  const auto take_rows = [&](auto count) {
    for (Index j = 0; j < saved.columns; ++j) {
      std::memcpy(&saved(0, j), &pivot_rows(0, j), count * sizeof(T));
      std::fill_n(&pivot_rows(0, j), +count, T{});
    }
  };
  // With a constant count, these are a few vector moves and not two library calls for each column.
  saved.rows == panel_width ? take_rows(std::integral_constant<Index, panel_width>()) : take_rows(saved.rows);
  multiply(others, panel, saved, Store::add);
}

// high + low += factor * x. The rounding errors of the product and of the sum are found exactly.
void add_closely(double* __restrict high, double* __restrict low, const double* __restrict x, double factor,
                 Index count) {
  for (Index i = 0; i < count; ++i) {
    const double product = factor * x[i];
    const double sum = high[i] + product;
    const double added = sum - high[i];
    low[i] += std::fma(factor, x[i], -product) + ((high[i] - (sum - added)) + (product - added));
    high[i] = sum;
  }
}

}  // namespace

void* detail::push_scratch(std::size_t bytes) {
  ScratchStack& stack = scratch_stack;
  if (stack.depth == stack.levels.size()) stack.levels.emplace_back();
  ScratchStack::Level& level = stack.levels[stack.depth];
  const std::size_t count = bytes / sizeof(ScratchStack::Line) + 1;
  if (level.count < count) {
    level.lines = std::make_unique_for_overwrite<ScratchStack::Line[]>(2 * count);
    level.count = 2 * count;
  }
  ++stack.depth;
  return level.lines.get();
}

void detail::pop_scratch() { --scratch_stack.depth; }

const ProductKernels& detail::kernels() {
  static const ProductKernels& chosen = troth::has_avx512() ? avx512_kernels : avx2_kernels;
  return chosen;
}

// Non-negative floats order as their bits do, so the search is a maximum of integers, which vectorises. The
// low bits hold the row, which blurs magnitudes by less than a part in 2^28.
template <class T>
Index largest_row(In<T> column) {
  constexpr std::int64_t row_bits = (1 << 24) - 1;
  std::int64_t best = 0;
  for (Index i = 0; i < column.rows; ++i) {
    best = std::max(best, (std::bit_cast<std::int64_t>(squared(column.data[i])) | row_bits) - i);
  }
  return best == 0 ? 0 : row_bits - (best & row_bits);
}

template <class T>
void subtract_product_closely(View<T> high, View<T> low, In<T> a, In<T> b) {
  const Scratch<T> turned(a.rows, 1);  // i times a column of `a`.
  for (Index k = 0; k < a.columns; ++k) {
    if constexpr (is_complex<T>) {
      for (Index i = 0; i < a.rows; ++i) turned(i, 0) = {-a(i, k).imag(), a(i, k).real()};
    }
    for (Index j = 0; j < b.columns; ++j) {
      const auto subtract = [&](const T* column, double factor) {
        add_closely(reinterpret_cast<double*>(&high(0, j)), reinterpret_cast<double*>(&low(0, j)),
                    reinterpret_cast<const double*>(column), -factor, a.rows * (is_complex<T> ? 2 : 1));
      };
      subtract(&a(0, k), std::real(b(k, j)));
      if constexpr (is_complex<T>) subtract(turned.data, b(k, j).imag());
    }
  }
}

template <class T>
bool invert(View<T> a) {
  const Index size = a.rows;
  const Scratch<Index> swapped_with(size, 1);
  const Scratch<double> least_pivots(size, 1);
  for (Index k = 0; k < size; ++k) least_pivots(k, 0) = 1e-26 * squared_norm(a.column(k));

  for (Index first = 0; first < size; first += panel_width) {
    const Index end = std::min(size, first + panel_width);
    const View<T> panel = a.column_range(first, end - first);
    for (Index k = first; k < end; ++k) {
      const Index pivot = swapped_with(k, 0) = k + largest_row<T>(a.column(k).row_range(k, size - k));
      if (!(squared(a(pivot, k)) > least_pivots(k, 0))) return false;
      for (Index j = 0; pivot != k && j < size; ++j) std::swap(a(k, j), a(pivot, j));
      eliminate(panel, k - first, k);
    }
    transform(a.column_range(0, first), panel, first);
    transform(a.column_range(end, size - end), panel, first);
  }
  for (Index k = size - 1; k >= 0; --k) {
    if (swapped_with(k, 0) != k) std::swap_ranges(&a(0, k), &a(0, k) + size, &a(0, swapped_with(k, 0)));
  }
  return true;
}

template Index largest_row<double>(In<double>);
template Index largest_row<Complex>(In<Complex>);
template void subtract_product_closely(View<double>, View<double>, In<double>, In<double>);
template void subtract_product_closely(View<Complex>, View<Complex>, In<Complex>, In<Complex>);
template bool invert(View<double>);
template bool invert(View<Complex>);

}  // namespace hmatrix
