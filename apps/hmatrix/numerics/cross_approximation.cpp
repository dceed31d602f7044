#include "hmatrix/numerics/cross_approximation.hpp"

#include <array>
#include <boost/align/aligned_allocator.hpp>

namespace hmatrix {
namespace {

// Where the sampled diagonals start, as fractions of the block's width. Their gaps are all different.
constexpr std::array<double, 3> diagonal_shifts{0, 0.382, 0.854};

// A pivot far below the rest of its column would magnify rounding errors, most of all in find_mixes().
constexpr double most_growth = 8;

constexpr std::size_t usual_rank = 16;
constexpr std::size_t most_bytes_kept = std::size_t{4} << 20;

template <class T>
using Storage = std::vector<T, boost::alignment::aligned_allocator<T, 64>>;

template <class T>
std::array<Storage<T>, 2>& storage_of_thread() {
  thread_local std::array<Storage<T>, 2> storage;
  return storage;
}

// mix = inverse(transpose(triangle)), where `triangle` is these rows of `factor` and is lower triangular.
template <class T>
void invert_rows(View<const T> factor, const std::vector<Index>& rows, View<T> mix) {
  fill(mix, 0);
  for (Index t = 0; t < mix.columns; ++t) {
    const View<const T> row = factor.row_range(rows[t], 1);
    mix(t, t) = 1;
    multiply_by_transpose(mix.column(t), mix.column_range(0, t), row.column_range(0, t), Store::subtract);
    const T reciprocal = T{1} / row(0, t);
    for (Index i = 0; i <= t; ++i) mix(i, t) *= reciprocal;
  }
}

}  // namespace

template <class T>
CrossApproximation<T>::CrossApproximation(const Entries<T>& entries, double tolerance, Check check,
                                          Index most_rank, bool for_factors)
    : entries_(entries), tolerance_(tolerance), for_factors_(for_factors) {
  pivot_rows_.reserve(usual_rank);
  pivot_columns_.reserve(usual_rank);
  most_rank = std::min({most_rank, entries.rows(), entries.columns()});
  Index row = entries.rows() / 2;
  // Rows that the checks find worst, and that give no cross, hold nothing but rounding errors.
  for (int idle = 0; row != no_row && idle < 3 && rank() < most_rank;) {
    const Index before = rank();
    const bool fresh = std::ranges::find(pivot_rows_, row) == pivot_rows_.end();
    row = fresh ? add_cross(row) : no_row;
    if (row == no_row) row = check_diagonals();
    if (row == no_row) row = check == Check::sample ? check_rough_lines() : check_every_entry();
    idle = rank() == before ? idle + 1 : 0;
  }
}

template <class T>
CrossApproximation<T>::~CrossApproximation() {
  for (Storage<T>& values : storage_of_thread<T>()) {
    if (values.size() * sizeof(T) > most_bytes_kept) values = Storage<T>();
  }
}

// The factors grow in storage that the thread keeps, since most blocks take only microseconds.
template <class T>
void CrossApproximation<T>::make_room() {
  std::array<Storage<T>, 2>& storage = storage_of_thread<T>();
  const auto grow = [&](Storage<T>& values, Index rows) {
    const Index stride = ((rows + 7) / 8 | 1) * 8;
    const auto needed = static_cast<std::size_t>(stride * (rank() + 1));
    // Reserved memory costs nothing until it is touched, and spares a large block several copies.
    if (values.capacity() < needed)
      values.reserve(std::max(2 * needed, static_cast<std::size_t>(stride) * 2 * usual_rank));
    if (values.size() < needed) values.resize(needed);
    return View<T>{values.data(), rows, rank() + 1, stride};
  };
  left_ = grow(storage[0], entries_.rows());
  right_ = grow(storage[1], entries_.columns());
}

template <class T>
void CrossApproximation<T>::remainder_of_row(Index row, View<T> out) const {
  entries_.evaluate(row, 0, Direction::across, out);
  multiply_by_transpose(out, right(), left().row_range(row, 1), Store::subtract);
  for (const Index column : pivot_columns_) out(column, 0) = 0;
}

template <class T>
void CrossApproximation<T>::remainder_of_column(Index column, View<T> out) const {
  entries_.evaluate(0, column, Direction::down, out);
  multiply_by_transpose(out, left(), right().row_range(column, 1), Store::subtract);
  for (const Index row : pivot_rows_) out(row, 0) = 0;
}

// Returns the row to take next, or no_row if this cross was negligible.
template <class T>
Index CrossApproximation<T>::add_cross(Index row) {
  make_room();
  const View<T> down = left_.column(rank());
  const View<T> across = right_.column(rank());
  Index column = 0;
  T pivot{};
  for (Index better = row;;) {
    row = better;
    remainder_of_row(row, across);
    column = largest_row<T>(across);
    if (!(squared(across(column, 0)) > squared(pivot))) return no_row;
    pivot = across(column, 0);
    remainder_of_column(column, down);
    better = largest_row<T>(down);
    if (!(squared(down(better, 0)) > squared(most_growth * pivot))) break;
  }
  if (!(squared(pivot) > least_square)) return no_row;
  const T reciprocal = T{1} / pivot;
  for (Index j = 0; j < across.rows; ++j) across.data[j] *= reciprocal;
  pivot_rows_.push_back(row);
  pivot_columns_.push_back(column);

  const Scratch<T> overlaps(rank(), 2);
  adjoint_multiply(overlaps.column(0), left(), down);
  adjoint_multiply(overlaps.column(1), right(), across);
  const double size = std::real(overlaps(rank() - 1, 0) * overlaps(rank() - 1, 1));
  for (Index t = 0; t + 1 < rank(); ++t) squared_norm_ += 2 * std::real(overlaps(t, 0) * overlaps(t, 1));
  squared_norm_ += size;

  down(row, 0) = 0;
  const Index next = largest_row<T>(down);
  down(row, 0) = pivot;
  return size > allowed() ? next : no_row;
}

// Estimates the error from diagonals that wrap around the block. Returns the worst row if it is too large.
template <class T>
Index CrossApproximation<T>::check_diagonals() const {
  const Index rows = entries_.rows();
  const Index columns = entries_.columns();
  const Index length = std::max(rows, columns);
  const Scratch<T> samples(length * static_cast<Index>(diagonal_shifts.size()), 1);
  Index done = 0;
  for (const double shift : diagonal_shifts) {
    for (Index step = 0; step < length;) {
      const Index row = step % rows;
      const Index column = (step + static_cast<Index>(shift * static_cast<double>(columns))) % columns;
      const Index count = std::min({rows - row, columns - column, length - step});
      entries_.evaluate(row, column, Direction::diagonal, samples.row_range(done, count));
      T* __restrict remainder = &samples(done, 0);
      for (Index t = 0; t < rank(); ++t) {
        const T* const down = &left_(row, t);
        const T* const across = &right_(column, t);
        for (Index i = 0; i < count; ++i) remainder[i] -= down[i] * across[i];
      }
      step += count;
      done += count;
    }
  }
  const double error =
      squared_norm<T>(samples) * static_cast<double>(rows * columns) / static_cast<double>(done);
  return error > allowed() ? largest_row<T>(samples) % length % rows : no_row;
}

template <class T>
Index CrossApproximation<T>::check_rough_lines() const {
  for (const auto [direction, index] : entries_.rough_lines()) {
    const bool is_row = direction == Direction::across;
    const Scratch<T> line(is_row ? entries_.columns() : entries_.rows(), 1);
    is_row ? remainder_of_row(index, line) : remainder_of_column(index, line);
    if (squared_norm<T>(line) > allowed()) return is_row ? index : largest_row<T>(line);
  }
  return no_row;
}

// It starts where the last one failed, so all of them together read the block about twice. It allows twice
// the error that a sample does, or one that was just too large would cost a reading for each further cross.
template <class T>
Index CrossApproximation<T>::check_every_entry() {
  const Index first = suspect_tile_;
  double error = 0;
  double largest = 0;
  Index worst = no_row;
  for (Index step = 0; step < entries_.tiles(); ++step) {
    const Index tile = (first + step) % entries_.tiles();
    entries_.visit_tile(tile, [&](Index row, Index column, View<T> rest) {
      multiply_by_transpose(rest, left().row_range(row, rest.rows), right().row_range(column, rest.columns),
                            Store::subtract);
      for (Index j = 0; j < rest.columns; ++j) {
        const double size = squared_norm(rest.column(j));
        error += size;
        if (!(size > largest)) continue;
        largest = size;
        worst = row + largest_row<T>(rest.column(j));
        suspect_tile_ = tile;
      }
    });
    if (error > 4 * allowed()) return worst;
  }
  return no_row;
}

template <class T>
void CrossApproximation<T>::find_mixes(View<T> left_mix, View<T> right_mix) const {
  invert_rows(right(), pivot_columns_, left_mix);
  invert_rows(left(), pivot_rows_, right_mix);
}

template class CrossApproximation<double>;
template class CrossApproximation<Complex>;

}  // namespace hmatrix
