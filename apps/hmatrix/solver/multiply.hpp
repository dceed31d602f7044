// Products with the original matrix, which is never stored: each block is approximated, applied and dropped.
// So a product may be far more accurate than the factors, and takes no memory to speak of.
#pragma once

#include "hmatrix/assembly.hpp"
#include "hmatrix/solver/arithmetic.hpp"
#include "hmatrix/solver/partition.hpp"

namespace hmatrix {

// Below this the entries' own rounding has full rank.
inline constexpr double least_block_tolerance = 1e-13;

// A matrix, how it is cut into blocks, and where its tasks run.
template <Operator Op>
struct Hierarchy {
  Layout layout;
  Hints hints;
  troth::future<Op> op;
  troth::future<Boxes> boxes;
  // Equal to `op`, and one for each machine, where making it there is quicker than sending it. Or none.
  std::vector<troth::future<Op>> copies{};
  bool smooth = is_smooth<Op>;

  [[nodiscard]] std::uint32_t panels() const { return layout.tree.panels({}); }
  [[nodiscard]] Range rows_of(std::uint32_t panel) const {
    return layout.tree.range(layout.tree.panel({}, panel));
  }
  // Each of the team's machines has one run of the rows of a vector.
  [[nodiscard]] std::uint32_t machine_of(std::uint32_t row) const {
    return static_cast<std::uint32_t>(std::uint64_t{row} * hints.first_machines / layout.tree.unknowns);
  }
  [[nodiscard]] troth::hints at(std::uint32_t row) const {
    const std::int64_t priority = hints.first_priority + row;
    if (copies.empty()) return {.priority = priority, .place = troth::on_machine(machine_of(row))};
    // A thief would fetch a second copy.
    return {.priority = priority,
            .place = troth::on_machine(0),
            .team = troth::part(machine_of(row), hints.first_machines)};
  }
  // The batches of a tall cluster start first, being the longest.
  [[nodiscard]] troth::hints at(const Batch& batch) const {
    troth::hints wishes = at(batch.home);
    if (!layout.tree.is_panel(batch.rows))
      wishes.priority = hints.first_priority - layout.tree.range(batch.rows).size();
    return wishes;
  }
  [[nodiscard]] const troth::future<Op>& op_at(std::uint32_t row) const {
    return copies.empty() ? op : copies[machine_of(row)];
  }
  [[nodiscard]] const troth::future<Op>& op_of(std::uint32_t panel) const {
    return op_at(rows_of(panel).begin);
  }

  // The futures that make(panel, hints) returns.
  template <class Make>
  [[nodiscard]] auto for_each_panel(const Make& make) const {
    std::vector<decltype(make(0U, troth::hints{}))> results;
    results.reserve(panels());
    for (std::uint32_t panel = 0; panel < panels(); ++panel)
      results.push_back(make(panel, at(rows_of(panel).begin)));
    return results;
  }
};

template <Operator Op>
class OperatorProduct {
 public:
  using T = typename Op::Scalar;

