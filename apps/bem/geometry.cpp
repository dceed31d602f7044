#include "bem/geometry.hpp"

#include "bem/numerics/former_entries.hpp"
#include "bem/seafloor.hpp"
#include "hmatrix/solver/records.hpp"

namespace bem {
namespace {

using hmatrix::Clusters;
using hmatrix::NumberedPoints;
using hmatrix::Range;
using Cells = troth::buffer<Cell>;
using Triangles = troth::buffer<Corners>;  // None means the built-in seafloor.

constexpr std::uint32_t cells_per_task = 8192;

NumberedPoints find_centres(std::uint32_t unknowns, Range cells, const Triangles& triangles) {
  const Seafloor seafloor(unknowns);
  NumberedPoints points(cells.size());
  hmatrix::NumberedPoint* out = points.mutable_data();
  for (std::uint32_t cell = cells.begin; cell < cells.end; ++cell) {
    *out++ = {triangles.empty() ? seafloor.centre(cell) : triangle_centre(triangles[cell]).rounded, cell};
  }
  return points;
}

Cells describe_cells(const Clusters& clusters, Range rows, const Triangles& triangles) {
  const Seafloor seafloor(static_cast<std::uint32_t>(clusters.order.size()));
  Cells cells(rows.size());
  std::ranges::transform(
      clusters.order.span().subspan(rows.begin, rows.size()), cells.mutable_data(), [&](std::uint32_t cell) {
        return triangles.empty() ? seafloor.cell_at(seafloor.centre(cell)) : triangle_cell(triangles[cell]);
      });
  return cells;
}

Geometry allocate(std::size_t cells, Triangles triangles) {
  using Array = troth::buffer<double>;
  const std::size_t shaped = triangles.size();
  return {Array(cells),  Array(cells), Array(cells),         Array(cells),
          Array(shaped), Array(cells), std::move(triangles), {Array(shaped), Array(shaped), Array(shaped)}};
}

void store(std::span<const Cell> cells, std::size_t row, Geometry& geometry) {
  const std::array centre{geometry.x.mutable_data(), geometry.y.mutable_data(), geometry.z.mutable_data()};
  double* const diagonal = geometry.diagonal.mutable_data();
  double* const area = geometry.area.mutable_data();
  double* const squared_reach = geometry.squared_reach.mutable_data();
  for (const Cell& cell : cells) {
    for (std::size_t axis = 0; axis < 3; ++axis) centre[axis][row] = cell.centre[axis];
    diagonal[row] = cell.diagonal;
    area[row] = cell.area;
    if (!geometry.corners.empty()) {
      squared_reach[row] = cell.squared_reach;
      for (std::size_t axis = 0; axis < 3; ++axis)
        geometry.remainders[axis].mutable_data()[row] = cell.remainder[axis];
    }
    ++row;
  }
}

Geometry join_cells(const Clusters& clusters, const std::vector<Cells>& pieces, const Triangles& triangles) {
  Triangles ordered(triangles.size());
  std::ranges::transform(clusters.order.span().first(triangles.size()), ordered.mutable_data(),
                         [&](std::uint32_t cell) { return triangles[cell]; });
  Geometry geometry = allocate(clusters.order.size(), std::move(ordered));
  for (std::size_t piece = 0; piece < pieces.size(); ++piece)
    store(pieces[piece].span(), piece * cells_per_task, geometry);
  geometry.reach = typical_reach(geometry.layer(0));
  return geometry;
}

Triangles triangles_of(const Mesh& mesh) {
  Triangles triangles(mesh.cells());
  for (std::size_t cell = 0; Corners & corners : std::span(triangles.mutable_data(), triangles.size())) {
    corners = {mesh.corner(cell, 0), mesh.corner(cell, 1), mesh.corner(cell, 2)};
    ++cell;
  }
  return triangles;
}

troth::future<Triangles> start_triangles(const troth::future<Mesh>& mesh) {
  return mesh.valid() ? troth::spawn<triangles_of>(mesh) : troth::ready(Triangles{});
}

Range piece_at(std::uint32_t first, std::uint32_t cells) {
  return {first, std::min(first + cells_per_task, cells)};
}

troth::future<Geometry> start_geometry(const troth::future<Clusters>& clusters, std::uint32_t cells,
                                       const troth::future<Triangles>& triangles) {
  std::vector<troth::future<Cells>> pieces;
  for (std::uint32_t first = 0; first < cells; first += cells_per_task)
    pieces.push_back(troth::spawn<describe_cells>(clusters, piece_at(first, cells), triangles));
  return troth::spawn<join_cells>(clusters, pieces, triangles);
}

}  // namespace

Geometry Geometry::of(std::span<const Cell> cells, Triangles triangles) {
  Geometry geometry = allocate(cells.size(), std::move(triangles));
  store(cells, 0, geometry);
  geometry.reach = typical_reach(geometry.layer(0));
  return geometry;
}

std::uint64_t Geometry::checksum(std::uint64_t seed) const {
  if (!corners.empty()) return hmatrix::records::checksum(std::as_bytes(corners.span()), seed);
  for (const auto* values : {&x, &y, &z, &area})
    seed = hmatrix::records::checksum(std::as_bytes(values->span()), seed);
  return seed;
}

Geometry Geometry::former() const {
  if (corners.empty()) return *this;
  Geometry geometry = allocate(corners.size(), corners);
  for (std::size_t row = 0; row < corners.size(); ++row)
    store(std::array{former_cell(corners[row])}, row, geometry);
  return geometry;
}

Geometry Geometry::widened() const {
  Geometry geometry = *this;
  if (reach != Reach::wide) return geometry;
  geometry.reach = Reach::widened;
  geometry.squared_reach = troth::buffer<double>(squared_reach.size());
  std::ranges::transform(squared_reach, geometry.squared_reach.mutable_data(),
                         [](double square) { return widening * square; });
  return geometry;
}

hmatrix::Boxes Geometry::supports(const hmatrix::Tree& tree, const hmatrix::Boxes& boxes) const {
  if (reach != Reach::wide) return boxes;
  hmatrix::Boxes result = hmatrix::to_buffer(boxes.span());
  hmatrix::Box* const grown = result.mutable_data();
  const std::size_t first_leaf = hmatrix::Cluster{tree.leaf_level, 0}.slot();
  for (std::size_t slot = tree.clusters(); slot-- > 0;) {
    const auto hold = [&box = grown[slot]](const Point& point) {
      for (std::size_t axis = 0; axis < 3; ++axis) {
        box.low[axis] = std::min(box.low[axis], point[axis]);
        box.high[axis] = std::max(box.high[axis], point[axis]);
      }
    };
    if (slot < first_leaf) {
      for (const hmatrix::Box& child : std::span(grown + 2 * slot + 1, 2))
        std::ranges::for_each(std::array{child.low, child.high}, hold);
      continue;
    }
    const Range rows = tree.range({tree.leaf_level, static_cast<std::uint32_t>(slot - first_leaf)});
    for (std::uint32_t row = rows.begin; row < rows.end; ++row) {
      if (squared_reach[row] != 0) std::ranges::for_each(corners[row], hold);  // A disc has none.
    }
  }
  return result;
}

Surface seafloor_surface(const hmatrix::Tree& tree) { return mesh_surface(tree, {}); }

Surface mesh_surface(const hmatrix::Tree& tree, const troth::future<Mesh>& mesh) {
  const troth::future<Triangles> triangles = start_triangles(mesh);
  std::vector<troth::future<NumberedPoints>> centres;
  for (std::uint32_t first = 0; first < tree.unknowns; first += cells_per_task)
    centres.push_back(troth::spawn<find_centres>(tree.unknowns, piece_at(first, tree.unknowns), triangles));
  const troth::future<Clusters> clusters = hmatrix::cluster(tree, centres);
  return {clusters, hmatrix::boxes_of(clusters), start_geometry(clusters, tree.unknowns, triangles),
          tree.unknowns, mesh};
}

troth::future<Geometry> rebuild_geometry(const Surface& surface) {
  return start_geometry(surface.clusters, surface.cells, start_triangles(surface.mesh));
}

}  // namespace bem
