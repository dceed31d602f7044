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

// What a list of leaves turns out to be once its guesses are decided, in an order that no hint changes.
template <class K>
class SureLeaves {
 public:
  static troth::future<Leaves<K>> of(const troth::future<Leaves<K>>& leaves) {
    return troth::spawn<add_lists>(Leaves<K>{}, std::vector{leaves});
  }

 private:
  static troth::future<Leaves<K>> add_lists(Leaves<K> leaves, const std::vector<Leaves<K>>& lists) {
    for (const Leaves<K>& list : lists) leaves.insert(leaves.end(), list.begin(), list.end());
    std::vector<troth::future<Node<K>>> outcomes;
    std::erase_if(leaves, [&](const Leaf<K>& leaf) {
      if (leaf.outcome.valid()) outcomes.push_back(leaf.outcome);
      return leaf.outcome.valid();
    });
    if (!outcomes.empty()) return troth::spawn<add_outcomes>(std::move(leaves), outcomes);
    std::ranges::sort(leaves, {},
                      [](const Leaf<K>& leaf) { return std::pair(leaf.columns.begin, leaf.rows.begin); });
    return troth::ready(std::move(leaves));
  }

  static troth::future<Leaves<K>> add_outcomes(Leaves<K> leaves, const std::vector<Node<K>>& outcomes) {
    std::vector<troth::future<Leaves<K>>> lists;
    for (const Node<K>& node : outcomes) append_leaves(node, leaves, lists);
    return troth::spawn<add_lists>(std::move(leaves), lists);
  }
};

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

// An operator's stand_in() is a matrix close to it that compresses better, in the blocks that its
// stand_in_boxes() call far. Like sampling, that is a guess for the first factors, which no check shares.
template <class Op>
inline constexpr bool has_stand_in = requires(const Op& op) { op.stand_in(); };

template <Operator Op>
typename Policy<Op>::Problem problem_of(const Op& op, double tolerance, bool smooth) {
  if constexpr (has_stand_in<Op>) {
    if (smooth) return {op.stand_in(), tolerance, Check::sample};
  }
  return {op, tolerance, smooth ? Check::sample : Check::every_entry};
}

template <Operator Op>
Boxes boxes_of_stand_in(const Op& op, const Tree& tree, const Boxes& boxes) {
  return op.stand_in_boxes(tree, boxes);
}

template <Operator Op>
Factorization<Op> factor(const Hierarchy<Op>& matrix, Accuracy accuracy) {
  Factorization<Op> lu{matrix, accuracy, {}};
  troth::future<Boxes> boxes = matrix.boxes;
  if constexpr (has_stand_in<Op>) {
    if (matrix.smooth) boxes = troth::spawn<boxes_of_stand_in<Op>>(matrix.op, matrix.layout.tree, boxes);
  }
  lu.factors = factorize(System<Policy<Op>>{
      lu.plan(), troth::spawn<problem_of<Op>>(matrix.op, accuracy.tolerance, matrix.smooth), boxes});
  return lu;
}

template <Operator Op>
struct Solved {
  Refined<typename Op::Scalar> refined;
  Factorization<Op> lu;  // The factors that gave it.
  troth::team team;      // The share of the caller's team that they lie in.
};

// Which of two systems is meant: that of a matrix, or that of its transpose.
enum class Sense : std::uint8_t { plain, transposed };

template <Operator Op>
Vectors<typename Op::Scalar> substitute(const Factorization<Op>& lu, Sense sense,
                                        Vectors<typename Op::Scalar> b) {
  return solve(lu.plan(), lu.factors, std::move(b), sense == Sense::plain ? Side::lower : Side::upper);
}

namespace detail {

// Errors in a solution of the transposed system have no weights.
template <Operator Op>
struct Transposed {
  using Scalar = typename Op::Scalar;
  static constexpr bool has_graded_rows = is_graded<Op>;

  Op op;