  // Returns b - A x, or A x if `b` is empty. `boxes` are the matrix's.
  static Vectors<T> start(const Hierarchy<Op>& matrix, const Boxes& boxes, double tolerance,
                          const Vectors<T>& x, const Vectors<T>& b = {}) {
    const Tree& tree = matrix.layout.tree;
    std::vector<std::vector<troth::future<Sources>>> far(matrix.panels());
    Vectors<T> near;
    for (const Batch& batch : partition(tree, boxes)) {
      const troth::hints hints = matrix.at(batch);
      const Vectors<T> operands = panels_in(tree, batch.columns, x);
      if (tree.is_panel(batch.rows)) {
        near.push_back(troth::spawn<apply_near>(hints, tree, matrix.op_at(batch.home), matrix.boxes,
                                                tolerance, batch, operands));
        continue;
      }
      const auto sources = troth::spawn<condense>(hints, tree, matrix.op_at(batch.home), tolerance,
                                                  tree.range(batch.rows), batch.columns, operands);
      for (std::uint32_t i = 0; i < tree.panels(batch.rows); ++i)
        far[tree.panel(batch.rows, i).index].push_back(sources);
    }
    return matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return troth::spawn<apply_far>(hints, matrix.op_of(panel), matrix.rows_of(panel), near[panel],
                                     far[panel], b.empty() ? Vectors<T>{} : Vectors<T>{b[panel]});
    });
  }

 private:
  // A few columns of the matrix, and the multiples of them that stand for some large blocks times x.
  struct Sources {
    std::vector<std::uint32_t> columns;
    std::vector<T> strengths;  // By column and then right-hand side.
  };

  static Matrix<T> apply_near(const Tree& tree, const Op& op, const Boxes& boxes, double tolerance,
                              const Batch& batch, const std::vector<Matrix<T>>& operands) {
    auto result = Matrix<T>::zeros(tree.range(batch.rows).size(), operands.front().columns);
    for (const Tile& tile : tiles_of(tree, boxes, batch)) {
      const auto entries = op.entries(tile.block);
      const View<const T> x = operands[tile.cluster].view().row_range(tile.column, entries.columns());
      const View<T> y = result.edit().row_range(tile.row, entries.rows());
      if (tile.far && entries.is_quicker_in_full()) {
        entries.for_each_tile([&](Index i, Index j, View<T> part) {
          multiply(y.row_range(i, part.rows), part, x.row_range(j, part.columns), Store::add);
        });
      } else if (tile.far) {
        CrossApproximation<T>(entries, tolerance).add_product(y, x);
      } else {
        const Scratch<T> leaf(y.rows, x.rows);
        entries.evaluate_all(leaf);
        multiply(y, leaf, x, Store::add);
      }
    }
    return result;
  }

  // `operands` are the panels of each of `columns` in turn.
  static Sources condense(const Tree& tree, const Op& op, double tolerance, Range rows,
                          const std::vector<Cluster>& columns, const std::vector<Matrix<T>>& operands) {
    Sources sources;
    auto operand = operands.begin();
    for (const Cluster cluster : columns) {
      const auto entries = op.entries({rows, tree.range(cluster)});
      if (entries.is_quicker_in_full()) {
        for (Range rest = tree.range(cluster); rest.size() != 0; ++operand) {
          for (Index i = 0; i < operand->rows; ++i) {
            sources.columns.push_back(rest.begin++);
            for (Index j = 0; j < operand->columns; ++j) sources.strengths.push_back((*operand)(i, j));
          }
        }
        continue;
      }
      const CrossApproximation<T> cross(entries, tolerance);
      const Scratch<T> projection(operands.front().columns, cross.rank());
      const Scratch<T> share(projection.rows, projection.columns);
      fill(projection, 0);
      for (Index done = 0; done < entries.columns(); done += operand++->rows) {
        transpose_multiply(share, operand->view(), cross.right().row_range(done, operand->rows));
        copy<T>(projection, share, Store::add);
      }
      const Scratch<T> left_mix(cross.rank(), cross.rank());
      const Scratch<T> right_mix(cross.rank(), cross.rank());
      cross.find_mixes(left_mix, right_mix);
      multiply_by_transpose(share, projection, left_mix);
      for (Index t = 0; t < cross.rank(); ++t) {
        sources.columns.push_back(tree.range(cluster).begin +
                                  static_cast<std::uint32_t>(cross.pivot_columns()[t]));
        sources.strengths.insert(sources.strengths.end(), &share(0, t), &share(0, t) + share.rows);
      }
    }
    return sources;
  }

  static Matrix<T> apply_far(const Op& op, Range rows, const Matrix<T>& near, const std::vector<Sources>& far,
                             const std::vector<Matrix<T>>& b) {
    auto result = Matrix<T>::copy_of(b.empty() ? near.view() : b[0].view());
    if (!b.empty()) copy(result.edit(), near.view(), Store::subtract);
    const Scratch<T> lines(rows.size(), 4);
    for (const Sources& sources : far) {
      const View<const T> strengths{sources.strengths.data(), near.columns, std::ssize(sources.columns)};
      for (Index first = 0; first < strengths.columns; first += lines.columns) {
        const Index count = std::min(lines.columns, strengths.columns - first);
        for (Index t = 0; t < count; ++t) {
          const std::uint32_t column = sources.columns[first + t];
          op.entries({rows, {column, column + 1}}).evaluate(0, 0, Direction::down, lines.column(t));
        }
        multiply_by_transpose(result.edit(), lines.column_range(0, count),
                              strengths.column_range(first, count), b.empty() ? Store::add : Store::subtract);
      }
    }
    return result;
  }
};

}  // namespace hmatrix
