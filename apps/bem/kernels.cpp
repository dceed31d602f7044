#include "bem/kernels.hpp"

#include <fmt/format.h>

#include <boost/container/static_vector.hpp>
#include <numeric>

#include "bem/numerics/elementary.hpp"
#include "bem/seafloor.hpp"

namespace bem {
namespace {

using hmatrix::Block;
using hmatrix::Factor;
using hmatrix::Form;
using hmatrix::Range;
using hmatrix::Side;
using hmatrix::TermMask;
using hmatrix::TermShape;

template <class T>
using Parts = boost::container::static_vector<Part<T>, most_terms>;

template <class T>
std::span<const Part<T>> span_of(const Parts<T>& parts) {
  return {parts.data(), parts.size()};
}

template <class T>
OperatorBlock<T> entries_of(const Problem& problem, Block block) {
  return {problem.layer(),
          {block.rows.begin, block.rows.size()},
          {block.columns.begin, block.columns.size()},
          block.side == Side::upper};
}

// The rows of `matrix`, whose first is row `begin` of the system, that lie in `range`.
template <class T>
View<T> rows_in(View<T> matrix, std::uint32_t begin, Range range) {
  return matrix.row_range(range.begin - begin, range.size());
}

// What lies in `range` of a factor that covers `covered`.
template <class T>
Part<T> part_in(Range range, Range covered, const Matrix<T>& factor, Index first_column = 0) {
  const Range shared{std::max(range.begin, covered.begin), std::min(range.end, covered.end)};
  return {rows_in(factor.view(), covered.begin, shared), shared.begin - range.begin, first_column};
}

template <class T>
void add_terms(View<T> sum, Block block, std::span<const TermShape> terms,
               std::span<const Matrix<T>> matrices) {
  for (std::size_t i = 0; i < terms.size(); ++i) {
    const Part<T> left = part_in(block.rows, terms[i].rows, matrices[2 * i]);
    const Part<T> right = part_in(block.columns, terms[i].columns, matrices[2 * i + 1]);
    multiply_by_transpose(
        sum.row_range(left.first_row, left.entries.rows).column_range(right.first_row, right.entries.rows),
        left.entries, right.entries, terms[i].subtract ? Update::subtract : Update::add);
  }
}

// The rank test. Past a quarter of the size, four smaller blocks are cheaper to keep and to update.
bool fails_rank_test(const Accuracy& accuracy, Block block, Index rank) {
  return rank > std::min(accuracy.max_rank, block.rows.size() / 4);
}

Index total(const Widths& widths) { return std::accumulate(widths.begin(), widths.end(), Index{0}); }

// The panels side by side, each in the columns that `widths` gives its term.
template <class T>
Parts<T> side_by_side(const Widths& widths, TermMask present, std::span<const Matrix<T>> panels) {
  Parts<T> parts;
  Index column = 0;
  for (std::size_t term = 0; term < most_terms; column += widths[term++]) {
    if ((present >> term & 1) != 0) parts.push_back({panels[parts.size()].view(), 0, column});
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
Matrix<T> recombined(const Parts<T>& parts, In<T> coefficients, Index rows) {
  auto result = Matrix<T>::uninitialized(rows, coefficients.columns);
  recombine(span_of(parts), coefficients, result.edit());
  return result;
}

template <class T>
hmatrix::LowRank<Matrix<T>> add_as_dense(const Accuracy& accuracy, Block block,
                                         std::span<const TermShape> terms,
                                         std::span<const Matrix<T>> matrices) {
  const Scratch<T> sum(block.rows.size(), block.columns.size());
  const Scratch<T> left(sum.rows, sum.columns);
  const Scratch<T> right(sum.columns, sum.columns);
  fill(sum, 0);
  add_terms<T>(sum, block, terms, matrices);
  const Index rank = compress<T>(accuracy.tolerance, sum, left, right);
  return {Matrix<T>::copy_of(left.column_range(0, rank)), Matrix<T>::copy_of(right.column_range(0, rank)),
          fails_rank_test(accuracy, block, rank)};
}

template <class T>
void apply_piece(const hmatrix::Update& update, const hmatrix::Piece& piece,
                 std::span<const Matrix<T>> matrices, View<T> result) {
  const View<T> y = rows_in(result, update.rows.begin, piece.rows);
  const View<const T> a = matrices[piece.first].view();
  if (piece.form == Form::projected)
    return multiply(y, a, matrices[piece.first + 1].view(), Update::subtract);
  if (piece.form == Form::pivot) {
    if (update.side == Side::lower) return;
    const Scratch<T> before(y.rows, y.columns);
    copy(before, y);
    return update.transposed ? transpose_multiply(y, a, before) : multiply(y, a, before);
  }
  const View<const T> operand =
      piece.operand == hmatrix::Piece::kResult ? result : matrices[piece.operand].view();
  const View<const T> x = rows_in(operand, piece.operand_begin, piece.columns);
  if (piece.form == Form::dense && !update.transposed) return multiply(y, a, x, Update::subtract);
  const View<const T> inner = piece.form == Form::dense ? a : matrices[piece.first + 1].view();
  const Scratch<T> projection(inner.columns, x.columns);
  transpose_multiply(projection, inner, x);
  piece.form == Form::dense ? copy(y, projection, Update::subtract)
                            : multiply(y, a, projection, Update::subtract);
}

Complex default_load(const Problem& problem, std::uint32_t row) {
  const Geometry& geometry = problem.geometry;
  if (problem.load == Load::unit_potential) return 1;
  if (problem.load == Load::seafloor_potential) {
    return Seafloor::potential({geometry.x[row], geometry.y[row], geometry.z[row]});
  }
  // The scattered field cancels exp(-i k z) on the surface.
  const auto [sine, cosine] = sine_cosine(problem.wavenumber * geometry.z[row]);
  return {-cosine, sine};
}

}  // namespace

template <class T>
Matrix<T> Kernels<T>::assemble_dense(const Problem& problem, Block block) {
  Matrix result = Matrix::uninitialized(block.rows.size(), block.columns.size());
  entries_of<T>(problem, block).evaluate_all(result.edit());
  return result;
}

template <class T>
hmatrix::LowRank<Matrix<T>> Kernels<T>::assemble_low_rank(const Problem& problem, Block block) {
  const OperatorBlock<T> entries = entries_of<T>(problem, block);
  const CrossApproximation<T> cross(entries, problem.tolerance);
  return {Matrix::copy_of(cross.left()), Matrix::copy_of(cross.right())};
}

template <class T>
auto Kernels<T>::choose_skeleton(const Problem& problem, Block block) -> Skeleton {
  const OperatorBlock<T> entries = entries_of<T>(problem, block);
  const CrossApproximation<T> cross(entries, problem.tolerance);
  const Index rank = cross.rank();
  Skeleton skeleton{{cross.pivot_columns(), cross.pivot_rows()},
                    {Matrix::uninitialized(rank, rank), Matrix::uninitialized(rank, rank)}};
  cross.find_mixes(skeleton.mixes[0].edit(), skeleton.mixes[1].edit());
  return skeleton;
}

template <class T>
Matrix<T> Kernels<T>::assemble_panel(const Problem& problem, const Skeleton& skeleton, Block block,
                                     Factor factor, Range rows) {
  // The right factor is the left one of the transposed block.
  const OperatorBlock<T> entries =
      entries_of<T>(problem, factor == Factor::left ? Block{rows, block.columns, block.side}
                                                    : Block{rows, block.rows, other(block.side)});
  const auto which = static_cast<std::size_t>(factor);
  const Scratch<T> lines(rows.size(), skeleton.mixes[which].rows);
  for (Index t = 0; t < lines.columns; ++t)
    entries.evaluate(0, skeleton.lines[which][t], Direction::down, lines.column(t));
  return recombined<T>({{lines}}, skeleton.mixes[which].view(), lines.rows);
}

template <class T>
Matrix<T> Kernels<T>::right_hand_side(const Problem& problem, Range rows) {
  const View<const Complex> given = problem.right_hand_sides.view();
  Matrix result = Matrix::uninitialized(rows.size(), std::max<Index>(given.columns, 1));
  const View<T> out = result.edit();
  for (Index j = 0; j < out.columns; ++j) {
    for (std::uint32_t row = rows.begin; row < rows.end; ++row) {
      const Complex value = given.columns == 0 ? default_load(problem, row) : given(row, j);
      if constexpr (is_complex<T>) {
        out(row - rows.begin, j) = value;
      } else {
        out(row - rows.begin, j) = value.real();
      }
    }
  }
  return result;
}

template <class T>
Matrix<T> Kernels<T>::add_dense(const Settings& /*settings*/, Block block, const Matrix& matrix, Terms terms,
                                Matrices matrices, bool factorize) {
  Matrix result = Matrix::copy_of(matrix.view());
  add_terms(result.edit(), block, terms, matrices);
  if (!factorize) return result;
  const Scratch<T> inverse(result.rows, result.rows);
  transpose(inverse, result.view());
  if (!invert<T>(inverse)) {
    throw troth::error(
        fmt::format("the system is singular: rows {} to {} of the reordered matrix have no pivot; "
                    "look for cells that coincide",
                    block.rows.begin + 1, block.rows.end));
  }
  copy(result.edit(), inverse);
  return result;
}

template <class T>
Matrix<T> Kernels<T>::solve_dense(Side side, const Matrix& pivot, const Matrix& matrix) {
  if (side == Side::lower) return matrix;
  Matrix result = Matrix::uninitialized(matrix.rows, matrix.columns);
  multiply_by_transpose(result.edit(), matrix.view(), pivot.view());
  return result;
}

template <class T>
hmatrix::LowRank<Matrix<T>> Kernels<T>::add_low_rank(const Settings& settings, Block block, Terms terms,
                                                     Matrices matrices) {
  Parts<T> left;
  Parts<T> right;
  Index width = 0;
  for (std::size_t i = 0; i < terms.size(); width += matrices[2 * i++].columns) {
    left.push_back(part_in(block.rows, terms[i].rows, matrices[2 * i], width));
    right.push_back(part_in(block.columns, terms[i].columns, matrices[2 * i + 1], width));
  }
  if (width > block.rows.size() || std::ranges::any_of(terms, &TermShape::subtract)) {
    return add_as_dense(settings, block, terms, matrices);
  }
  const Scratch<T> left_summary(width, width);
  const Scratch<T> right_summary(width, width);
  const Scratch<T> left_mix(width, width);
  const Scratch<T> right_mix(width, width);
  summarize<T>(summary_for(settings.tolerance), block.rows.size(), span_of(left), left_summary);
  summarize<T>(summary_for(settings.tolerance), block.columns.size(), span_of(right), right_summary);
  const Index rank = bem::truncate<T>(settings.tolerance, left_summary, right_summary, left_mix, right_mix);
  return {recombined(left, left_mix.column_range(0, rank), block.rows.size()),
          recombined(right, right_mix.column_range(0, rank), block.columns.size()),
          fails_rank_test(settings, block, rank)};
}

template <class T>
auto Kernels<T>::gram(const Settings& settings, TermMask present, Matrices panels) -> Gram {
  Widths widths{};
  for (std::size_t term = 0, next = 0; term < most_terms; ++term) {
    if ((present >> term & 1) != 0) widths[term] = static_cast<std::uint16_t>(panels[next++].columns);
  }
  Gram result{Matrix::uninitialized(total(widths), total(widths)), widths, summary_for(settings.tolerance)};
  summarize(result.kind, panels.front().rows, span_of(side_by_side(widths, present, panels)),
            result.summary.edit());
  return result;
}

template <class T>
auto Kernels<T>::combine(std::span<const Gram> grams) -> Gram {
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
auto Kernels<T>::truncate(const Settings& settings, Block block, const Gram& left, const Gram& right)
    -> Core {
  const Scratch<T> left_mix(left.summary.rows, left.summary.rows);
  const Scratch<T> right_mix(left.summary.rows, left.summary.rows);
  const Index rank =
      bem::truncate<T>(settings.tolerance, left.summary.view(), right.summary.view(), left_mix, right_mix);
  return {{Matrix::copy_of(left_mix.column_range(0, rank)), Matrix::copy_of(right_mix.column_range(0, rank))},
          left.widths,
          fails_rank_test(settings, block, rank)};
}

template <class T>
Matrix<T> Kernels<T>::apply(const Core& core, Factor factor, TermMask present, Matrices panels) {
  return recombined(side_by_side(core.widths, present, panels),
                    core.coefficients[static_cast<std::size_t>(factor)].view(), panels.front().rows);
}

template <class T>
Matrix<T> Kernels<T>::project(const Matrix& a, const Matrix& b) {
  Matrix result = Matrix::uninitialized(a.columns, b.columns);
  transpose_multiply(result.edit(), a.view(), b.view());
  return result;
}

template <class T>
Matrix<T> Kernels<T>::add(Matrices parts) {
  Matrix result = Matrix::copy_of(parts.front().view());
  for (const Matrix& part : parts.subspan(1)) copy(result.edit(), part.view(), Update::add);
  return result;
}

template <class T>
Matrix<T> Kernels<T>::update(const hmatrix::Update& update, Matrices matrices) {
  Matrix result =
      Matrix::uninitialized(update.rows.size(), (update.solve ? matrices.front() : matrices.back()).columns);
  const View<T> y = result.edit();
  update.solve ? copy(y, matrices.front().view()) : fill(y, 0);
  for (const hmatrix::Piece& piece : update.pieces) apply_piece(update, piece, matrices, y);
  return result;
}

template struct Kernels<double>;
template struct Kernels<Complex>;

}  // namespace bem
