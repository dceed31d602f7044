#include "hmatrix/numerics/truncation.hpp"

#include <Eigen/QR>
#include <cmath>

namespace hmatrix {
namespace {

template <class T>
void scale(View<T> column, double factor) {
  for (Index i = 0; i < column.rows; ++i) column.data[i] *= factor;
}

template <class T>
void conjugate_column(View<T> column) {
  for (Index i = 0; i < column.rows; ++i) column.data[i] = conjugate(column.data[i]);
}

template <class T>
double real_dot(In<T> a, In<T> b) {
  T product{};
  adjoint_multiply(View<T>{&product, 1, 1}, a, b);
  return std::real(product);
}

double sum(View<double> column) {
  double total = 0;
  for (Index i = 0; i < column.rows; ++i) total += column.data[i];
  return total;
}

template <class T>
void summarize_by_gram(std::span<const Part<T>> parts, View<T> gram) {
  for (const Part<T>& b : parts) {
    for (const Part<T>& a : parts) {
      const Index first = std::max(a.first_row, b.first_row);
      const Index shared = std::min(a.first_row + a.entries.rows, b.first_row + b.entries.rows) - first;
      if (a.first_column < b.first_column || shared <= 0) continue;
      const View<T> block =
          gram.row_range(a.first_column, a.entries.columns).column_range(b.first_column, b.entries.columns);
      if (&a == &b) {
        lower_gram(block, a.entries);
      } else {
        adjoint_multiply(block, a.entries.row_range(first - a.first_row, shared),
                         b.entries.row_range(first - b.first_row, shared));
      }
    }
  }
  for (Index j = 0; j < gram.columns; ++j) {
    for (Index i = j + 1; i < gram.rows; ++i) gram(j, i) = conjugate(gram(i, j));
  }
}

// Eigen's loops depend on alignment, so it works on a matrix of its own, which is always aligned alike.
template <class T>
void summarize_by_qr(Index rows, std::span<const Part<T>> parts, View<T> triangle) {
  using Owned = Eigen::Matrix<T, Eigen::Dynamic, Eigen::Dynamic>;
  Owned factor = Owned::Zero(rows, triangle.columns);
  const View<T> whole{factor.data(), rows, triangle.columns};
  for (const Part<T>& part : parts) {
    copy(whole.row_range(part.first_row, part.entries.rows)
             .column_range(part.first_column, part.entries.columns),
         part.entries);
  }
  const Eigen::HouseholderQR<Eigen::Ref<Owned>> in_place(factor);
  fill(triangle, 0);
  for (Index j = 0; j < triangle.columns; ++j)
    std::copy_n(&whole(0, j), std::min(j + 1, rows), &triangle(0, j));
}

// A lower triangular F with F adjoint(F) = conjugate(gram). A column of the factor that depends on earlier
// ones to within rounding gets a zero column.
template <class T>
void cholesky(In<T> gram, View<T> lower) {
  const Index size = gram.rows;
  const Scratch<T> row(size, 1);
  for (Index j = 0; j < size; ++j) {
    const View<T> column = lower.column(j).row_range(j, size - j);
    std::fill_n(&lower(0, j), j, T{});
    for (Index i = j; i < size; ++i) lower(i, j) = conjugate(gram(i, j));
    for (Index k = 0; k < j; ++k) row(k, 0) = conjugate(lower(j, k));
    multiply(column, lower.row_range(j, size - j).column_range(0, j), row.row_range(0, j), Store::subtract);
    // The shift keeps a nearly singular matrix positive. It adds noise of 3e-7 of each term's size.
    const double diagonal = std::real(lower(j, j)) + 1e-13 * std::real(gram(j, j));
    lower(j, j) = diagonal;
    scale(column, diagonal > 0 ? 1 / std::sqrt(diagonal) : 0);
  }
}

// With F from cholesky(), U F has the singular values and left vectors of U V^T. This is Gram-Schmidt with
// column pivoting on U F, where a vector U c is known by c alone and lengths come from U's Gram matrix.
template <class T>
Index truncate_grams(double tolerance, In<T> left_gram, In<T> right_gram, View<T> left, View<T> right) {
  const Index size = left_gram.rows;
  const Scratch<T> factor(size, size);    // F
  const Scratch<T> weighted(size, size);  // left_gram F
  const Scratch<T> along(size, size);     // Column t has each column's part along basis vector t.
  const Scratch<double> lengths(size, 1);
  cholesky<T>(right_gram, factor);
  multiply(weighted, left_gram, factor);
  double noise = 0;
  for (Index j = 0; j < size; ++j) {
    lengths(j, 0) = std::max(0.0, real_dot<T>(factor.column(j), weighted.column(j)));
    noise += 1e-14 * std::real(left_gram(j, j)) * std::real(right_gram(j, j));
  }
  const auto allowed = [&, whole = sum(lengths)](Index rank) {
    return std::max({noise, squared(tolerance_at(tolerance, rank)) * whole, least_square});
  };

  Index rank = 0;
  for (; rank < size && sum(lengths) > allowed(rank); ++rank) {
    const Index pivot = std::max_element(lengths.data, lengths.data + size) - lengths.data;
    const View<T> basis = left.column(rank);
    const View<T> dual = right.column(rank);
    copy(basis, factor.column(pivot));
    multiply_by_transpose(basis, left.column_range(0, rank), along.row_range(pivot, 1).column_range(0, rank),
                          Store::subtract);
    multiply(dual, left_gram, basis);
    const double length = real_dot<T>(basis, dual);
    if (!(length > 0)) break;
    scale(basis, 1 / std::sqrt(length));
    scale(dual, 1 / std::sqrt(length));
    conjugate_column(dual);
    transpose_multiply(along.column(rank), factor, dual);
    for (Index j = 0; j < size; ++j) lengths(j, 0) = std::max(0.0, lengths(j, 0) - squared(along(j, rank)));
    lengths(pivot, 0) = 0;
  }
  return rank;
}

// U V^T = Qu M Qv^T with M = Ru Rv^T. If M is near Q R, then Qu Q is U Rv^T times a triangular mix of the
// pivot columns, and the other factor is V Ru^T conjugate(Q). Neither Ru nor Rv is inverted.
template <class T>
Index truncate_triangles(double tolerance, In<T> left_triangle, In<T> right_triangle, View<T> left,
                         View<T> right) {
  const Index size = left_triangle.rows;
  const Scratch<T> middle(size, size);
  const Scratch<T> basis(size, size);
  const Scratch<T> along(size, size);
  const Scratch<Index> pivots(size, 1);
  multiply_by_transpose(middle, left_triangle, right_triangle);
  const Index rank = compress<T>(tolerance, middle, basis, along, pivots.data);
  for (Index t = 0; t < rank; ++t) {
    const View<T> pivot_parts = along.row_range(pivots(t, 0), 1);
    transpose(left.column(t), right_triangle.row_range(pivots(t, 0), 1));
    multiply_by_transpose(left.column(t), left.column_range(0, t), pivot_parts.column_range(0, t),
                          Store::subtract);
    scale(left.column(t), 1 / std::real(pivot_parts(0, t)));
    conjugate_column(basis.column(t));
  }
  transpose_multiply(right.column_range(0, rank), left_triangle, basis.column_range(0, rank));
  return rank;
}

}  // namespace

template <class T>
void summarize(Summary kind, Index rows, std::span<const Part<T>> parts, View<T> summary) {
  fill(summary, 0);
  kind == Summary::gram ? summarize_by_gram(parts, summary) : summarize_by_qr(rows, parts, summary);
}

template <class T>
void combine_summaries(Summary kind, View<T> summary, In<T> other) {
  if (kind == Summary::gram) return copy(summary, other, Store::add);
  const std::array<Part<T>, 2> stacked{{{summary}, {other, summary.rows}}};
  summarize_by_qr<T>(2 * summary.rows, stacked, summary);
}

template <class T>
Index truncate(double tolerance, In<T> left_summary, In<T> right_summary, View<T> left, View<T> right) {
  return summary_for(tolerance) == Summary::gram
             ? truncate_grams(tolerance, left_summary, right_summary, left, right)
             : truncate_triangles(tolerance, left_summary, right_summary, left, right);
}

template <class T>
void recombine(std::span<const Part<T>> parts, In<T> coefficients, View<T> result) {
  Store mode = Store::assign;
  if (parts.empty() || parts.front().entries.rows != result.rows) {
    fill(result, 0);
    mode = Store::add;
  }
  for (const Part<T>& part : parts) {
    multiply(result.row_range(part.first_row, part.entries.rows), part.entries,
             coefficients.row_range(part.first_column, part.entries.columns), mode);
    mode = Store::add;
  }
}

// Gram-Schmidt with column pivoting. The matrix holds the exact remainder throughout.
template <class T>
Index compress(double tolerance, View<T> matrix, View<T> left, View<T> right, Index* pivots) {
  const Index most = std::min(matrix.rows, matrix.columns);
  const Scratch<double> lengths(matrix.columns, 1);
  const Scratch<T> drift(most, 1);
  double whole = 0;
  for (Index rank = 0;; ++rank) {
    for (Index j = 0; j < matrix.columns; ++j) lengths(j, 0) = squared_norm(matrix.column(j));
    if (rank == 0) whole = sum(lengths);
    const double allowed = std::max(squared(tolerance_at(tolerance, rank)) * whole, least_square);
    if (rank == most || !(sum(lengths) > allowed)) return rank;
    const Index pivot = std::max_element(lengths.data, lengths.data + matrix.columns) - lengths.data;
    if (pivots != nullptr) pivots[rank] = pivot;
    const View<T> basis = left.column(rank);
    copy(basis, matrix.column(pivot));
    // A second pass restores the orthogonality that cancellation took.
    adjoint_multiply(drift.row_range(0, rank), left.column_range(0, rank), basis);
    multiply(basis, left.column_range(0, rank), drift.row_range(0, rank), Store::subtract);
    scale(basis, 1 / std::sqrt(squared_norm(basis)));
    adjoint_multiply(right.column(rank), matrix, basis);
    conjugate_column(right.column(rank));
    multiply_by_transpose(matrix, basis, right.column(rank), Store::subtract);
  }
}

// NOLINTBEGIN(bugprone-macro-parentheses)
#define HMATRIX_INSTANTIATE(T)                                                \
  template void summarize(Summary, Index, std::span<const Part<T>>, View<T>); \
  template void combine_summaries<T>(Summary, View<T>, In<T>);                \
  template Index truncate<T>(double, In<T>, In<T>, View<T>, View<T>);         \
  template void recombine<T>(std::span<const Part<T>>, In<T>, View<T>);       \
  template Index compress(double, View<T>, View<T>, View<T>, Index*);
// NOLINTEND(bugprone-macro-parentheses)
HMATRIX_INSTANTIATE(double)
HMATRIX_INSTANTIATE(Complex)

}  // namespace hmatrix