  static Transposed of(const Op& op) { return {op}; }
  [[nodiscard]] auto entries(Block block) const {
    return op.entries({block.rows, block.columns, other(block.side)});
  }
  [[nodiscard]] static double weight(std::uint32_t /*row*/) { return 1; }
};

template <Operator Op>
struct TransposedFactors {
  using Panels = Vectors<typename Op::Scalar>;

  Factorization<Op> lu;

  static Panels solve(const TransposedFactors& self, Panels b, double /*tolerance*/) {
    return substitute(self.lu, Sense::transposed, std::move(b));
  }
};

// Factors that replace some which were too rough for the matrix. They are larger, so they get a team of their
// own.
template <Operator Op>
struct FinerFactors {
  troth::future<troth::team> team;
  troth::future<Factorization<Op>> lu;

  static constexpr double finest = Settings::tolerances.least;

  static bool exist(const Factorization<Op>& rough) {
    return rough.accuracy.tolerance >= 2 * finest || rough.matrix.smooth;
  }

  static FinerFactors start(Factorization<Op> rough, Workload workload) {
    rough.matrix.smooth = false;  // Samples may have missed entries.
    const Accuracy finer{std::max(rough.accuracy.tolerance * 1e-3, finest), rough.accuracy.max_rank};
    const auto crew = Footprint<Op>::crew_for(rough.matrix, finer.tolerance, workload);
    return {team_of(crew), troth::spawn<enter_team>(crew, rough.matrix, finer)};
  }

  static troth::future<Factorization<Op>> enter_team(Crew crew, const Hierarchy<Op>& matrix,
                                                     Accuracy accuracy) {
    return troth::spawn<factor_here>({.team = crew.team}, crew, matrix, accuracy);
  }

  static Factorization<Op> factor_here(Crew crew, Hierarchy<Op> matrix, Accuracy accuracy) {
    fit_to_crew(matrix.hints, matrix.layout.tree, crew);
    return factor(matrix, accuracy);
  }
};

// Where refinement does not converge, finer factors are made.
template <Operator Op, Sense sense>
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
    const Hierarchy<Op>& matrix = lu.matrix;
    if constexpr (sense == Sense::plain) {
      return Refinement<Op, Factorization<Op>>::start(matrix, lu, lu.accuracy.tolerance, tolerance, b);
    } else {
      return Refinement<Transposed<Op>, TransposedFactors<Op>>::start(
          {matrix.layout,
           matrix.hints,
           troth::spawn<Transposed<Op>::of>(matrix.op),
           matrix.boxes,
           {},
           matrix.smooth},
          {lu}, lu.accuracy.tolerance, tolerance, b);
    }
  }

  static troth::future<Solved<Op>> judge(const Factorization<Op>& lu, troth::team team, double tolerance,
                                         const Vectors<T>& b, const Matrix<T>& panel,
                                         const Refined<T>& refined) {
    const bool is_uneven = refined.quality.steps == 0;  // No factors would help.
    if (refined.quality.meets(tolerance) || is_uneven || !FinerFactors<Op>::exist(lu))
      return troth::ready(Solved<Op>{refined, lu, team});
    const auto finer = FinerFactors<Op>::start(lu, {panel.columns});
    return troth::spawn<start>(finer.team, finer.lu, tolerance, b);
  }
};

template <Operator Op>
troth::future<Solved<Op>> solve_by_entries(troth::team team, const Factorization<Op>& lu, Sense sense,
                                           double tolerance, const Vectors<typename Op::Scalar>& b) {
  return sense == Sense::plain ? Attempts<Op, Sense::plain>::start(team, lu, tolerance, b)
                               : Attempts<Op, Sense::transposed>::start(team, lu, tolerance, b);
}

}  // namespace detail

// A solve that reads the matrix's entries again; for many solves, see proof.hpp. `team` is the share of the
// caller's that the factors were made in. The caller checks the result's quality.
template <Operator Op>
troth::future<Solved<Op>> solve(const Factorization<Op>& lu, const Vectors<typename Op::Scalar>& b,
                                troth::team team = {}) {
  return detail::Attempts<Op, Sense::plain>::start(team, lu, lu.accuracy.tolerance, b);
}

}  // namespace hmatrix
