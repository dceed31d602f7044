#include "hmatrix/solver/arithmetic.hpp"

#include <boost/container/static_vector.hpp>
#include <numeric>

#include "hmatrix/numerics/pivot.hpp"

namespace hmatrix {
namespace {

template <class T>
using Parts = boost::container::static_vector<Part<T>, most_terms>;

template <class T>
std::span<const Part<T>> span_of(const Parts<T>& parts) {
  return {parts.data(), parts.size()};
}

// The rows of `matrix`, whose first is row `begin` of the system, that lie in `range`.
template <class T>
View<T> rows_in(View<T> matrix, std::uint32_t begin, Range range) {
  return matrix.row_range(range.begin - begin, range.size());
}

// What lies in `range` of a factor that covers `covered`.
template <class T>
Part<T> part_in(Widener<T>& widen, Range range, Range covered, const Matrix<T>& factor,
                Index first_column = 0) {
  const Range shared{std::max(range.begin, covered.begin), std::min(range.end, covered.end)};
  return {widen(factor, shared.begin - covered.begin, shared.size()), shared.begin - range.begin,
          first_column};
}

template <class T>
void add_terms(View<T> sum, Block block, std::span<const TermShape> terms,
               std::span<const Matrix<T>> matrices) {
  for (std::size_t i = 0; i < terms.size(); ++i) {
    Widener<T> widen;
    const Part<T> left = part_in(widen, block.rows, terms[i].rows, matrices[2 * i]);
    const Part<T> right = part_in(widen, block.columns, terms[i].columns, matrices[2 * i + 1]);
    multiply_by_transpose(
        sum.row_range(left.first_row, left.entries.rows).column_range(right.first_row, right.entries.rows),
        left.entries, right.entries, terms[i].subtract ? Store::subtract : Store::add);
  }
}

// The rank test. Past a quarter of the size, four smaller blocks are cheaper to keep and to update.
bool fails_rank_test(const Accuracy& accuracy, Block block, Index rank) {
  return rank > std::min(accuracy.max_rank, block.rows.size() / 4);
}

Index total(const Widths& widths) { return std::accumulate(widths.begin(), widths.end(), Index{0}); }

// The panels side by side, each in the columns that `widths` gives its term.
template <class T>
Parts<T> side_by_side(Widener<T>& widen, const Widths& widths, TermMask present,
                      std::span<const Matrix<T>> panels) {
  Parts<T> parts;
  Index column = 0;
  for (std::size_t term = 0; term < most_terms; column += widths[term++]) {
    if ((present >> term & 1) != 0) parts.push_back({widen(panels[parts.size()]), 0, column});
  }
  return parts;
}

// Copies a summary into the rows and columns that its terms have among more terms. The rest is zero.
template <class T>
void spread(In<T> summary, const Widths& own, const Widths& all, View<T> result) {
  const Scratch<Index> positions(summary.rows, 1);
  Index next = 0;
  Index first = 0;
  for (std::size_t term = 0; term < most_terms; first += all[term++]) {
    for (Index i = 0; i < own[term]; ++i) positions(next++, 0) = first + i;
  }
  fill(result, 0);
  for (Index j = 0; j < summary.columns; ++j) {
    for (Index i = 0; i < summary.rows; ++i) result(positions(i, 0), positions(j, 0)) = summary(i, j);
  }
}

template <class T>
Matrix<T> recombined(Precision precision, const Parts<T>& parts, In<T> coefficients, Index rows) {
  return Matrix<T>::computed(precision, rows, coefficients.columns,
                             [&](View<T> result) { recombine(span_of(parts), coefficients, result); });
}

template <class T>
LowRank<Matrix<T>> add_as_dense(const Accuracy& accuracy, Block block, std::span<const TermShape> terms,
                                std::span<const Matrix<T>> matrices) {
  const Scratch<T> sum(block.rows.size(), block.columns.size());
  const Scratch<T> left(sum.rows, sum.columns);
  const Scratch<T> right(sum.columns, sum.columns);
  fill(sum, 0);
  add_terms<T>(sum, block, terms, matrices);
  const Index rank = compress<T>(accuracy.tolerance, sum, left, right);
  const Precision precision = matrices.front().precision;
  return {Matrix<T>::copy_of(left.column_range(0, rank), precision),
          Matrix<T>::copy_of(right.column_range(0, rank), precision), fails_rank_test(accuracy, block, rank)};
}

template <class T>
void apply_piece(const Update& update, const Piece& piece, std::span<const Matrix<T>> matrices,
                 View<T> result) {
  if (piece.form == Form::pivot && update.side == Side::lower) return;
  Widener<T> widen;
  const View<T> y = rows_in(result, update.rows.begin, piece.rows);
  const Matrix<T>* const a = &matrices[piece.first];
  if (piece.form == Form::projected) return a->times(y, widen(a[1]), Store::subtract);
  if (piece.form == Form::pivot) return apply_pivot(widen(*a), update.transposed, y);
  const Index first = piece.columns.begin - piece.operand_begin;
  const View<const T> x = piece.operand == Piece::kResult
                              ? View<const T>(result.row_range(first, piece.columns.size()))
                              : widen(matrices[piece.operand], first, piece.columns.size());
  if (piece.form == Form::low_rank) return apply_factors(y, a, a + 1, x, Store::subtract);
  apply_factors(y, update.transposed ? nullptr : a, update.transposed ? a : nullptr, x, Store::subtract);
}

}  // namespace

template <class T>
Matrix<T> Arithmetic<T>::dense_block(const Entries<T>& entries, Precision precision) {
  return Matrix::computed(precision, entries.rows(), entries.columns(),
                          [&](View<T> result) { entries.evaluate_all(result); });
}

template <class T>
LowRank<Matrix<T>> Arithmetic<T>::low_rank_block(const Entries<T>& entries, double tolerance, Check check,
                                                 Precision precision) {
  const CrossApproximation<T> cross(entries, tolerance, check, any_rank, true);
  return {Matrix::copy_of(cross.left(), precision), Matrix::copy_of(cross.right(), precision)};
}

template <class T>
auto Arithmetic<T>::skeleton_of(const Entries<T>& entries, double tolerance, Check check) -> Skeleton {
  const CrossApproximation<T> cross(entries, tolerance, check, any_rank, true);
  const Index rank = cross.rank();
  Skeleton skeleton{{cross.pivot_columns(), cross.pivot_rows()},
                    {Matrix::uninitialized(rank, rank), Matrix::uninitialized(rank, rank)}};
  cross.find_mixes(skeleton.mixes[0].edit(), skeleton.mixes[1].edit());
  return skeleton;
}

template <class T>
Matrix<T> Arithmetic<T>::panel_of(const Entries<T>& entries, const Skeleton& skeleton, Factor factor,
                                  Precision precision) {
  const auto which = static_cast<std::size_t>(factor);
  const Scratch<T> lines(entries.rows(), skeleton.mixes[which].rows);
  for (Index t = 0; t < lines.columns; ++t)
    entries.evaluate(0, skeleton.lines[which][t], Direction::down, lines.column(t));
  return recombined<T>(precision, {{lines}}, skeleton.mixes[which].view(), lines.rows);
}

template <class T>
Matrix<T> Arithmetic<T>::add_dense(const Settings& settings, Block block, const Matrix& matrix, Terms terms,
                                   Matrices matrices, bool factorize) {
  const auto add = [&](View<T> sum) {
    matrix.copy_to(sum);
    add_terms(sum, block, terms, matrices);
  };
  if (!factorize) return Matrix::computed(matrix.precision, matrix.rows, matrix.columns, add);
  if (settings.progress_a_row != 0)
    troth::progress(settings.progress_before + settings.progress_a_row * static_cast<float>(block.rows.end),
                    settings.progress_part);
  const Scratch<T> room(matrix.rows, matrix.columns + 1);
  const Scratch<T> transposed(matrix.rows, matrix.columns);
  add(room.column_range(0, matrix.columns));
  transpose(transposed, room.column_range(0, matrix.columns));
  return Matrix::copy_of(make_pivot<T>(transposed, matrix.precision == Precision::full, room),
                         matrix.precision);
}

template <class T>
Matrix<T> Arithmetic<T>::solve_dense(Side side, const Matrix& pivot, const Matrix& matrix) {
  if (side == Side::lower) return matrix;
  return Matrix::computed(matrix.precision, matrix.rows, matrix.columns, [&](View<T> result) {
    Widener<T> widen;
    if (pivot.columns == pivot.rows) return multiply_by_transpose(result, widen(matrix), widen(pivot));
    const Scratch<T> columns(matrix.columns, matrix.rows);
    transpose(columns, matrix.view());
    apply_pivot<T>(pivot.view(), false, columns);
    transpose(result, columns);
  });
}

template <class T>
LowRank<Matrix<T>> Arithmetic<T>::add_low_rank(const Settings& settings, Block block, Terms terms,
                                               Matrices matrices) {
  Index width = 0;
  for (std::size_t i = 0; i < terms.size(); ++i) width += matrices[2 * i].columns;
  if (width > block.rows.size() || std::ranges::any_of(terms, &TermShape::subtract)) {
    return add_as_dense(settings, block, terms, matrices);
  }
  Widener<T> widen;
  Parts<T> left;
  Parts<T> right;
  Index column = 0;
  for (std::size_t i = 0; i < terms.size(); column += matrices[2 * i++].columns) {
    left.push_back(part_in(widen, block.rows, terms[i].rows, matrices[2 * i], column));
    right.push_back(part_in(widen, block.columns, terms[i].columns, matrices[2 * i + 1], column));
  }
  const Precision precision = matrices.front().precision;
  const Scratch<T> left_summary(width, width);
  const Scratch<T> right_summary(width, width);
  const Scratch<T> left_mix(width, width);
  const Scratch<T> right_mix(width, width);
  summarize<T>(summary_for(settings.tolerance), block.rows.size(), span_of(left), left_summary);
  summarize<T>(summary_for(settings.tolerance), block.columns.size(), span_of(right), right_summary);
  const Index rank =
      hmatrix::truncate<T>(settings.tolerance, left_summary, right_summary, left_mix, right_mix);
  return {recombined(precision, left, left_mix.column_range(0, rank), block.rows.size()),
          recombined(precision, right, right_mix.column_range(0, rank), block.columns.size()),
          fails_rank_test(settings, block, rank)};
}

template <class T>
auto Arithmetic<T>::gram(const Settings& settings, TermMask present, Matrices panels) -> Gram {
  Widths widths{};
  for (std::size_t term = 0, next = 0; term < most_terms; ++term) {
    if ((present >> term & 1) != 0) widths[term] = static_cast<std::uint16_t>(panels[next++].columns);
  }
  Gram result{Matrix::uninitialized(total(widths), total(widths)), widths, summary_for(settings.tolerance)};
  Widener<T> widen;
  summarize(result.kind, panels.front().rows, span_of(side_by_side(widen, widths, present, panels)),
            result.summary.edit());
  return result;
}

template <class T>
auto Arithmetic<T>::combine(std::span<const Gram> grams) -> Gram {
  Widths widths{};
  for (const Gram& gram : grams)
    std::ranges::transform(widths, gram.widths, widths.begin(), std::ranges::max);
  Gram result{Matrix::uninitialized(total(widths), total(widths)), widths, grams.front().kind};
  const View<T> sum = result.summary.edit();
  const Scratch<T> spread_out(sum.rows, sum.columns);
  fill(sum, 0);
  for (const Gram& gram : grams) {
    if (gram.widths != widths) spread<T>(gram.summary.view(), gram.widths, widths, spread_out);
    combine_summaries(result.kind, sum, gram.widths == widths ? gram.summary.view() : spread_out);
  }
  return result;
}

template <class T>
auto Arithmetic<T>::truncate(const Settings& settings, Block block, const Gram& left, const Gram& right)
    -> Core {
  const Scratch<T> left_mix(left.summary.rows, left.summary.rows);
  const Scratch<T> right_mix(left.summary.rows, left.summary.rows);
  const Index rank = hmatrix::truncate<T>(settings.tolerance, left.summary.view(), right.summary.view(),
                                          left_mix, right_mix);
  return {{Matrix::copy_of(left_mix.column_range(0, rank)), Matrix::copy_of(right_mix.column_range(0, rank))},
          left.widths,
          fails_rank_test(settings, block, rank)};
}

template <class T>
Matrix<T> Arithmetic<T>::apply(const Core& core, Factor factor, TermMask present, Matrices panels) {
  Widener<T> widen;
  return recombined(panels.front().precision, side_by_side(widen, core.widths, present, panels),
                    core.coefficients[static_cast<std::size_t>(factor)].view(), panels.front().rows);
}

template <class T>
Matrix<T> Arithmetic<T>::project(const Matrix& a, const Matrix& b) {
  return Matrix::computed(b.precision, a.columns, b.columns, [&](View<T> result) {
    Widener<T> widen;
    transpose_multiply(result, widen(a), widen(b));
  });
}

template <class T>
Matrix<T> Arithmetic<T>::add(Matrices parts) {
  const Matrix& first = parts.front();
  return Matrix::computed(first.precision, first.rows, first.columns, [&](View<T> result) {
    first.copy_to(result);
    for (const Matrix& part : parts.subspan(1)) {
      Widener<T> widen;
      copy(result, widen(part), Store::add);
    }
  });
}

template <class T>
Matrix<T> Arithmetic<T>::update(const Update& update, Matrices matrices) {
  const Matrix& operand = update.solve ? matrices.front() : matrices.back();
  return Matrix::computed(operand.precision, update.rows.size(), operand.columns, [&](View<T> y) {
    update.solve ? operand.copy_to(y) : fill(y, 0);
    std::size_t asked = 0;
    for (const Piece& piece : update.pieces) {
      for (; asked < std::min<std::size_t>(piece.first + 4, matrices.size()); ++asked)
        matrices[asked].prefetch();
      apply_piece(update, piece, matrices, y);
    }
  });
}

template struct Arithmetic<double>;
template struct Arithmetic<Complex>;

}  // namespace hmatrix
