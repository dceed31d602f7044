// Solves with a matrix whose rows or columns differ too much in size to be factored as they are.
//
// Each column and each row is multiplied by a power of two, so that its largest entry is near 1. That
// gives B = R A C, and x = C y where B y = R b. Refinement measures the error of y. All of it may lie where C
// is largest, so it counts for x as if it did.
//
// The order matters for a kernel of short range: with the columns first, a huge row shrinks those near it.
// With a huge column too, neither order serves, so the last try starts from paired_scales.hpp.
#pragma once

#include "hmatrix/solver/paired_scales.hpp"

namespace hmatrix::detail {

// If `rows` fails on an uneven matrix, `pairs` follows.
enum class EvenFirst : std::uint8_t { columns, rows, pairs };

template <Operator Op>
class Evened {
 public:
  using T = typename Op::Scalar;

  // A task. `failed` is what the matrix gave as it is, which stands if evening would change little.
  static troth::future<Refined<T>> start(troth::team team, const Factorization<Op>& lu, Sense sense,
                                         double tolerance, const Vectors<T>& b, EvenFirst first,
                                         const Refined<T>& failed) {
    if (failed.quality.meets(tolerance)) return troth::ready(failed);
    return troth::spawn<factor_again>(Work{sense, tolerance, b}, team, first, lu, b.front(), failed,
                                      troth::spawn<even_out>({.team = team}, lu.matrix, first));
  }

 private:
  using Scales = troth::buffer<double>;

  // Far below Spread's limit, since a row's norm grows with its number of entries, and its largest does not.
  static constexpr double least_spread = 4;
  // Past this, the digits that entries lose below a double's range would count.
  static constexpr double most_magnified = 0x1p960;
  // Likewise for a load.
  static constexpr double least_load = 0x1p-900;
  // A solution's own rounding is near this.
  static constexpr double least_error = 1e-15;
  // Factors that improve on this are in doubles. With floats, residuals are summed plainly, and their
  // rounding is an error in y that refinement does not report and C magnifies.
  static constexpr double roughest = 1e-3;

  struct Work {
    Sense sense;
    double tolerance;
    Vectors<T> b;

    // Which of the operator's `scales` the load has, and which the solution.
    [[nodiscard]] Direction of_load() const {
      return sense == Sense::plain ? Direction::across : Direction::down;
    }
    [[nodiscard]] Direction of_solution() const {
      return sense == Sense::plain ? Direction::down : Direction::across;
    }
  };

