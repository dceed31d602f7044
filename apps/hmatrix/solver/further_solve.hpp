// Solves and products with proved factors. Call these from a task of the team that called prove(); they
// return at once.
#pragma once

#include "hmatrix/solver/evened.hpp"
#include "hmatrix/solver/proof.hpp"

namespace hmatrix {
namespace detail {

// Refinement with the kept operator. One step is usual: two substitutions and a product.
template <Operator Op>
class FurtherSolve {
 public:
  using T = typename Op::Scalar;

  static troth::future<Refined<T>> start(const Proved<Op>& proved, Sense sense, const Vectors<T>& b) {
    return step(proved, {sense, b, {substitute(proved.lu, sense, b), {}}});
  }

  static Refined<T> refined_of(const Solved<Op>& solved) { return solved.refined; }

  // `quick` is what the kept operator gave, if there is one.
  static troth::future<Refined<T>> or_by_entries(const Proved<Op>& proved, Sense sense, const Vectors<T>& b,
                                                 const Refined<T>& quick) {
    if (quick.quality.meets(proved.tolerance)) return troth::ready(quick);
    auto refined =
        troth::spawn<refined_of>(solve_by_entries(proved.team, proved.lu, sense, proved.tolerance, b));
    if constexpr (requires { &Op::column_scales; }) {
      for (const EvenFirst first : {EvenFirst::columns, EvenFirst::rows})
        refined = troth::spawn<Evened<Op>::start>(proved.team, proved.lu, sense, proved.tolerance, b, first,
                                                  refined);
    }
    return refined;
  }

  static Vectors<T> multiply(const Proved<Op>& proved, const Vectors<T>& x) {
    return proved.holds() ? proved.kept.times(proved.lu.matrix, Sense::plain, x)
                          : ExactResidual<Op>::product(proved.lu.matrix, x, 0);
  }

 private:
  struct Work {
    Sense sense;
    Vectors<T> b;
    Refined<T> refined;
  };

  static troth::future<Refined<T>> step(const Proved<Op>& proved, Work work) {
    const Hierarchy<Op>& matrix = proved.lu.matrix;
    Vectors<T>& x = work.refined.x;
    const Vectors<T> residual = minus(matrix, work.b, proved.kept.times(matrix, work.sense, x));
    const Vectors<T> correction = substitute(proved.lu, work.sense, residual);
    const auto sizes = matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      auto [sum, norms] =
          troth::spawn_split<correct>(hints, matrix.op_of(k), work.sense, matrix.rows_of(k).begin, x[k],
                                      correction[k], residual[k], work.b[k]);
      x[k] = std::move(sum);
      return std::move(norms);
    });
    return troth::spawn<judge>(proved, work, troth::spawn<join_norms>(sizes));
  }

  // The norms are the correction's over the new solution's, and beside them the residual's over the load's.
  static std::pair<Matrix<T>, Matrix<double>> correct(const Op& op, Sense sense, std::uint32_t first,
                                                      const Matrix<T>& x, const Matrix<T>& correction,
                                                      const Matrix<T>& residual, const Matrix<T>& b) {
    Matrix<T> sum = Arithmetic<T>::add(std::array{x, correction});
    const auto weight = [&](std::uint32_t i) { return sense == Sense::plain ? op.weight(first + i) : 1.0; };
    auto norms = Matrix<double>::uninitialized(2, 2 * Index{x.columns});
    weighted_norms(correction, weight, sum, weight).copy_to(norms.edit().column_range(0, x.columns));
    weighted_norms(residual, unweighted, b, unweighted)
        .copy_to(norms.edit().column_range(x.columns, x.columns));
    return {std::move(sum), std::move(norms)};
  }

  static troth::future<Refined<T>> judge(const Proved<Op>& proved, Work work, const Matrix<double>& sizes) {
    const auto within = [&](Index which) {
      const Bounds& bounds = proved.bounds[static_cast<Index>(work.sense) ^ which];
      const Index loads = sizes.columns / 2;
      return worse(0,
                   bounds.lag * largest_ratio(sizes.view().column_range(which * loads, loads)) + bounds.bias);
    };
    Quality& quality = work.refined.quality;
    const Quality before = std::exchange(quality, {within(0), within(1), quality.steps + 1});
    const bool gains = quality.error < 0.9 * before.error || quality.residual < 0.9 * before.residual;
    if (quality.meets(proved.tolerance) || !gains || quality.steps == most_steps)
      return troth::ready(work.refined);
    return step(proved, std::move(work));
  }
};

}  // namespace detail

// Solves A x = b, or A^T x = b with no conjugation. The caller checks the result's quality.
template <Operator Op>
troth::future<Refined<typename Op::Scalar>> solve(const Proved<Op>& proved, Sense sense,
                                                  const Vectors<typename Op::Scalar>& b) {
  using Further = detail::FurtherSolve<Op>;
  if (!proved.holds()) return Further::or_by_entries(proved, sense, b, {});
  return troth::spawn<Further::or_by_entries>(
      proved, sense, b, troth::spawn<Further::start>({.team = proved.team}, proved, sense, b));
}

// A x, with a relative error within half of the tolerance.
template <Operator Op>
troth::future<Vectors<typename Op::Scalar>> multiply(const Proved<Op>& proved,
                                                     const Vectors<typename Op::Scalar>& x) {
  return troth::spawn<detail::FurtherSolve<Op>::multiply>({.team = proved.team}, proved, x);
}

}  // namespace hmatrix
