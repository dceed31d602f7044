// How much memory a solve will take, from the blocks that some rows meet. It only chooses machines.
#pragma once

#include <numeric>

#include "hmatrix/solver/multiply.hpp"
#include "hmatrix/solver/team.hpp"

namespace hmatrix {

// What is held beside the factors.
struct Workload {
  std::uint32_t right_hand_sides = 1;
  bool saves = false;
  bool keeps_operator = false;
};

template <Operator Op>
class Footprint {
 public:
  // The share of the current team in which to factor the matrix.
  static troth::future<troth::team> team_for(const Hierarchy<Op>& matrix, double tolerance,
                                             Workload workload) {
    if (troth::machines() == 1) return troth::ready(troth::team{});
    const std::uint32_t unknowns = matrix.layout.tree.unknowns;
    std::vector<troth::future<double>> rows;
    for (std::uint32_t i = 0; i < sampled_rows; ++i) {
      const auto row = static_cast<std::uint32_t>((i + fraction(i + 1)) * unknowns / sampled_rows);
      // The operator is large, and goes to no machine that may not be used.
      rows.push_back(troth::spawn<entries_in_row>({.team = first_machines(1)}, matrix.layout, matrix.op,
                                                  matrix.boxes, tolerance, row));
    }
    return troth::spawn<choose>(unknowns, tolerance, workload, rows);
  }

  // Whether right-hand sides that the team was not chosen for would crowd one of its machines.
  static bool crowd_a_machine(std::uint32_t unknowns, std::uint32_t right_hand_sides) {
    return 4 * vectors * sizeof(T) * unknowns * right_hand_sides > static_cast<double>(troth::memory_bytes());
  }

 private:
  using T = typename Op::Scalar;

  static constexpr std::uint32_t sampled_rows = 8;
  // The peak over the matrix's own blocks, for fill-in and the sums on their way. Saving makes one more copy.
  static constexpr double peak = 2;
  static constexpr double kept = 2.5;
  static constexpr double vectors = 10;  // Loads, solutions, residuals and corrections.

  static double entries_in_row(const Layout& layout, const Op& op, const Boxes& boxes, double tolerance,
                               std::uint32_t row) {
    const Tree& tree = layout.tree;
    double entries = 0;
    std::vector<Cluster> near{Cluster{}};
    for (Cluster rows; !tree.is_leaf(rows);) {
      rows = rows.child(row < tree.range(rows.child(0)).end ? 0 : 1);
      for (const Cluster parent : std::exchange(near, {})) {
        for (const Cluster columns : {parent.child(0), parent.child(1)}) {
          if (!admissible(boxes[rows.slot()], boxes[columns.slot()], layout.eta)) {
            near.push_back(columns);
            continue;
          }
          const auto block = op.entries({tree.range(rows), tree.range(columns)});
          entries += static_cast<double>(2 * CrossApproximation<T>(block, tolerance).rank());
        }
      }
    }
    for (const Cluster columns : near) entries += tree.range(columns).size();
    return entries;
  }

  static troth::future<troth::team> choose(std::uint32_t unknowns, double tolerance, Workload workload,
                                           const std::vector<double>& rows) {
    const double factors = std::accumulate(rows.begin(), rows.end(), 0.0) / sampled_rows /
                           (precision_for(tolerance) == Precision::single ? 2 : 1);
    const double a_row = (peak + (workload.saves ? 1 : 0) + (workload.keeps_operator ? kept : 0)) * factors +
                         vectors * workload.right_hand_sides;
    return choose_team(unknowns, a_row * sizeof(T) * unknowns);
  }
};

}  // namespace hmatrix
