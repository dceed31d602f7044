#include "hmatrix/solver/clustering.hpp"

#include <cmath>
#include <memory>
#include <string>

namespace hmatrix {
namespace {

constexpr std::uint32_t points_per_task = 8192;

// A cluster that one task ordered.
struct Subtree {
  troth::buffer<std::uint32_t> order;
  std::vector<Box> leaf_boxes;
};

Subtree order_subtree(const Tree& tree, Cluster cluster, std::span<NumberedPoint> points) {
  // Only this cluster's slots are ever touched.
  const auto boxes = std::make_unique_for_overwrite<Box[]>(tree.clusters());
  order_cluster(tree, cluster, points, {boxes.get(), tree.clusters()});
  const std::uint32_t leaves = 1U << (tree.leaf_level - cluster.level);
  const Box* const first_leaf = &boxes[Cluster{tree.leaf_level, cluster.index * leaves}.slot()];
  Subtree subtree{troth::buffer<std::uint32_t>(points.size()), {first_leaf, first_leaf + leaves}};
  std::ranges::transform(points, subtree.order.mutable_data(), &NumberedPoint::number);
  return subtree;
}

std::vector<Subtree> concatenate(std::vector<Subtree> low, const std::vector<Subtree>& high) {
  low.insert(low.end(), high.begin(), high.end());
  return low;
}

void require_finite(std::span<const NumberedPoint> points) {
  for (const auto& [point, number] : points) {
    if (!std::isfinite(point[0] + point[1] + point[2]))
      throw troth::error("point " + std::to_string(number) + " is not finite");
  }
}

// The cluster's points are those of `sources`, laid end to end, from `first` on.
troth::future<std::vector<Subtree>> order_points(const Tree& tree, Cluster cluster,
                                                 const std::vector<NumberedPoints>& sources,
                                                 std::uint32_t first) {
  NumberedPoints own(tree.range(cluster).size());
  const std::span points(own.mutable_data(), own.size());
  std::size_t done = 0;
  for (const NumberedPoints& source : sources) {
    const std::size_t count = std::min(source.size() - first, points.size() - done);
    std::copy_n(source.data() + first, count, points.data() + done);
    done += count;
  }
  if (cluster.level == 0) require_finite(points);
  if (points.size() <= points_per_task || tree.is_leaf(cluster))
    return troth::ready(std::vector{order_subtree(tree, cluster, points)});
  const std::uint32_t half = tree.range(cluster.child(0)).size();
  bisect(points, half);
  std::vector<NumberedPoints> halves;
  halves.push_back(std::move(own));
  return troth::spawn<concatenate>(troth::spawn<order_points>(tree, cluster.child(0), halves, 0U),
                                   troth::spawn<order_points>(tree, cluster.child(1), halves, half));
}

Clusters join_subtrees(const Tree& tree, const std::vector<Subtree>& subtrees) {
  Clusters result{troth::buffer<std::uint32_t>(tree.unknowns), Boxes(tree.clusters())};
  std::uint32_t* order = result.order.mutable_data();
  Box* const boxes = result.boxes.mutable_data();
  const std::size_t first_leaf = Cluster{tree.leaf_level, 0}.slot();
  Box* next = boxes + first_leaf;
  for (const Subtree& subtree : subtrees) {
    order = std::ranges::copy(subtree.order, order).out;
    next = std::ranges::copy(subtree.leaf_boxes, next).out;
  }
  for (std::size_t slot = first_leaf; slot-- > 0;) {
    for (std::size_t axis = 0; axis < 3; ++axis) {
      boxes[slot].low[axis] = std::min(boxes[2 * slot + 1].low[axis], boxes[2 * slot + 2].low[axis]);
      boxes[slot].high[axis] = std::max(boxes[2 * slot + 1].high[axis], boxes[2 * slot + 2].high[axis]);
    }
  }
  return result;
}

Boxes take_boxes(const Clusters& clusters) { return clusters.boxes; }

}  // namespace

troth::future<Clusters> cluster(const Tree& tree, const std::vector<troth::future<NumberedPoints>>& pieces) {
  return troth::spawn<join_subtrees>(tree, troth::spawn<order_points>(tree, Cluster{}, pieces, 0U));
}

troth::future<Boxes> boxes_of(const troth::future<Clusters>& clusters) {
  return troth::spawn<take_boxes>(clusters);
}

}  // namespace hmatrix
