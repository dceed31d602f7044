// How much memory and work a solve will take, from the blocks that some rows meet. It only chooses machines.
#pragma once

#include "hmatrix/numerics/excerpt.hpp"
#include "hmatrix/solver/multiply.hpp"
#include "hmatrix/solver/team.hpp"

namespace hmatrix {

// What is held beside the factors.
struct Workload {
  std::uint32_t right_hand_sides = 1;
  bool saves = false;
  bool keeps_operator = false;
  std::uint32_t turn = 0;  // Among the systems that share the team.
};

template <Operator Op>
class Footprint {
 public:
  static troth::future<Crew> crew_for(const Hierarchy<Op>& matrix, double tolerance, Workload workload) {
    if (troth::machines() == 1) return troth::ready(Crew{});
    const std::uint32_t unknowns = matrix.layout.tree.unknowns;
    std::vector<troth::future<Row>> rows;
    for (std::uint32_t i = 0; i < sampled_rows; ++i) {
      const auto row = static_cast<std::uint32_t>((i + fraction(i + 1)) * unknowns / sampled_rows);
      // The operator is large, and goes to no machine that may not be used.
      rows.push_back(troth::spawn<measure_row>({.team = first_machines(1, workload.turn)}, matrix.layout,
                                               matrix.op, matrix.boxes, tolerance, row));
    }
    return troth::spawn<choose>(unknowns, tolerance, workload, !matrix.smooth, rows);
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

  // Sums and products go as the square of a row's entries. This is for real ones.
  static constexpr double seconds_a_squared_entry = 1.6e-11;

  struct Row {
    double entries = 0;     // That are kept.
    double evaluating = 0;  // Seconds, for one entry.
  };

  // It has a time in it, and TROTH_CHECK does not compare tasks that return futures.
  static troth::future<Row> measure_row(const Layout& layout, const Op& op, const Boxes& boxes,
                                        double tolerance, std::uint32_t row) {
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
          entries += static_cast<double>(2 * CrossApproximation<T>(Excerpt<T>(block), tolerance).rank());
        }
      }
    }
    for (const Cluster columns : near) entries += tree.range(columns).size();
    const Range panel = tree.range(tree.panel({}, 0));
    const Scratch<T> line(panel.size(), 1);
    const auto block = op.entries({panel, {row, row + 1}});
    block.evaluate_all(line);  // The first time brings it into the cache.
    const double start = thread_seconds();
    block.evaluate_all(line);
    return troth::ready(Row{entries, (thread_seconds() - start) / panel.size()});
  }

  static troth::future<Crew> choose(std::uint32_t unknowns, double tolerance, Workload workload,
                                    bool assembly_reads_all, const std::vector<Row>& rows) {
    double entries = 0;
    for (const Row& row : rows) entries += row.entries / sampled_rows;
    const double evaluating = std::ranges::min(rows, {}, &Row::evaluating).evaluating;
    const bool single = precision_for(tolerance) == Precision::single;
    const double a_row = (peak + (workload.saves ? 1 : 0) + (workload.keeps_operator ? kept : 0)) * entries /
                             (single ? 2 : 1) +
                         vectors * workload.right_hand_sides;
    const double arithmetic = (is_complex<T> ? 3 : 1) * seconds_a_squared_entry * entries * entries;
    // Cross approximation reads about twice what it keeps, and a check every entry.
    const double assembly = evaluating * (2 * entries + (assembly_reads_all ? unknowns : 0));
    const double check = evaluating * unknowns + arithmetic * (workload.keeps_operator ? 1 : 0.2);
    return choose_crew({.unknowns = unknowns,
                        .bytes = a_row * sizeof(T) * unknowns,
                        .factoring = (assembly + arithmetic) * unknowns,
                        .residuals = check * unknowns,
                        .turn = workload.turn});
  }
};

}  // namespace hmatrix
