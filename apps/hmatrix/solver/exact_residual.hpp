// Residuals from the matrix's own entries, which share no approximation with the factors.
#pragma once

#include "hmatrix/seafloor.hpp"
#include "hmatrix/solver/multiply.hpp"
#include "hmatrix/solver/norms.hpp"

namespace hmatrix {

template <Operator Op>
class ExactResidual {
 public:
  using T = typename Op::Scalar;

  // b - A x, from every entry. All but the last `plain_columns` are summed with twice the digits. Otherwise
  // the sums' rounding, times the matrix's condition, is an error that refinement can neither remove nor
  // measure.
  static Vectors<T> in_full(const Hierarchy<Op>& matrix, const Vectors<T>& x, const Vectors<T>& b,
                            Index plain_columns) {
    return matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      auto rest = troth::spawn<start_sum>(hints, b[panel]);
      for (const Cluster columns : clusters_within(matrix.layout.tree, columns_per_task)) {
        rest = troth::spawn<subtract_product>(hints, matrix.op_of(panel), matrix.rows_of(panel),
                                              matrix.layout.tree.range(columns).begin,
                                              panels_of(matrix, columns, x), plain_columns, rest);
      }
      return troth::spawn<end_sum>(hints, rest);
    });
  }

  // A x, likewise.
  static Vectors<T> product(const Hierarchy<Op>& matrix, const Vectors<T>& x,
                            Index plain_columns = std::numeric_limits<Index>::max()) {
    const auto times = [&](double factor) {
      return matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
        return troth::spawn<scaled<T>>(hints, x[panel], factor);
      });
    };
    return in_full(matrix, times(-1), times(0), plain_columns);
  }

  // |b - A x| / |b| for the worst column, from one row of each short stretch of the tree's order.
  static troth::future<double> of_sample(const Hierarchy<Op>& matrix, const Vectors<T>& x,
                                         const Vectors<T>& b) {
    const Tree& tree = matrix.layout.tree;
    std::vector<troth::future<Matrix<double>>> norms;
    for (const Cluster slice : clusters_within(tree, rows_per_slice)) {
      const Range rows = tree.range(slice);
      Vectors<T> shares;
      // The shares together are no larger than x.
      for (const Cluster columns : clusters_within(tree, tree.unknowns / rows_per_sample + 1)) {
        const std::uint32_t first = tree.range(columns).begin;
        shares.push_back(troth::spawn<multiply_sample>(matrix.at(first), matrix.op_at(first), rows, first,
                                                       panels_of(matrix, columns, x)));
      }
      norms.push_back(
          troth::spawn<compare_sample>(matrix.at(rows.begin), rows, shares, panels_of(matrix, slice, b)));
    }
    return troth::spawn<worst_ratio>(norms);
  }

 private:
  static constexpr std::uint32_t columns_per_task = 65536;
  static constexpr std::uint32_t rows_per_slice = 262144;
  static constexpr std::uint32_t rows_per_sample = 64;
  static constexpr std::uint32_t fewest_samples = 256;

  // The largest clusters of at most `size` rows, or else the panels.
  static std::vector<Cluster> clusters_within(const Tree& tree, std::uint32_t size) {
    const std::uint32_t level = std::min(make_tree(tree.unknowns, size, size).leaf_level, tree.panel_level);
    std::vector<Cluster> clusters;
    for (std::uint32_t index = 0; index < 1U << level; ++index) clusters.push_back({level, index});
    return clusters;
  }

  static Vectors<T> panels_of(const Hierarchy<Op>& matrix, Cluster cluster, const Vectors<T>& whole) {
    return panels_in(matrix.layout.tree, {&cluster, 1}, whole);
  }

  struct Sum {
    Matrix<T> high, low;
  };

  static Sum start_sum(const Matrix<T>& b) { return {b, Matrix<T>::zeros(b.rows, b.columns)}; }
  static Matrix<T> end_sum(const Sum& sum) { return Arithmetic<T>::add(std::array{sum.high, sum.low}); }

  static Sum subtract_product(const Op& op, Range rows, std::uint32_t first, const std::vector<Matrix<T>>& x,
                              Index plain_columns, const Sum& before) {
    Sum rest{Matrix<T>::copy_of(before.high.view()), Matrix<T>::copy_of(before.low.view())};
    const Index plain = std::min<Index>(plain_columns, rest.high.columns);
    const Index close = rest.high.columns - plain;
    for (const Matrix<T>& panel : x) {
      op.entries({rows, {first, first + panel.rows}}).for_each_tile([&](Index i, Index j, View<T> tile) {
        const View<T> high = rest.high.edit().row_range(i, tile.rows);
        const View<const T> factors = panel.view().row_range(j, tile.columns);
        subtract_product_closely<T>(high, rest.low.edit().row_range(i, tile.rows), tile,
                                    factors.column_range(0, close));
        multiply(high.column_range(close, plain), tile, factors.column_range(close, plain), Store::subtract);
      });
      first += panel.rows;
    }
    return rest;
  }

  static std::vector<std::uint32_t> sample_of(Range rows) {
    std::vector<std::uint32_t> sample(
        std::max(std::min(rows.size(), fewest_samples), rows.size() / rows_per_sample));
    for (std::size_t i = 0; i < sample.size(); ++i) {
      const std::size_t first = i * rows.size() / sample.size();
      const std::size_t end = (i + 1) * rows.size() / sample.size();
      sample[i] = static_cast<std::uint32_t>(rows.begin + first + scramble(i + 1) % (end - first));
    }
    return sample;
  }

  // Some panels' share of A x. Column i is sampled row i.
  static Matrix<T> multiply_sample(const Op& op, Range rows, std::uint32_t first,
                                   const std::vector<Matrix<T>>& x) {
    const std::vector<std::uint32_t> sample = sample_of(rows);
    auto result = Matrix<T>::zeros(x.front().columns, std::ssize(sample));
    const Scratch<T> share(result.rows, result.columns);
    for (const Matrix<T>& panel : x) {
      const Scratch<T> entries(panel.rows, 1);
      for (Index i = 0; i < share.columns; ++i) {
        op.entries({{sample[i], sample[i] + 1}, {first, first + panel.rows}})
            .evaluate(0, 0, Direction::across, entries);
        transpose_multiply(share.column(i), panel.view(), entries);
      }
      copy<T>(result.edit(), share, Store::add);
      first += panel.rows;
    }
    return result;
  }

  static Matrix<double> compare_sample(Range rows, const std::vector<Matrix<T>>& shares,
                                       const std::vector<Matrix<T>>& b) {
    const std::vector<std::uint32_t> sample = sample_of(rows);
    const Matrix<T> products = Arithmetic<T>::add(shares);
    const double weight = std::sqrt(static_cast<double>(rows.size()) / static_cast<double>(sample.size()));
    std::vector<Matrix<double>> norms;
    std::uint32_t first = rows.begin;
    for (const Matrix<T>& panel : b) {
      auto rest = Matrix<T>::zeros(panel.rows, panel.columns);
      const View<T> out = rest.edit();
      for (auto row = std::ranges::lower_bound(sample, first);
           row != sample.end() && *row < first + panel.rows; ++row) {
        for (Index j = 0; j < out.columns; ++j)
          out(*row - first, j) = weight * (panel(*row - first, j) - products(j, row - sample.begin()));
      }
      norms.push_back(weighted_norms(rest, unweighted, panel, unweighted));
      first += panel.rows;
    }
    return join_norms(norms);
  }
};

}  // namespace hmatrix
