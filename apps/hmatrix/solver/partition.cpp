#include "hmatrix/solver/partition.hpp"

#include <map>

namespace hmatrix {
namespace {

constexpr std::size_t rows_per_batch = 65536;  // Over all of its blocks.
// Larger blocks save no work to speak of, and each would be one long task.
constexpr std::uint32_t first_far_level = 5;
// No block is updated, so fewer of higher rank cost less here than in the factors.
constexpr double product_eta = 8;

bool is_far(const Boxes& boxes, Cluster rows, Cluster columns) {
  return admissible(boxes[rows.slot()], boxes[columns.slot()], product_eta);
}

// Divides a block in four, again and again, until take(rows, columns) returns true.
template <class Take>
void divide(Cluster rows, Cluster columns, const Take& take) {
  if (take(rows, columns)) return;
  for (std::uint32_t i = 0; i < 4; ++i) divide(rows.child(i / 2), columns.child(i % 2), take);
}

}  // namespace

std::vector<Batch> partition(const Tree& tree, const Boxes& boxes) {
  std::map<std::size_t, Batch> by_slot;
  divide({}, {}, [&](Cluster rows, Cluster columns) {
    if (!tree.is_panel(rows) && (rows.level < first_far_level || !is_far(boxes, rows, columns))) return false;
    by_slot.try_emplace(rows.slot(), Batch{rows, {}, 0}).first->second.columns.push_back(columns);
    return true;
  });
  std::vector<Batch> batches;
  for (const auto& [slot, all] : by_slot) {
    const Range rows = tree.range(all.rows);
    const std::size_t count = all.columns.size();
    const std::size_t each =
        tree.is_panel(all.rows) ? count : std::max<std::size_t>(1, rows_per_batch / rows.size());
    for (std::size_t first = 0; first < count; first += each) {
      const auto columns = std::span(all.columns).subspan(first, std::min(each, count - first));
      // The batches of a tall cluster take turns among its machines.
      batches.push_back({all.rows,
                         {columns.begin(), columns.end()},
                         rows.begin + static_cast<std::uint32_t>(first * rows.size() / count)});
    }
  }
  return batches;
}

std::vector<Tile> tiles_of(const Tree& tree, const Boxes& boxes, const Batch& batch) {
  std::vector<Tile> tiles;
  for (std::uint32_t cluster = 0; cluster < batch.columns.size(); ++cluster) {
    divide(batch.rows, batch.columns[cluster], [&](Cluster rows, Cluster columns) {
      const bool far = is_far(boxes, rows, columns);
      if (!far && !tree.is_leaf(rows)) return false;
      const Block block{tree.range(rows), tree.range(columns)};
      tiles.push_back({block, far, block.rows.begin - tree.range(batch.rows).begin, cluster,
                       block.columns.begin - tree.range(batch.columns[cluster]).begin});
      return true;
    });
  }
  return tiles;
}

}  // namespace hmatrix
