// Counts the blocks of the factors, and lists those that are large enough to draw.
#pragma once

#include "bem/geometry.hpp"
#include "bem/output/picture.hpp"
#include "hmatrix/solver/factorization.hpp"

namespace bem {

struct Census {
  std::uint64_t bytes = 0;
  std::uint64_t blocks = 0;
  std::uint64_t from_splits = 0;  // Blocks whose parent failed its rank test.
  std::uint32_t largest_rank = 0;
  std::vector<Tile> tiles;
};

template <class T>
class CensusTaker {
 public:
  using K = hmatrix::Policy<Layer<T>>;
  using Plan = hmatrix::Plan<K>;

  static troth::future<Census> start(const hmatrix::Factorization<Layer<T>>& lu) {
    std::vector<troth::future<Census>> sides;
    for (const auto side : {hmatrix::Side::lower, hmatrix::Side::upper}) {
      sides.push_back(visit_later(lu.plan(), lu.matrix.boxes, {{}, {}, side},
                                  side == hmatrix::Side::lower ? lu.factors.lower : lu.factors.upper));
    }
    return troth::spawn<merge>(sides);
  }

 private:
  using Node = hmatrix::Node<K>;
  using BlockId = hmatrix::BlockId;
  using Boxes = hmatrix::Boxes;
  using Form = hmatrix::Form;

  struct Block {
    BlockId id;
    bool low_rank;
    bool from_split;
  };

  static troth::hints hints(const Plan& plan, const BlockId& id) { return plan.at(hmatrix::Job::other, id); }

  static troth::future<Census> visit_later(const Plan& plan, const troth::future<Boxes>& boxes,
                                           const BlockId& id, const troth::future<Node>& node) {
    return troth::spawn<visit>(hints(plan, id), plan, boxes, id, node);
  }

  static troth::future<Census> visit(const Plan& plan, const troth::future<Boxes>& boxes, BlockId id,
                                     const Node& node) {
    if (node.form != Form::subdivided)
      return troth::spawn<list>(plan, boxes, id, hmatrix::Leaves<K>{node.as_leaf()});
    if (plan.tree().is_panel(id.rows))
      return troth::spawn<list>(plan, boxes, id, hmatrix::SureLeaves<K>::of(node.leaves));
    std::vector<troth::future<Census>> parts;
    for (std::uint32_t each = 0; each < 4; ++each) {
      if (!node.children[each].node.valid()) continue;
      parts.push_back(visit_later(plan, boxes, quadrant_of(id, each), node.children[each].node));
    }
    return troth::spawn<merge>(parts);
  }

  // The leaves tile the block `top`.
  static troth::future<Census> list(const Plan& plan, const Boxes& boxes, BlockId top,
                                    const hmatrix::Leaves<K>& leaves) {
    const hmatrix::Tree& tree = plan.tree();
    const auto half_with = [&](hmatrix::Cluster cluster, hmatrix::Range range) {
      return cluster.child(range.begin < tree.range(cluster.child(1)).begin ? 0 : 1);
    };
    const auto parent = [](hmatrix::Cluster of) { return hmatrix::Cluster{of.level - 1, of.index / 2}; };
    std::vector<Block> blocks;
    hmatrix::Panels<K> panels;
    for (const auto& leaf : leaves) {
      if (leaf.form == Form::pivot && top.side == hmatrix::Side::upper) continue;
      BlockId id = top;
      while (tree.range(id.rows).size() > leaf.rows.size()) {
        id = {half_with(id.rows, leaf.rows), half_with(id.columns, leaf.columns), id.side};
      }
      const bool low_rank = leaf.form == Form::low_rank;
      blocks.push_back(
          {id, low_rank, low_rank && plan.layout.is_far(boxes.span(), parent(id.rows), parent(id.columns))});
      panels.push_back(leaf.left);
    }
    return troth::spawn<count>(tree, blocks, panels);
  }

  static Census count(const hmatrix::Tree& tree, const std::vector<Block>& blocks,
                      const std::vector<Matrix<T>>& panels) {
    Census census{.blocks = blocks.size()};
    for (std::size_t i = 0; i < blocks.size(); ++i) {
      const auto& [id, low_rank, from_split] = blocks[i];
      const std::uint32_t columns = panels[i].columns;
      const std::uint64_t entry_bytes = panels[i].holds_floats() ? sizeof(T) / 2 : sizeof(T);
      census.bytes += entry_bytes * columns *
                      (tree.range(id.rows).size() + (low_rank ? tree.range(id.columns).size() : 0));
      census.from_splits += from_split ? 1 : 0;
      if (low_rank) census.largest_rank = std::max(census.largest_rank, columns);

      // A square too small to divide on the page is drawn by the block in its corner.
      const std::uint32_t hidden = id.rows.level - std::min(id.rows.level, picture_levels);
      if ((id.rows.index | id.columns.index) % (1U << hidden) != 0) continue;
      Tile tile{id.rows.level - hidden, id.rows.index >> hidden, id.columns.index >> hidden,
                low_rank ? static_cast<std::int32_t>(columns) : Tile::dense};
      if (hidden > 0) tile.rank = Tile::subdivided;
      if (id.side == hmatrix::Side::upper) std::swap(tile.row, tile.column);
      census.tiles.push_back(tile);
    }
    return census;
  }

  static Census merge(const std::vector<Census>& parts) {
    Census census;
    for (const Census& part : parts) {
      census.bytes += part.bytes;
      census.blocks += part.blocks;
      census.from_splits += part.from_splits;
      census.largest_rank = std::max(census.largest_rank, part.largest_rank);
      census.tiles.insert(census.tiles.end(), part.tiles.begin(), part.tiles.end());
    }
    return census;
  }
};

}  // namespace bem
