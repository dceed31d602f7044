// Iterative refinement, which both improves a solution and measures its error.
//
// Each step finds the residual with blocks a hundred times more accurate than the last step's, and solves for
// a correction. A small residual proves little for an ill-conditioned matrix, but the correction is the error
// that the solution had, row by row.
#pragma once

#include <cmath>
#include <limits>

#include "hmatrix/seafloor.hpp"
#include "hmatrix/solver/multiply.hpp"

namespace hmatrix {

// Each figure is relative, in the 2-norm, and is that of the worst right-hand side.
struct Quality {
  double error = std::numeric_limits<double>::infinity();     // Of the solution, against a dense solve.
  double residual = std::numeric_limits<double>::infinity();  // On a sample of rows, with no compression.
  std::uint32_t steps = 0;                                    // Corrections.

  [[nodiscard]] bool meets(double tolerance) const {
    return error <= 10 * tolerance && residual <= 10 * tolerance;
  }
};

template <class T>
struct Refined {
  Vectors<T> x;
  Quality quality;
};

// One panel's part of worst_ratio(): each column's sum of squares in `top`, and below it that in `bottom`.
template <class T, class TopWeight, class BottomWeight>
Matrix<double> weighted_squares(const Matrix<T>& top, const TopWeight& top_weight, const Matrix<T>& bottom,
                                const BottomWeight& bottom_weight) {
  auto result = Matrix<double>::zeros(2, top.columns);
  const View<double> sums = result.edit();
  for (Index j = 0; j < top.columns; ++j) {
    for (std::uint32_t i = 0; i < top.rows; ++i) {
      sums(0, j) += squared(top_weight(i) * top(i, j));
      sums(1, j) += squared(bottom_weight(i) * bottom(i, j));
    }
  }
  return result;
}

// The largest sqrt(sum of sums(0, j) / sum of sums(1, j)) over the columns j. Zero over zero counts as zero.
inline double worst_ratio(const std::vector<Matrix<double>>& parts) {
  const Matrix<double> sums = Arithmetic<double>::add(parts);
  double worst = 0;
  for (Index j = 0; j < sums.columns; ++j) {
    const double ratio = sums(0, j) == 0 && sums(1, j) == 0 ? 0 : std::sqrt(sums(0, j) / sums(1, j));
    worst = std::isnan(ratio) ? std::numeric_limits<double>::infinity() : std::max(worst, ratio);
  }
  return worst;
}

// Inverse::solve(inverse, b, tolerance) is a task that gives about A^-1 b, or no panels if it cannot.
template <Operator Op, class Inverse>
class Refinement {
 public:
  using T = typename Op::Scalar;

  static troth::future<Refined<T>> start(const Hierarchy<Op>& matrix, const Inverse& inverse,
                                         double tolerance, const Vectors<T>& b) {
    return troth::spawn<await_first>(Work{matrix, inverse, b, tolerance, tolerance},
                                     troth::spawn<Inverse::solve>(inverse, b, tolerance));
  }

 private:
  static constexpr std::uint32_t most_steps = 12;
  static constexpr std::uint32_t sampled_rows = 256;
  static constexpr double least_block_tolerance =
      1e-13;  // Below this the entries' own rounding has full rank.
  static constexpr double correction_tolerance = 1e-2;
  // The residual's blocks leave about a hundredth of the correction. This allows ten times that.
  static constexpr double least_contraction = 0.1;

  struct Work {
    Hierarchy<Op> matrix;
    Inverse inverse;
    Vectors<T> b;
    double tolerance;
    double block_tolerance;
    double last_correction = std::numeric_limits<double>::infinity();
    Refined<T> result;
  };

  // The tasks of the next steps would only take memory while the factors are made.
  static troth::future<Refined<T>> await_first(Work work, const Vectors<T>& x) {
    if (x.empty()) return troth::ready(Refined<T>{});
    work.result.x = x;
    return troth::spawn<find_correction>(work, work.matrix.boxes, x.back());
  }

  static troth::future<Refined<T>> find_correction(Work work, const Boxes& boxes,
                                                   const Matrix<T>& /*awaited*/) {
    work.block_tolerance = std::max(work.block_tolerance / 100, least_block_tolerance);
    const Vectors<T> residual =
        OperatorProduct<Op>::start(work.matrix, boxes, work.block_tolerance, work.result.x, work.b);
    return troth::spawn<correct>(work,
                                 troth::spawn<Inverse::solve>(work.inverse, residual, correction_tolerance));
  }

