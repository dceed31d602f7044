#include "bem/geometry.hpp"

#include <memory>

#include "bem/seafloor.hpp"

namespace bem {
namespace {

using hmatrix::Box;
using hmatrix::Cluster;
using hmatrix::NumberedPoint;
using hmatrix::Tree;
using Points = troth::buffer<NumberedPoint>;
using Triangles = troth::buffer<Corners>;

constexpr std::uint32_t points_per_task = 8192;

// A cluster that one task ordered.
struct Patch {
  troth::buffer<std::uint32_t> order;
  troth::buffer<Cell> cells;
  std::vector<Box> leaf_boxes;
};

bool is_patch(const Tree& tree, Cluster cluster) { return tree.unknowns >> cluster.level <= points_per_task; }

Patch make_patch(const Tree& tree, Cluster cluster, std::span<NumberedPoint> points,
                 const Triangles& triangles) {
  // Only this cluster's slots are ever touched.
  const auto boxes = std::make_unique_for_overwrite<Box[]>(tree.clusters());
  hmatrix::order_cluster(tree, cluster, points, {boxes.get(), tree.clusters()});
  const std::uint32_t leaves = 1U << (tree.leaf_level - cluster.level);
  const Box* const first_leaf = &boxes[Cluster{tree.leaf_level, cluster.index * leaves}.slot()];
  Patch patch{troth::buffer<std::uint32_t>(points.size()),
              troth::buffer<Cell>(points.size()),
              {first_leaf, first_leaf + leaves}};
  const Seafloor seafloor(tree.unknowns);
  std::ranges::transform(points, patch.order.mutable_data(), &NumberedPoint::number);
  std::ranges::transform(points, patch.cells.mutable_data(), [&](const NumberedPoint& each) {
    return triangles.empty() ? seafloor.cell_at(each.point) : triangle_cell(triangles[each.number]);
  });
  return patch;
}

std::vector<Patch> concatenate(std::vector<Patch> low, const std::vector<Patch>& high) {
  low.insert(low.end(), high.begin(), high.end());
  return low;
}

// The cluster's points are those of `sources`, laid end to end, from `first` on.
troth::future<std::vector<Patch>> order_points(const Tree& tree, Cluster cluster,
                                               const std::vector<Points>& sources, std::uint32_t first,
                                               const Triangles& triangles) {
  Points own(tree.range(cluster).size());
  const std::span points(own.mutable_data(), own.size());
  std::size_t done = 0;
  for (const Points& source : sources) {
    const std::size_t count = std::min(source.size() - first, points.size() - done);
    std::copy_n(source.data() + first, count, &points[done]);
    done += count;
  }
  if (is_patch(tree, cluster)) return troth::ready(std::vector{make_patch(tree, cluster, points, triangles)});
  const std::uint32_t half = tree.range(cluster.child(0)).size();
  hmatrix::bisect(points, half);
  const auto low = troth::spawn<order_points>(tree, cluster.child(0), std::vector{own}, 0U, triangles);
  const auto high = troth::spawn<order_points>(tree, cluster.child(1), std::vector{own}, half, triangles);
  return troth::spawn<concatenate>(low, high);
}

hmatrix::Boxes enclose_leaves(const Tree& tree, const std::vector<Patch>& patches) {
  hmatrix::Boxes result(tree.clusters());
  Box* const boxes = result.mutable_data();
  const std::size_t first_leaf = Cluster{tree.leaf_level, 0}.slot();
  Box* next = boxes + first_leaf;
  for (const Patch& patch : patches) next = std::ranges::copy(patch.leaf_boxes, next).out;
  for (std::size_t slot = first_leaf; slot-- > 0;) {
    for (std::size_t axis = 0; axis < 3; ++axis) {
      boxes[slot].low[axis] = std::min(boxes[2 * slot + 1].low[axis], boxes[2 * slot + 2].low[axis]);
      boxes[slot].high[axis] = std::max(boxes[2 * slot + 1].high[axis], boxes[2 * slot + 2].high[axis]);
    }
  }
  return result;
}

Geometry join_patches(const Tree& tree, const std::vector<Patch>& patches, const Triangles& triangles) {
  Geometry geometry{.order = troth::buffer<std::uint32_t>(tree.unknowns),
                    .boxes = enclose_leaves(tree, patches)};
  const auto allocate = [&](troth::buffer<double>& array, bool needed = true) {
    array = troth::buffer<double>(needed ? tree.unknowns : 0);
    return array.mutable_data();
  };
  std::uint32_t* order = geometry.order.mutable_data();
  const std::array centre{allocate(geometry.x), allocate(geometry.y), allocate(geometry.z)};
  double* const diagonal = allocate(geometry.diagonal);
  double* const area = allocate(geometry.area);
  double* const squared_reach = allocate(geometry.squared_reach, !triangles.empty());
  std::size_t row = 0;
  for (const Patch& patch : patches) {
    order = std::ranges::copy(patch.order, order).out;
    for (const Cell& cell : patch.cells) {
      for (std::size_t axis = 0; axis < 3; ++axis) centre[axis][row] = cell.centre[axis];
      diagonal[row] = cell.diagonal;
      area[row] = cell.area;
      if (!triangles.empty()) squared_reach[row] = cell.squared_reach;
      geometry.largest_area = std::max(geometry.largest_area, cell.area);
      ++row;
    }
  }
  if (!triangles.empty()) {
    geometry.corners = Triangles(tree.unknowns);
    std::ranges::transform(geometry.order, geometry.corners.mutable_data(),
                           [&](std::uint32_t cell) { return triangles[cell]; });
  }
  return geometry;
}

// No triangles means the built-in seafloor.
Points find_centres(const Tree& tree, std::uint32_t first, const Triangles& triangles) {
  const Seafloor seafloor(tree.unknowns);
  Points points(std::min(points_per_task, tree.unknowns - first));
  for (std::uint32_t cell = first; NumberedPoint & each : std::span(points.mutable_data(), points.size())) {
    each = {triangles.empty() ? seafloor.centre(cell) : triangle_cell(triangles[cell]).centre, cell};
    ++cell;
  }
  return points;
}

troth::future<Geometry> start(const Tree& tree, const Triangles& triangles) {
  std::vector<troth::future<Points>> centres;
  for (std::uint32_t first = 0; first < tree.unknowns; first += points_per_task) {
    centres.push_back(troth::spawn<find_centres>(tree, first, triangles));
  }
  return troth::spawn<join_patches>(tree, troth::spawn<order_points>(tree, Cluster{}, centres, 0U, triangles),
                                    triangles);
}

}  // namespace

troth::future<Geometry> seafloor_geometry(const Tree& tree) { return start(tree, {}); }

troth::future<Geometry> mesh_geometry(const Tree& tree, const Mesh& mesh) {
  Triangles triangles(mesh.cells());
  for (std::size_t cell = 0; Corners & corners : std::span(triangles.mutable_data(), triangles.size())) {
    corners = {mesh.corner(cell, 0), mesh.corner(cell, 1), mesh.corner(cell, 2)};
    ++cell;
  }
  return start(tree, triangles);
}

}  // namespace bem
