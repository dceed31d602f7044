// Proves factors and a kept operator once, for every right-hand side, so that no solve evaluates the matrix.
//
// Let A be the matrix, K the kept operator and F the factors. A step of refinement with K multiplies the
// error by G = 1 - F^-1 K, so after a correction d the error is (G + G^2 + ...) d. And the steps lead to K's
// solution, which differs from A's solution x by (1 + G + G^2 + ...) F^-1 (A - K) x. Random probes bound the
// norms of both matrices, and those with F^-1 on the right, which are the same for the transposed system.
// A's product with the probes reads every entry, whatever the operator declares.
//
// Only the rounding does not transpose. So a third set of probes takes the transposed system's own steps. And
// the argument takes a substitution for linear, so a matrix with uneven rows or columns gets no proof.
#pragma once

#include "hmatrix/solver/kept_operator.hpp"
#include "hmatrix/solver/probes.hpp"

namespace hmatrix {

// A solution's error is within `lag` times its last correction, plus `bias` times itself. The residual of the
// other system is within the same multiples of its last residual and its right-hand side.
struct Bounds {
  double lag = 0;
  double bias = 0;
};

template <Operator Op>
struct Proved {
  Factorization<Op> lu;  // Finer than those given, if they were too rough.
  troth::team team;      // The share of the caller's that all of this lies in.
  double tolerance = 0;
  KeptOperator<Op> kept{};
  std::array<Bounds, 2> bounds{};  // By Sense.

  // If not, the matrix is uneven, or the kernel or doubles have too few digits for a proof. Each solve must
  // then be checked against the entries.
  [[nodiscard]] bool holds() const { return !kept.bands.empty(); }
};

template <Operator Op, class T>
Vectors<T> minus(const Hierarchy<Op>& matrix, const Vectors<T>& a, const Vectors<T>& b) {
  return matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
    return troth::spawn<difference<T>>(hints, a[k], b[k]);
  });
}

namespace detail {

template <Operator Op>
class Prover {
 public:
  static troth::future<Proved<Op>> start(troth::team team, const Factorization<Op>& lu) {
    // The probes see the errors of all rows together.
    const double guess = lu.accuracy.tolerance / (3 * std::sqrt(lu.matrix.layout.tree.unknowns));
    if (10 * guess < least_block_tolerance) return troth::ready(Proved<Op>{lu, team, lu.accuracy.tolerance});
    return attempt(team, lu, {lu.accuracy.tolerance, guess});
  }

 private:
  using T = typename Op::Scalar;
  // For G, for G with F^-1 on the right, and for the transposed system's G.
  using Sets = std::array<Vectors<T>, 3>;
  using Norms = std::vector<double>;  // One for each set.

  static constexpr std::uint32_t most_rounds = 4;
  static constexpr double least_contraction = 0.25;
  // K is applied to this multiple of the probes, so that it rounds otherwise than A. The bias then shows the
  // rounding of a residual, and with the margin it allows eight standard deviations of that.
  static constexpr double stretch = 0.7;
  static constexpr double margin = 2;

  struct Trial {
    double tolerance;
    double fineness;  // Of K's blocks.
    Check check = Check::sample;
    Vectors<T> exact{};  // A's product with the probes, if an earlier trial has found it.
  };

  struct Findings {
    KeptOperator<Op> kept;  // It has no bands if the matrix did not compress.
    Vectors<T> exact{};
    Norms leak{};                         // Of F^-1 (A - K). The last is only that of the rounding.
    Norms first{}, last{}, sum{0, 0, 0};  // Of the powers of G.
    std::uint32_t rounds = 0;

    [[nodiscard]] bool contracts() const { return std::ranges::max(last) <= least_contraction; }
  };

  static troth::future<Proved<Op>> attempt(troth::team team, const Factorization<Op>& lu, Trial trial) {
    trial.fineness = std::max(std::min(trial.fineness, lu.accuracy.tolerance), least_block_tolerance);
    return troth::spawn<judge>(team, lu, trial,
                               troth::spawn<examine>({.team = team}, lu, lu.matrix.boxes, trial));
  }

