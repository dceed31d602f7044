// Iterative refinement, which both improves a solution and measures its error.
//
// Each step finds the residual and solves for a correction. A small residual proves little for an
// ill-conditioned matrix, but the correction is the error that the solution had, provided that:
// 1. The residual is right. So it is found from every entry.
// 2. The inverse is blind in no direction. So some probes go through the same steps: random guesses at the
//    solution of A z = 0. Each has a part of about 1 along any direction, so what remains of them bounds what
//    can remain of any error.
// 3. Rows and columns are even, so that the correction has lost none to rounding; see spread.hpp.
#pragma once

#include <numbers>

#include "hmatrix/solver/exact_residual.hpp"
#include "hmatrix/solver/spread.hpp"

namespace hmatrix {

inline constexpr std::uint32_t most_steps = 12;

// Each figure is relative, in the 2-norm, and is that of the worst right-hand side.
struct Quality {
  double error = std::numeric_limits<double>::infinity();     // Of the solution, against a dense solve.
  double residual = std::numeric_limits<double>::infinity();  // On a sample of rows, with no compression.
  std::uint32_t steps = 0;                                    // Corrections. An uneven system gets none.

  [[nodiscard]] bool meets(double tolerance) const {
    return error <= tolerance && residual <= 10 * tolerance;
  }
};

template <class T>
struct Refined {
  Vectors<T> x;
  Quality quality;
};

template <class T>
struct Solution {
  Matrix<T> x;  // A row for each point, in the order given, and a column for each right-hand side.
  Quality quality;
};

// Inverse::solve(inverse, b, tolerance) is a task that gives about A^-1 b, or no panels if it cannot.
template <Operator Op, class Inverse>
class Refinement {
 public:
  using T = typename Op::Scalar;

  // `roughness` is the tolerance of the inverse's own blocks.
  static troth::future<Refined<T>> start(const Hierarchy<Op>& matrix, const Inverse& inverse,
                                         double roughness, double tolerance, const Vectors<T>& b) {
    return troth::spawn<await_first>(Work{matrix, inverse, b, tolerance, precision_for(roughness)},
                                     troth::spawn<Inverse::solve>(inverse, b, tolerance));
  }

 private:
  static constexpr double unknown = std::numeric_limits<double>::infinity();
  static constexpr double correction_tolerance = 1e-2;
  // No step is taken to gain more than this.
  static constexpr double least_contraction = 0.1;
  // That all four lie within 0.1 of a given plane has a chance of 4e-5.
  static constexpr Index probes = 4;

  struct Work {
    Hierarchy<Op> matrix;
    Inverse inverse;
    Vectors<T> b;
    double tolerance;
    Precision precision;  // Of the inverse.
    Vectors<T> x{};       // The probes are its last columns.
    Quality quality{};
    double last_correction = unknown;
    double last_probe = unknown;
    double largest_probe = 0;
    bool has_grown = false;  // A probe has been larger than it began.
    double quick_probe = 1;  // What the least contraction in each step would have left.
  };

