// Scales for rows and columns that bring the diagonal near 1, and an entry near its mirror image in size.
//
// A line's largest entry may only tell of a huge line that crosses it. But the ratio of a(i, j) to a(j, i)
// depends on those two unknowns alone, so a tree of such pairs settles all scales. It grows in rounds, each
// of which reads the matrix twice and at least halves the parts that can be joined.
#pragma once

#include <numeric>

#include "hmatrix/solver/factorization.hpp"

namespace hmatrix::detail {

template <Operator Op>
class PairedScales {
 public:
  // A task. Gives the matrix's operator `op` with those scales.
  static troth::future<Op> start(const Hierarchy<Op>& matrix, const Op& op) {
    const auto all = matrix.layout.tree.range({});
    Forest forest{sizes_along(op, {all, all, Side::lower}, 0, Direction::diagonal),
                  std::vector<double>(all.size()), std::vector<std::uint32_t>(all.size())};
    for (double& size : forest.diagonal) size = std::isnormal(size) ? rough_log(size) : 0;
    std::iota(forest.part.begin(), forest.part.end(), 0U);
    return grow(matrix, forest);
  }

 private:
  // Sizes are logarithms here. A row is scaled by tilt - diagonal / 2, and a column by -tilt - diagonal / 2.
  struct Forest {
    std::vector<double> diagonal, tilt;
    std::vector<std::uint32_t> part;
  };

  struct Pair {
    std::uint32_t row, column;
    double strength;  // No scaling changes it.
    double tilt;      // The row's less the column's.
  };

  // To base 2, within 0.01. Unlike std::log2, it has the same bits on every machine.
  static double rough_log(double size) {
    int exponent = 0;
    const double rest = 2 * std::frexp(size, &exponent) - 1;
    return exponent - 1 + rest * (4 - rest) / 3;
  }

  static troth::future<Op> grow(const Hierarchy<Op>& matrix, const Forest& so_far) {
    const troth::future<Forest> forest = troth::ready(so_far);
    return troth::spawn<join>(
        matrix, forest, matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
          return troth::spawn<find_pairs>(
              hints, matrix.op, forest, Block{matrix.rows_of(k), matrix.layout.tree.range({}), Side::lower});
        }));
  }

  // Each row's strongest with another part.
  static std::vector<Pair> find_pairs(const Op& op, const Forest& forest, Block block) {
    std::vector<Pair> pairs;
    for (std::uint32_t row = 0; row < block.rows.size(); ++row) {
      const std::uint32_t i = block.rows.begin + row;
      const auto own = sizes_along(op, block, row, Direction::across);
      const auto mirrored = sizes_along(op, {block.rows, block.columns, Side::upper}, row, Direction::across);
      Pair best{i, i, -INFINITY, 0};
      for (std::uint32_t j = 0; j < own.size(); ++j) {
        if (forest.part[i] == forest.part[j] || !std::isnormal(own[j]) || !std::isnormal(mirrored[j]))
          continue;
        const double there = rough_log(own[j]);
        const double back = rough_log(mirrored[j]);
        const double strength = there + back - forest.diagonal[i] - forest.diagonal[j];
        if (strength > best.strength) best = {i, j, strength, (back - there) / 2};
      }
      if (best.column != i) pairs.push_back(best);
    }
    return pairs;
  }

  static troth::future<Op> join(const Hierarchy<Op>& matrix, Forest forest,
                                const std::vector<std::vector<Pair>>& panels) {
    std::vector<Pair> pairs;
    for (const std::vector<Pair>& panel : panels) pairs.insert(pairs.end(), panel.begin(), panel.end());
    if (pairs.empty()) return troth::spawn<with_scales>(matrix.op, forest);
    std::ranges::stable_sort(pairs, std::greater{}, &Pair::strength);
    std::vector<std::vector<std::uint32_t>> members(forest.part.size());
    for (std::uint32_t i = 0; i < members.size(); ++i) members[forest.part[i]].push_back(i);
    for (const Pair& pair : pairs) {
      std::uint32_t from = forest.part[pair.row];
      std::uint32_t to = forest.part[pair.column];
      if (from == to) continue;
      double shift = pair.tilt - forest.tilt[pair.row] + forest.tilt[pair.column];
      if (members[from].size() > members[to].size()) {
        std::swap(from, to);
        shift = -shift;
      }
      for (const std::uint32_t i : std::exchange(members[from], {})) {
        forest.tilt[i] += shift;
        forest.part[i] = to;
        members[to].push_back(i);
      }
      if (members[to].size() == members.size()) return troth::spawn<with_scales>(matrix.op, forest);
    }
    return grow(matrix, forest);
  }

  static Op with_scales(Op op, const Forest& forest) {
    const auto scales = [&](double sign) {
      troth::buffer<double> result(forest.tilt.size());
      std::ranges::transform(forest.tilt, forest.diagonal, result.mutable_data(),
                             [&](double tilt, double diagonal) {
                               return std::scalbln(1.0, std::lround(sign * tilt - diagonal / 2));
                             });
      return result;
    };
    op.row_scales = scales(1);
    op.column_scales = scales(-1);
    return op;
  }
};

}  // namespace hmatrix::detail