  static troth::future<Refined<T>> correct(Work work, const Vectors<T>& correction) {
    if (correction.empty()) return troth::ready(Refined<T>{});
    const Hierarchy<Op>& matrix = work.matrix;
    Vectors<T>& x = work.result.x;
    const auto sizes = matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      x[panel] = troth::spawn<add>(hints, Vectors<T>{x[panel], correction[panel]});
      return troth::spawn<weigh>(hints, matrix.op_of(panel), matrix.rows_of(panel).begin, correction[panel],
                                 x[panel]);
    });
    return troth::spawn<judge>(work, troth::spawn<worst_ratio>(sizes), sampled_residual(work));
  }

  static troth::future<Refined<T>> judge(Work work, double correction, double residual) {
    Quality& quality = work.result.quality;
    // What is left is the next correction. The first is judged against the solution that it corrected.
    const double contraction = correction / (quality.steps++ == 0 ? 1 : work.last_correction);
    quality.error = correction * (contraction < 0.5 ? std::max(2 * contraction, least_contraction) : 1);
    quality.residual = residual;
    const bool converging = correction < work.last_correction / 2 && quality.steps < most_steps;
    if (quality.error <= work.tolerance || !converging) return troth::ready(work.result);
    work.last_correction = correction;
    return troth::spawn<find_correction>(work, work.matrix.boxes, Matrix<T>{});
  }

  // A check that shares no approximation with the rest.
  static troth::future<double> sampled_residual(const Work& work) {
    const Hierarchy<Op>& matrix = work.matrix;
    const std::uint32_t unknowns = matrix.layout.tree.unknowns;
    const auto products =
        troth::spawn<add>(matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
          return troth::spawn<multiply_sample>(hints, matrix.op_of(panel), unknowns, matrix.rows_of(panel),
                                               work.result.x[panel]);
        }));
    return troth::spawn<worst_ratio>(matrix.for_each_panel([&](std::uint32_t panel,
                                                               const troth::hints& hints) {
      return troth::spawn<compare_sample>(hints, unknowns, matrix.rows_of(panel), products, work.b[panel]);
    }));
  }

  static Matrix<T> add(const std::vector<Matrix<T>>& parts) { return Arithmetic<T>::add(parts); }

  static Matrix<double> weigh(const Op& op, std::uint32_t first, const Matrix<T>& correction,
                              const Matrix<T>& x) {
    const auto weight = [&](std::uint32_t i) { return op.weight(first + i); };
    return weighted_squares(correction, weight, x, weight);
  }

  // One row from each of equal stretches of the tree's order, which spreads them over the points.
  static std::vector<std::uint32_t> sample_of(std::uint32_t unknowns) {
    std::vector<std::uint32_t> rows(std::min(unknowns, sampled_rows));
    for (std::size_t i = 0; i < rows.size(); ++i) {
      const std::size_t first = i * unknowns / rows.size();
      const std::size_t end = (i + 1) * unknowns / rows.size();
      rows[i] = static_cast<std::uint32_t>(first + scramble(i + 1) % (end - first));
    }
    return rows;
  }

  // One panel's share of A x. Column i is sampled row i.
  static Matrix<T> multiply_sample(const Op& op, std::uint32_t unknowns, Range columns, const Matrix<T>& x) {
    const std::vector<std::uint32_t> rows = sample_of(unknowns);
    auto result = Matrix<T>::uninitialized(x.columns, std::ssize(rows));
    const Scratch<T> entries(x.rows, 1);
    for (Index i = 0; i < result.columns; ++i) {
      op.entries({{rows[i], rows[i] + 1}, columns}).evaluate(0, 0, Direction::across, entries);
      transpose_multiply(result.edit().column(i), x.view(), entries);
    }
    return result;
  }

  static Matrix<double> compare_sample(std::uint32_t unknowns, Range rows, const Matrix<T>& products,
                                       const Matrix<T>& b) {
    const std::vector<std::uint32_t> sample = sample_of(unknowns);
    const double rows_each = static_cast<double>(unknowns) / static_cast<double>(sample.size());
    auto result = Matrix<double>::zeros(2, b.columns);
    const View<double> sums = result.edit();
    for (Index j = 0; j < b.columns; ++j) {
      for (auto row = std::ranges::lower_bound(sample, rows.begin); row != sample.end() && *row < rows.end;
           ++row)
        sums(0, j) += rows_each * squared(b(*row - rows.begin, j) - products(j, row - sample.begin()));
      sums(1, j) = squared_norm(b.view().column(j));
    }
    return result;
  }
};

}  // namespace hmatrix