  static troth::future<Findings> examine(const Factorization<Op>& lu, const Boxes& boxes, Trial trial) {
    const Hierarchy<Op>& matrix = lu.matrix;
    const auto [kept, compressed] =
        KeptOperator<Op>::start(matrix, boxes, {trial.fineness, trial.check, lu.accuracy.tolerance});
    return troth::spawn<compare>(lu, trial, kept, compressed);
  }

  static troth::future<Findings> compare(const Factorization<Op>& lu, Trial trial,
                                         const KeptOperator<Op>& kept, const std::vector<bool>& compressed) {
    if (!std::ranges::all_of(compressed, std::identity())) return troth::ready(Findings{});
    const Hierarchy<Op>& matrix = lu.matrix;
    const Vectors<T> random = matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<Probes<T>::draw>(hints, matrix.rows_of(k).begin, matrix.rows_of(k).size(),
                                           Probes<T>::count);
    });
    const Sets probes{weighed(matrix, random, true), random, random};
    const Sets operands = operands_for(lu, probes);
    if (trial.exact.empty()) trial.exact = ExactResidual<Op>::product(matrix, joined(matrix, operands, 1));
    const Sets truth{half(matrix, trial.exact, 0, 1), half(matrix, trial.exact, 1, 1),
                     kept.times(matrix, Sense::transposed, random)};
    const Sets images = times(matrix, kept, operands);
    const Sets leaks = finished(lu, differences(matrix, truth, images));
    const Sets next = stepped(lu, probes, images);
    return troth::spawn<note_leak>(lu, Findings{kept, trial.exact},
                                   Spread::of_rows(matrix, truth[0], Probes<T>::count),
                                   Spread::of_rows(matrix, truth[2], Probes<T>::count),
                                   norms_of(matrix, leaks), next, norms_of(matrix, next));
  }

  static troth::future<Findings> note_leak(const Factorization<Op>& lu, Findings found, const Spread& rows,
                                           const Spread& columns, const Norms& leak, const Sets& probes,
                                           const Norms& norms) {
    if (!rows.is_even() || !(is_graded<Op> || columns.is_even())) return troth::ready(Findings{});
    found.leak = leak;
    found.first = norms;
    return note_round(lu, std::move(found), probes, norms);
  }

  static troth::future<Findings> note_round(const Factorization<Op>& lu, Findings found, const Sets& probes,
                                            const Norms& norms) {
    const bool halves = found.last.empty() || std::ranges::max(norms) < std::ranges::max(found.last) / 2;
    found.last = norms;
    std::ranges::transform(found.sum, norms, found.sum.begin(), std::plus());
    if (found.contracts() || !halves || ++found.rounds == most_rounds) return troth::ready(std::move(found));
    const Sets next = stepped(lu, probes, times(lu.matrix, found.kept, operands_for(lu, probes)));
    return troth::spawn<note_round>(lu, found, next, norms_of(lu.matrix, next));
  }

  static troth::future<Proved<Op>> judge(troth::team team, const Factorization<Op>& lu, Trial trial,
                                         const Findings& found) {
    const auto give_up = [&] { return troth::ready(Proved<Op>{lu, team, trial.tolerance}); };
    if (found.kept.bands.empty()) return give_up();
    const auto lag = [&](std::size_t set) { return found.sum[set] / (1 - found.last[set]); };
    const auto bounds = [](double lags, double leak) { return Bounds{lags, margin * (1 + lags) * leak}; };
    Proved<Op> proved{
        lu,
        team,
        trial.tolerance,
        found.kept,
        {bounds(lag(0), found.leak[0]), bounds(worse(lag(1), lag(2)), found.leak[1] + found.leak[2])}};
    const double bias = worse(worse(0, proved.bounds[0].bias), proved.bounds[1].bias);
    const double allowed = trial.tolerance / 2;
    if (found.contracts() && bias <= allowed) return troth::ready(std::move(proved));

    trial.exact = found.exact;
    // K should be as much better than F as its blocks are finer. If it is not, sampling has missed something.
    const double expected = std::ranges::max(found.first) * trial.fineness / lu.accuracy.tolerance;
    if (trial.check == Check::sample && std::ranges::max(found.leak) > 30 * expected) {
      trial.check = Check::every_entry;
      return attempt(team, lu, trial);
    }
    if (found.contracts()) {
      const double needed = trial.fineness * allowed / bias;
      if (needed >= least_block_tolerance) {
        trial.fineness = needed / 4;
        return attempt(team, lu, trial);
      }
      // Finer factors can only take the lag out of the bias.
      if (!(trial.fineness * allowed / (margin * std::ranges::max(found.leak)) >= 2 * least_block_tolerance))
        return give_up();
    }
    if (!FinerFactors<Op>::exist(lu)) return give_up();
    trial.exact = {};
    const auto finer = FinerFactors<Op>::start(lu, {.keeps_operator = true});
    return troth::spawn<attempt>(finer.team, finer.lu, trial);
  }

  // G takes the first probes p to p - F^-1 K p, the second to p - K F^-1 p, and the third to p - F^-T K^T p.
  static Sets operands_for(const Factorization<Op>& lu, const Sets& probes) {
    return {probes[0], substitute(lu, Sense::plain, probes[1]), probes[2]};
  }
  static Sets times(const Hierarchy<Op>& matrix, const KeptOperator<Op>& kept, const Sets& operands) {
    const auto multiple = [&](const Vectors<T>& x, double factor) {
      return matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
        return troth::spawn<scaled<T>>(hints, x[k], factor);
      });
    };
    const Vectors<T> both = kept.times(matrix, Sense::plain, joined(matrix, operands, stretch));
    return {half(matrix, both, 0, 1 / stretch), half(matrix, both, 1, 1 / stretch),
            multiple(kept.times(matrix, Sense::transposed, multiple(operands[2], stretch)), 1 / stretch)};
  }
  static Sets finished(const Factorization<Op>& lu, const Sets& images) {
    return {substitute(lu, Sense::plain, images[0]), images[1], substitute(lu, Sense::transposed, images[2])};
  }
  static Sets differences(const Hierarchy<Op>& matrix, const Sets& a, const Sets& b) {
    return {minus(matrix, a[0], b[0]), minus(matrix, a[1], b[1]), minus(matrix, a[2], b[2])};
  }
  static Sets stepped(const Factorization<Op>& lu, const Sets& probes, const Sets& images) {
    return differences(lu.matrix, probes, finished(lu, images));
  }

  // The first two sets, side by side.
  static Vectors<T> joined(const Hierarchy<Op>& matrix, const Sets& sets, double factor) {
    return matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<Probes<T>::pair>(hints, sets[0][k], sets[1][k], factor);
    });
  }

  static Vectors<T> half(const Hierarchy<Op>& matrix, const Vectors<T>& both, Index which, double factor) {
    return matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<Probes<T>::half>(hints, both[k], which, factor);
    });
  }

  static Vectors<T> weighed(const Hierarchy<Op>& matrix, const Vectors<T>& x, bool inversely) {
    return matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<weigh>(hints, matrix.op_of(k), matrix.rows_of(k).begin, x[k], inversely);
    });
  }

  static Matrix<T> weigh(const Op& op, std::uint32_t first, const Matrix<T>& x, bool inversely) {
    return Matrix<T>::computed(Precision::full, x.rows, x.columns, [&](View<T> out) {
      for (Index j = 0; j < out.columns; ++j) {
        for (std::uint32_t i = 0; i < x.rows; ++i)
          out(i, j) = inversely ? x(i, j) / op.weight(first + i) : x(i, j) * op.weight(first + i);
      }
    });
  }

  static std::vector<troth::future<double>> norms_of(const Hierarchy<Op>& matrix, const Sets& images) {
    std::vector<troth::future<double>> norms;
    for (const Vectors<T>& each : {weighed(matrix, images[0], false), images[1], images[2]}) {
      norms.push_back(troth::spawn<Probes<T>::bound>(
          matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
            return troth::spawn<Probes<T>::gram>(hints, each[k]);
          })));
    }
    return norms;
  }
};

}  // namespace detail

// `team` is the share of the caller's that the factors were made in. It returns at once.
template <Operator Op>
troth::future<Proved<Op>> prove(const Factorization<Op>& lu, troth::team team) {
  return detail::Prover<Op>::start(team, lu);
}

}  // namespace hmatrix