  // The tasks of the next steps would only take memory while the factors are made.
  static troth::future<Refined<T>> await_first(Work work, const Vectors<T>& x) {
    if (x.empty()) return troth::ready(Refined<T>{});
    const Hierarchy<Op>& matrix = work.matrix;
    work.x = matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return troth::spawn<with_probes>(hints, matrix.op_of(panel), matrix.rows_of(panel).begin, x[panel]);
    });
    // Between machines, each crossing of the back substitution would wait behind a long task of the residual.
    return troth::spawn<find_correction>(work, matrix.hints.first_machines > 1 ? x.front() : x.back());
  }

  static troth::future<Refined<T>> find_correction(Work work, const Matrix<T>& /*awaited*/) {
    const Hierarchy<Op>& matrix = work.matrix;
    const Vectors<T> b = matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return troth::spawn<with_zeros>(hints, work.b[panel]);
    });
    // A matrix that floats can invert is too well conditioned for the rounding of doubles to matter, unless
    // its columns differ greatly in scale. That makes the probes grow.
    const bool is_plain = work.precision == Precision::single && !work.has_grown;
    const Vectors<T> sums =
        ExactResidual<Op>::in_full(matrix, work.x, b, is_plain ? std::numeric_limits<Index>::max() : probes);
    const Vectors<T> residual = matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return is_plain ? troth::spawn<with_rough_probes>(hints, matrix.rows_of(panel).begin, sums[panel])
                      : sums[panel];
    });
    // Only the first probes are random.
    const auto spread =
        work.quality.steps == 0 ? Spread::of_system(matrix, residual, probes) : troth::ready(Spread{});
    return troth::spawn<correct>(work, spread,
                                 troth::spawn<Inverse::solve>(work.inverse, residual, correction_tolerance));
  }

  static troth::future<Refined<T>> correct(Work work, const Spread& spread, const Vectors<T>& correction) {
    if (correction.empty() || !spread.is_even()) return troth::ready(Refined<T>{});
    const Hierarchy<Op>& matrix = work.matrix;
    Vectors<T>& x = work.x;
    const auto sizes = matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      x[panel] = troth::spawn<add>(hints, Vectors<T>{x[panel], correction[panel]});
      return troth::spawn<weigh>(hints, matrix.op_of(panel), matrix.rows_of(panel).begin, correction[panel],
                                 x[panel]);
    });
    return troth::spawn<judge>(work, troth::spawn<join_norms>(sizes));
  }

  static troth::future<Refined<T>> judge(Work work, const Matrix<double>& sizes) {
    const Index loads = sizes.columns - probes;
    const double correction = largest_ratio(sizes.view().column_range(0, loads));
    double probe = 0;
    for (Index j = loads; j < sizes.columns; ++j) probe = worse(probe, sizes(1, j));

    // What is left is the next correction. The first is judged against the solution that it corrected.
    Quality& quality = work.quality;
    const double contraction = correction / (quality.steps++ == 0 ? 1 : work.last_correction);
    work.quick_probe *= least_contraction;
    const bool quick = probe <= work.quick_probe && contraction < 0.5;
    // If every error at least halves in a step, all further corrections together are within the last.
    const bool halves = probe <= std::ldexp(2 * least_contraction, -static_cast<int>(quality.steps));
    quality.error =
        halves ? correction * (quick ? std::max(2 * contraction, least_contraction) : 1) : unknown;
    // If errors grow before they shrink, two steps can leave the same one by chance, and so a small
    // correction. Then the error is within that growth times the correction, or within what is left of a
    // probe.
    const double growth = work.largest_probe = worse(work.largest_probe, probe);
    work.has_grown =
        growth > std::sqrt(work.matrix.rows_of(static_cast<std::uint32_t>(work.b.size()) - 1).end);
    if (work.has_grown) {
      const double rounding = growth * std::numeric_limits<double>::epsilon();
      quality.error = worse(quality.error, std::min(probe, growth * correction) + rounding);
    }
    if (quality.error <= work.tolerance) return finish(work);

    const bool converging =
        halves && !work.has_grown ? correction < work.last_correction / 2 : probe < work.last_probe / 2;
    if (!converging || quality.steps == most_steps) return troth::ready(Refined<T>{{}, quality});
    work.last_correction = correction;
    work.last_probe = probe;
    return troth::spawn<find_correction>(work, Matrix<T>{});
  }

  static troth::future<Refined<T>> finish(const Work& work) {
    const Vectors<T> x = work.matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return troth::spawn<without_probes>(hints, work.x[panel]);
    });
    return troth::spawn<with_residual>(Refined<T>{x, work.quality},
                                       ExactResidual<Op>::of_sample(work.matrix, x, work.b));
  }

  static Refined<T> with_residual(Refined<T> refined, double residual) {
    refined.quality.residual = residual;
    return refined;
  }

  static Matrix<T> add(const std::vector<Matrix<T>>& parts) { return Arithmetic<T>::add(parts); }

  static Matrix<double> weigh(const Op& op, std::uint32_t first, const Matrix<T>& correction,
                              const Matrix<T>& x) {
    const auto weight = [&](std::uint32_t i) { return op.weight(first + i); };
    return weighted_norms(correction, weight, x, weight);
  }

  static Matrix<T> with_zeros(const Matrix<T>& panel) {
    auto result = Matrix<T>::zeros(panel.rows, panel.columns + probes);
    panel.copy_to(result.edit().column_range(0, panel.columns));
    return result;
  }

  // Their weighted entries are uniform, with a variance of 1.
  static Matrix<T> with_probes(const Op& op, std::uint32_t first, const Matrix<T>& x) {
    Matrix<T> result = with_zeros(x);
    const View<T> out = result.edit().column_range(x.columns, probes);
    for (std::uint32_t i = 0; i < x.rows; ++i) {
      const double weight = op.weight(first + i);
      for (Index j = 0; j < probes && weight != 0; ++j) {
        out(i, j) = uniform((first + i) * probes + j + 1) * std::numbers::sqrt3 / weight;
      }
    }
    return result;
  }

  // Blocks on the diagonal are in doubles, so an inverse may be far better than floats. The probes must grow
  // as if it were not.
  static Matrix<T> with_rough_probes(std::uint32_t first, const Matrix<T>& residual) {
    auto result = Matrix<T>::copy_of(residual.view());
    const View<T> out = result.edit().column_range(residual.columns - probes, probes);
    for (Index j = 0; j < probes; ++j) {
      for (std::uint32_t i = 0; i < out.rows; ++i)
        out(i, j) *= 1 + uniform(~static_cast<std::uint64_t>((first + i) * probes + j)) * 0x1p-24;
    }
    return result;
  }

  // Between -1 and 1.
  static double uniform(std::uint64_t seed) {
    return static_cast<double>(static_cast<std::int64_t>(scramble(seed))) * 0x1p-63;
  }

  static Matrix<T> without_probes(const Matrix<T>& x) {
    return Matrix<T>::copy_of(x.view().column_range(0, x.columns - probes));
  }
};

}  // namespace hmatrix
