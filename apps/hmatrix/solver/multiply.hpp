// Products with the original matrix, which is never stored: each block is approximated, applied and dropped.
// So a product may be far more accurate than the factors, and takes no memory to speak of.
#pragma once

#include <map>

#include "hmatrix/assembly.hpp"
#include "hmatrix/solver/arithmetic.hpp"

namespace hmatrix {

// A matrix, how it is cut into blocks, and where its tasks run.
template <Operator Op>
struct Hierarchy {
  Layout layout;
  Hints hints;
  troth::future<Op> op;
  troth::future<Boxes> boxes;
  // Equal to `op`, and one for each machine, where making it there is quicker than sending it. Or none.
  std::vector<troth::future<Op>> copies{};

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
    Blocks blocks;
    divide(tree, boxes, {}, {}, blocks);
    const auto operands_of = [&](std::span<const Cluster> columns) {
      Vectors<T> operands;
      for (const Cluster cluster : columns) {
        for (std::uint32_t i = 0; i < tree.panels(cluster); ++i)
          operands.push_back(x[tree.panel(cluster, i).index]);
      }
      return operands;
    };
    std::vector<std::vector<troth::future<Sources>>> far(matrix.panels());
    for (const auto& [slot, row] : blocks) {
      const Range rows = tree.range(row.rows);
      const std::size_t batch = std::max<std::size_t>(1, rows_per_task / rows.size());
      for (std::size_t first = 0; first < row.columns.size() && !tree.is_panel(row.rows); first += batch) {
        const auto columns =
            std::span(row.columns).subspan(first, std::min(batch, row.columns.size() - first));
        // The batches of a tall cluster take turns among its machines, and start first, being the longest.
        const std::uint32_t home =
            rows.begin + static_cast<std::uint32_t>(first * rows.size() / row.columns.size());
        troth::hints hints = matrix.at(home);
        hints.priority = matrix.hints.first_priority - rows.size();
        const auto sources =
            troth::spawn<condense>(hints, tree, matrix.op_at(home), tolerance, rows,
                                   std::vector(columns.begin(), columns.end()), operands_of(columns));
        for (std::uint32_t i = 0; i < tree.panels(row.rows); ++i)
          far[tree.panel(row.rows, i).index].push_back(sources);
      }
    }
    return matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      const Cluster rows = tree.panel({}, panel);
      const std::vector<Cluster>& columns = blocks.at(rows.slot()).columns;
      const auto near = troth::spawn<apply_near>(hints, tree, matrix.op_of(panel), matrix.boxes, tolerance,
                                                 rows, columns, operands_of(columns));
      return troth::spawn<apply_far>(hints, matrix.op_of(panel), tree.range(rows), near, far[panel],
                                     b.empty() ? Vectors<T>{} : Vectors<T>{b[panel]});
    });
  }

 private:
  static constexpr std::size_t rows_per_task = 65536;  // Over all of its blocks.
  // Larger blocks save no work to speak of, and each would be one long task.
  static constexpr std::uint32_t first_far_level = 5;
  // No block is updated, so fewer of higher rank cost less here than in the factors.
  static constexpr double eta = 8;

  // The blocks in a cluster's rows: far ones if it is larger than a panel, and otherwise all the rest.
  struct Row {
    Cluster rows;
    std::vector<Cluster> columns;
  };
  using Blocks = std::map<std::size_t, Row>;

  // A few columns of the matrix, and the multiples of them that stand for some large blocks times x.
  struct Sources {
    std::vector<std::uint32_t> columns;
    std::vector<T> strengths;  // By column and then right-hand side.
  };

  static bool is_far(const Boxes& boxes, Cluster rows, Cluster columns) {
    return admissible(boxes[rows.slot()], boxes[columns.slot()], eta);
  }

  static void divide(const Tree& tree, const Boxes& boxes, Cluster rows, Cluster columns, Blocks& blocks) {
    if (tree.is_panel(rows) || (rows.level >= first_far_level && is_far(boxes, rows, columns)))
      return blocks.try_emplace(rows.slot(), Row{rows, {}}).first->second.columns.push_back(columns);
    for (std::uint32_t i = 0; i < 4; ++i)
      divide(tree, boxes, rows.child(i / 2), columns.child(i % 2), blocks);
  }

  // y += A(rows, columns) x
  static void apply_block(const Tree& tree, const Op& op, const Boxes& boxes, double tolerance, Cluster rows,
                          Cluster columns, View<const T> x, View<T> y) {
    const bool far = is_far(boxes, rows, columns);
    if (!far && !tree.is_leaf(rows)) {
      const auto half = [&](auto whole, Cluster cluster, std::uint32_t which) {
        const Range part = tree.range(cluster.child(which));
        return whole.row_range(part.begin - tree.range(cluster).begin, part.size());
      };
      for (std::uint32_t i = 0; i < 4; ++i) {
        apply_block(tree, op, boxes, tolerance, rows.child(i / 2), columns.child(i % 2),
                    half(x, columns, i % 2), half(y, rows, i / 2));
      }
      return;
    }
    const auto entries = op.entries({tree.range(rows), tree.range(columns)});
    if (far) {
      const CrossApproximation<T> cross(entries, tolerance);
      const Scratch<T> projection(cross.rank(), x.columns);
      transpose_multiply(projection, cross.right(), x);
      multiply(y, cross.left(), projection, Store::add);
    } else {
      const Scratch<T> leaf(y.rows, x.rows);
      entries.evaluate_all(leaf);
      multiply(y, leaf, x, Store::add);
    }
  }

  static Matrix<T> apply_near(const Tree& tree, const Op& op, const Boxes& boxes, double tolerance,
                              Cluster rows, const std::vector<Cluster>& columns,
                              const std::vector<Matrix<T>>& operands) {
    auto result = Matrix<T>::zeros(tree.range(rows).size(), operands.front().columns);
    for (std::size_t i = 0; i < columns.size(); ++i)
      apply_block(tree, op, boxes, tolerance, rows, columns[i], operands[i].view(), result.edit());
    return result;
  }

  // `operands` are the panels of each of `columns` in turn.
  static Sources condense(const Tree& tree, const Op& op, double tolerance, Range rows,
                          const std::vector<Cluster>& columns, const std::vector<Matrix<T>>& operands) {
    Sources sources;
    auto operand = operands.begin();
    for (const Cluster cluster : columns) {
      const auto entries = op.entries({rows, tree.range(cluster)});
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
