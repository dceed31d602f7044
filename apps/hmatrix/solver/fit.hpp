// Whether factors are those of a matrix, for a file whose fingerprint has only some of its entries.
//
// They are if they fit each of its rows within their tolerance, or about as well as factors that are made now
// in the same way. Those may fit less well, since samples miss entries and pivots magnify errors.
#pragma once

#include "hmatrix/solver/factorization.hpp"
#include "hmatrix/solver/probes.hpp"

namespace hmatrix {

template <Operator Op>
class Fit {
 public:
  // Call it from a task; it returns at once.
  static troth::future<bool> holds(const Factorization<Op>& lu) {
    const Hierarchy<Op>& matrix = lu.matrix;
    const Vectors<T> loads = ExactResidual<Op>::product(
        matrix, matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
          const Range rows = matrix.rows_of(k);
          return troth::spawn<Probes<T>::draw>(hints, rows.begin, rows.size(), probes);
        }));
    return troth::spawn<or_as_new_ones>(lu, loads, misfit(lu, loads));
  }

 private:
  using T = typename Op::Scalar;

  static constexpr Index probes = 8;
  // Other releases and compilers round otherwise, and so truncate otherwise.
  static constexpr double slack = 4;

  // For each panel, its worst row's residual over that row's load.
  static std::vector<troth::future<double>> misfit(const Factorization<Op>& lu, const Vectors<T>& loads) {
    const Vectors<T> rest =
        ExactResidual<Op>::in_full(lu.matrix, substitute(lu, Sense::plain, loads), loads, probes);
    return lu.matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<worst_row>(hints, rest[k], loads[k]);
    });
  }

  static double worst_row(const Matrix<T>& rest, const Matrix<T>& loads) {
    const auto size_of_row = [](const Matrix<T>& panel, Index i) {
      double sum = 0;
      for (Index j = 0; j < probes; ++j)
        sum += std::abs(std::real(panel(i, j))) + std::abs(std::imag(panel(i, j)));
      return sum;
    };
    double worst = 0;
    for (Index i = 0; i < rest.rows; ++i) worst = worse(worst, size_of_row(rest, i) / size_of_row(loads, i));
    return worst;
  }

  static troth::future<bool> or_as_new_ones(Factorization<Op> lu, const Vectors<T>& loads,
                                            const std::vector<double>& saved) {
    const double worst = std::ranges::max(saved);
    if (worst <= lu.accuracy.tolerance) return troth::ready(true);
    // Every such file was made from samples.
    lu.matrix.smooth = true;
    return troth::spawn<is_no_worse>(
        worst, misfit(factor(lu.matrix, {lu.accuracy.tolerance, lu.accuracy.max_rank}), loads));
  }

  static bool is_no_worse(double saved, const std::vector<double>& own) {
    return saved <= slack * std::ranges::max(own);
  }
};

}  // namespace hmatrix
