// The H-LU of an operator, and solutions with it whose error is known. Call these from a task; they return at
// once.
#pragma once

#include "hmatrix/lu.hpp"
#include "hmatrix/solver/refine.hpp"

namespace hmatrix {

// The block of a Node's child, which is in the same factor even above the diagonal.
inline BlockId quadrant_of(const BlockId& id, std::uint32_t each) {
  return {id.rows.child(each / 2), id.columns.child(each % 2), id.side};
}

// It holds only futures, so it is cheap to pass to tasks. The factors are freed with its last copy.
template <Operator Op>
struct Factorization {
  using T = typename Op::Scalar;

  Hierarchy<Op> matrix;
  Accuracy accuracy;
  Factors<Policy<Op>> factors;

  [[nodiscard]] Plan<Policy<Op>> plan() const { return {matrix.layout, accuracy, matrix.hints}; }

  // One forward and one back substitution, whatever the tolerance.
  static Vectors<T> solve(const Factorization& lu, Vectors<T> b, double /*tolerance*/) {
    return hmatrix::solve(lu.plan(), lu.factors, std::move(b));
  }
};

template <Operator Op>
typename Policy<Op>::Problem problem_of(const Op& op, double tolerance) {
  return {op, tolerance};
}

template <Operator Op>
Factorization<Op> factor(const Hierarchy<Op>& matrix, Accuracy accuracy) {
  Factorization<Op> lu{matrix, accuracy, {}};
  lu.factors = factorize(System<Policy<Op>>{
      lu.plan(), troth::spawn<problem_of<Op>>(matrix.op, accuracy.tolerance), matrix.boxes});
  return lu;
}

template <Operator Op>
struct Solved {
  Refined<typename Op::Scalar> refined;
  Factorization<Op> lu;  // The factors that gave it.
};

// Where refinement does not converge, the factors are too rough for the matrix, and finer ones are made.
template <Operator Op>
troth::future<Solved<Op>> accept_or_refactor(const Factorization<Op>& lu,
                                             const Vectors<typename Op::Scalar>& b, double tolerance,
                                             const Refined<typename Op::Scalar>& refined) {
  constexpr double finest = Settings::tolerances.least;
  if (refined.quality.meets(tolerance) || lu.accuracy.tolerance < 2 * finest)
    return troth::ready(Solved<Op>{refined, lu});
  const Factorization<Op> finer =
      factor(lu.matrix, {std::max(lu.accuracy.tolerance * 1e-3, finest), lu.accuracy.max_rank});
  return troth::spawn<accept_or_refactor<Op>>(
      finer, b, tolerance,
      Refinement<Op, Factorization<Op>>::start(lu.matrix, finer, finer.accuracy.tolerance, tolerance, b));
}

// The caller checks the result's quality.
template <Operator Op>
troth::future<Solved<Op>> solve(const Factorization<Op>& lu, const Vectors<typename Op::Scalar>& b) {
  const double tolerance = lu.accuracy.tolerance;
  return troth::spawn<accept_or_refactor<Op>>(
      lu, b, tolerance, Refinement<Op, Factorization<Op>>::start(lu.matrix, lu, tolerance, tolerance, b));
}

}  // namespace hmatrix
