// The H-LU of an operator, and solutions with it whose error is known. Call these from a task; they return at
// once.
#pragma once

#include "hmatrix/lu.hpp"
#include "hmatrix/solver/footprint.hpp"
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
  troth::team team;      // The share of the caller's team that they lie in.
};

namespace detail {

// Where refinement does not converge, the factors are too rough for the matrix, and finer ones are made. They
// are larger, so they get a team of their own.
template <Operator Op>
class Attempts {
 public:
  using T = typename Op::Scalar;

  static troth::future<Solved<Op>> start(troth::team team, const Factorization<Op>& lu, double tolerance,
                                         const Vectors<T>& b) {
    return troth::spawn<judge>(lu, team, tolerance, b, b.front(),
                               troth::spawn<refine>({.team = team}, lu, tolerance, b));
  }

 private:
  static troth::future<Refined<T>> refine(const Factorization<Op>& lu, double tolerance,
                                          const Vectors<T>& b) {
    return Refinement<Op, Factorization<Op>>::start(lu.matrix, lu, lu.accuracy.tolerance, tolerance, b);
  }

  static troth::future<Solved<Op>> judge(const Factorization<Op>& lu, troth::team team, double tolerance,
                                         const Vectors<T>& b, const Matrix<T>& panel,
                                         const Refined<T>& refined) {
    constexpr double finest = Settings::tolerances.least;
    if (refined.quality.meets(tolerance) || lu.accuracy.tolerance < 2 * finest)
      return troth::ready(Solved<Op>{refined, lu, team});
    const Accuracy finer{std::max(lu.accuracy.tolerance * 1e-3, finest), lu.accuracy.max_rank};
    return troth::spawn<start_again>(Footprint<Op>::team_for(lu.matrix, finer.tolerance, {panel.columns}),
                                     lu.matrix, finer, tolerance, b);
  }

  static troth::future<Solved<Op>> start_again(troth::team team, const Hierarchy<Op>& matrix,
                                               Accuracy accuracy, double tolerance, const Vectors<T>& b) {
    return troth::spawn<start>(team, troth::spawn<factor_here>({.team = team}, matrix, accuracy), tolerance,
                               b);
  }

  static Factorization<Op> factor_here(Hierarchy<Op> matrix, Accuracy accuracy) {
    matrix.hints.fit_to_team();
    return factor(matrix, accuracy);
  }
};

}  // namespace detail

// `team` is the share of the caller's that the factors were made in. The caller checks the result's quality.
template <Operator Op>
troth::future<Solved<Op>> solve(const Factorization<Op>& lu, const Vectors<typename Op::Scalar>& b,
                                troth::team team = {}) {
  return detail::Attempts<Op>::start(team, lu, lu.accuracy.tolerance, b);
}

}  // namespace hmatrix