  static troth::future<Op> even_out(const Hierarchy<Op>& matrix, EvenFirst first) {
    troth::future<Op> op = matrix.op;
    if (first == EvenFirst::pairs) op = troth::spawn<PairedScales<Op>::start>(matrix, op);
    const bool rows_first = first == EvenFirst::rows;
    for (const bool rows : {rows_first, !rows_first}) {
      const Direction lines = rows ? Direction::across : Direction::down;
      op = troth::spawn<with_scales>(
          op, lines, matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
            return troth::spawn<find_scales>(hints, op,
                                             Block{matrix.rows_of(k), matrix.layout.tree.range({}),
                                                   lines == Direction::down ? Side::upper : Side::lower});
          }));
    }
    return op;
  }

  // One for each row of the block.
  static std::vector<double> find_scales(const Op& op, Block block) {
    std::vector<double> sizes = largest_in_rows(op, block);
    for (double& size : sizes) size = std::isnormal(size) ? std::ldexp(1.0, -std::ilogb(size)) : INFINITY;
    return sizes;
  }

  static Op with_scales(Op op, Direction lines, const std::vector<std::vector<double>>& panels) {
    Scales scales(op.indices.size());
    double* out = scales.mutable_data();
    for (const std::vector<double>& panel : panels) out = std::ranges::copy(panel, out).out;
    const std::span earlier = scales_of(op, lines);
    std::ranges::transform(earlier, scales.span(), scales.mutable_data(), [](double one, double other) {
      return std::isnormal(one * other) ? one * other : INFINITY;
    });
    (lines == Direction::down ? op.column_scales : op.row_scales) = std::move(scales);
    return op;
  }

  static std::span<const double> scales_of(const Op& op, Direction lines) {
    return (lines == Direction::down ? op.column_scales : op.row_scales).span();
  }

  static troth::future<Refined<T>> factor_again(const Work& work, troth::team team, EvenFirst first,
                                                const Factorization<Op>& lu, const Matrix<T>& panel,
                                                const Refined<T>& failed, const Op& op) {
    const auto rows = std::ranges::minmax(op.row_scales.span());
    const auto columns = std::ranges::minmax(op.column_scales.span());
    if (std::max(rows.max / rows.min, columns.max / columns.min) < least_spread) return troth::ready(failed);
    troth::future<Refined<T>> refined = troth::ready(failed);
    if (std::max(rows.max, 1.0) * std::max(columns.max, 1.0) <= most_magnified) {
      Factorization<Op> even = lu;
      even.matrix.op = troth::ready(op);
      even.accuracy.tolerance = std::min(even.accuracy.tolerance, roughest);
      const auto finer = FinerFactors<Op>::start(even, {panel.columns});
      refined = troth::spawn<attempt>(work, finer.team, finer.lu, work.tolerance);
    }
    if (first != EvenFirst::rows) return refined;
    return troth::spawn<start>(team, lu, work.sense, work.tolerance, work.b, EvenFirst::pairs, refined);
  }

  static troth::future<Refined<T>> attempt(const Work& work, troth::team team, const Factorization<Op>& lu,
                                           double aim) {
    const Vectors<T> load = times_scales(lu.matrix, work.of_load(), work.b);
    return troth::spawn<measure>(work, aim, load, solve_by_entries(team, lu, work.sense, aim, load));
  }

  static Vectors<T> times_scales(const Hierarchy<Op>& matrix, Direction lines, const Vectors<T>& x) {
    return matrix.for_each_panel([&](std::uint32_t k, const troth::hints& /*hints*/) {
      return troth::spawn<scale_panel>(matrix.op, lines, matrix.rows_of(k).begin, x[k]);
    });
  }

  static Matrix<T> scale_panel(const Op& op, Direction lines, std::uint32_t first, const Matrix<T>& x) {
    const std::span scales = scales_of(op, lines).subspan(first);
    auto result = Matrix<T>::copy_of(x.view());
    const View<T> out = result.edit();
    for (Index n = 0; n < out.rows * out.columns; ++n) out.data[n] *= scales[n % out.rows];
    return result;
  }

  static Matrix<double> compare(const Matrix<T>& top, const Matrix<T>& bottom) {
    return weighted_norms(top, unweighted, bottom, unweighted);
  }

  static troth::future<Matrix<double>> norms_of(const Vectors<T>& top, const Vectors<T>& bottom) {
    std::vector<troth::future<Matrix<double>>> norms(top.size());
    for (std::size_t k = 0; k < top.size(); ++k) norms[k] = troth::spawn<compare>(top[k], bottom[k]);
    return troth::spawn<join_norms>(norms);
  }

  static troth::future<Refined<T>> measure(const Work& work, double aim, const Vectors<T>& load,
                                           const Solved<Op>& solved) {
    if (!solved.refined.quality.meets(aim)) return troth::ready(Refined<T>{});
    const Vectors<T> x = times_scales(solved.lu.matrix, work.of_solution(), solved.refined.x);
    return troth::spawn<judge>(work, solved, solved.lu.matrix.op, x, norms_of(solved.refined.x, x),
                               norms_of(load, work.b));
  }

  static troth::future<Refined<T>> judge(const Work& work, const Solved<Op>& solved, const Op& op,
                                         const Vectors<T>& x, const Matrix<double>& solutions,
                                         const Matrix<double>& loads) {
    for (Index j = 0; j < loads.columns; ++j) {
      if (loads(1, j) != 0 &&
          !(std::min(loads(0, j), solutions(1, j)) > least_load && std::isfinite(solutions(1, j))))
        return troth::ready(Refined<T>{});
    }
    const double magnified =
        largest_ratio(solutions.view()) * std::ranges::max(scales_of(op, work.of_solution()));
    Quality quality = solved.refined.quality;
    quality.error = std::max(quality.error, least_error) * magnified;
    const double aim = work.tolerance / magnified / 2;
    if (quality.meets(work.tolerance) || !(aim >= least_error)) return troth::ready(Refined<T>{x, quality});
    return attempt(work, solved.team, solved.lu, aim);
  }
};

}  // namespace hmatrix::detail
