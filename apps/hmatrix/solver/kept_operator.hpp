// The original matrix, compressed far more finely than its factors and kept, so that a product with it
// evaluates nothing. Call these from a task; they return at once.
#pragma once

#include "hmatrix/solver/band.hpp"
#include "hmatrix/solver/factorization.hpp"

namespace hmatrix {

template <Operator Op>
struct KeptOperator {
  using T = typename Op::Scalar;

  std::vector<Batch> batches;
  std::vector<troth::future<Band<T>>> bands;  // One for each batch.

  // Also gives whether each band could be compressed. If one could not, all of this is useless.
  static std::pair<KeptOperator, std::vector<troth::future<bool>>> start(const Hierarchy<Op>& matrix,
                                                                         const Boxes& boxes,
                                                                         Fineness fineness) {
    const Tree& tree = matrix.layout.tree;
    KeptOperator kept{partition(tree, boxes), {}};
    std::vector<troth::future<bool>> compressed;
    for (const Batch& batch : kept.batches) {
      auto [band, fits] = troth::spawn_split<compress>(matrix.at(batch), tree, matrix.op_at(batch.home),
                                                       matrix.boxes, fineness, batch);
      kept.bands.push_back(std::move(band));
      compressed.push_back(std::move(fits));
    }
    return {kept, compressed};
  }

  [[nodiscard]] Vectors<T> times(const Hierarchy<Op>& matrix, Sense sense, const Vectors<T>& x) const {
    const bool transposed = sense == Sense::transposed;
    Vectors<T> parts;
    for (std::size_t i = 0; i < batches.size(); ++i) {
      parts.push_back(troth::spawn<Band<T>::times>(
          matrix.at(batches[i]), bands[i], transposed,
          panels_in(matrix.layout.tree, clusters_of(batches[i], transposed), x)));
    }
    return gather(matrix, sense, parts);
  }

 private:
  static std::span<const Cluster> clusters_of(const Batch& batch, bool rows) {
    return rows ? std::span(&batch.rows, 1) : std::span(batch.columns);
  }

  [[nodiscard]] Vectors<T> gather(const Hierarchy<Op>& matrix, Sense sense, const Vectors<T>& parts) const {
    const Tree& tree = matrix.layout.tree;
    std::vector<std::vector<std::uint32_t>> firsts(matrix.panels());
    std::vector<Vectors<T>> shares(matrix.panels());
    for (std::size_t i = 0; i < batches.size(); ++i) {
      std::uint32_t first = 0;
      for (const Cluster cluster : clusters_of(batches[i], sense == Sense::plain)) {
        for (std::uint32_t position = 0; position < tree.panels(cluster); ++position) {
          const std::uint32_t panel = tree.panel(cluster, position).index;
          firsts[panel].push_back(first);
          shares[panel].push_back(parts[i]);
          first += matrix.rows_of(panel).size();
        }
      }
    }
    return matrix.for_each_panel([&](std::uint32_t panel, troth::hints hints) {
      // It frees what it reads, so it goes before the tasks that make more.
      hints.priority = matrix.hints.first_priority - tree.unknowns;
      return troth::spawn<Band<T>::gather>(hints, matrix.rows_of(panel).size(), firsts[panel], shares[panel]);
    });
  }

  static std::pair<Band<T>, bool> compress(const Tree& tree, const Op& op, const Boxes& boxes,
                                           Fineness fineness, const Batch& batch) {
    std::vector<std::uint32_t> starts{0};
    for (const Cluster cluster : batch.columns) starts.push_back(starts.back() + tree.range(cluster).size());
    Band<T> band{tree.range(batch.rows).size(), starts.back()};
    for (const Tile& tile : tiles_of(tree, boxes, batch)) {
      // The largest entries are on the diagonal, where floats would be most of the error.
      const bool diagonal = tile.block.rows.begin == tile.block.columns.begin;
      if (!band.add(tile.row, starts[tile.cluster] + tile.column, op.entries(tile.block), tile.far,
                    diagonal ? Fineness{} : fineness))
        return {};
    }
    return {std::move(band), true};
  }
};

}  // namespace hmatrix
