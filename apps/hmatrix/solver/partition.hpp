// How a product with the original matrix is cut into blocks, and those into tasks.
#pragma once

#include "hmatrix/assembly.hpp"

namespace hmatrix {

// Some blocks in one cluster's rows: far ones if it is larger than a panel, and otherwise all the rest.
struct Batch {
  Cluster rows;
  std::vector<Cluster> columns;
  std::uint32_t home;  // Its tasks run where this row of a vector is.
};

// Batches that cover the matrix once. Those of the panels come last, one for each and in order.
std::vector<Batch> partition(const Tree& tree, const Boxes& boxes);

// An undivided block of a batch.
struct Tile {
  Block block;
  bool far;
  std::uint32_t row;      // Its first, within the batch's.
  std::uint32_t cluster;  // Among the batch's columns.
  std::uint32_t column;   // Its first, within that cluster's.
};

std::vector<Tile> tiles_of(const Tree& tree, const Boxes& boxes, const Batch& batch);

// The panels of each of `clusters` in turn.
template <class Panel>
std::vector<Panel> panels_in(const Tree& tree, std::span<const Cluster> clusters,
                             const std::vector<Panel>& whole) {
  std::vector<Panel> panels;
  for (const Cluster cluster : clusters) {
    const auto first = whole.begin() + tree.panel(cluster, 0).index;
    panels.insert(panels.end(), first, first + tree.panels(cluster));
  }
  return panels;
}

}  // namespace hmatrix
