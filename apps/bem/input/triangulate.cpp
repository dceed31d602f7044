#include "bem/input/triangulate.hpp"

#include <algorithm>
#include <boost/polygon/voronoi.hpp>
#include <cmath>

namespace bem {
namespace {

using Diagram = boost::polygon::voronoi_diagram<double>;

// Whether the angle at `apex` is wider than 160 degrees.
bool is_sliver(const Site& from, const Site& to, const Site& apex) {
  const double ax = from[0] - apex[0];
  const double ay = from[1] - apex[1];
  const double bx = to[0] - apex[0];
  const double by = to[1] - apex[1];
  return ax * bx + ay * by < -0.94 * std::sqrt((ax * ax + ay * ay) * (bx * bx + by * by));
}

std::uint32_t site_of(const Diagram::edge_type* edge) {
  return static_cast<std::uint32_t>(edge->cell()->source_index());
}

// Each Voronoi vertex is a Delaunay face, and each Voronoi edge crosses one of its sides. Soundings that are
// almost in line along the outside form faces that stand on edge, so those are peeled from the outside in.
void mark_slivers(const Diagram& diagram, const std::vector<Site>& sites) {
  std::vector<const Diagram::edge_type*> outside;
  for (const auto& edge : diagram.edges()) {
    if (edge.vertex1() == nullptr) outside.push_back(&edge);
  }
  while (!outside.empty()) {
    const Diagram::edge_type* side = outside.back();
    outside.pop_back();
    const auto* face = side->vertex0();
    if (face == nullptr || face->color() != 0) continue;
    // Soundings on one circle share a face, as pairs do along a straight edge whose coordinates were rounded.
    const Site& from = sites[site_of(side)];
    const Site& to = sites[site_of(side->twin())];
    bool flat = true;
    for (const auto* other = side->rot_next(); other != side; other = other->rot_next()) {
      const Site& apex = sites[site_of(other)];
      flat = flat && (apex == from || apex == to || is_sliver(from, to, apex));
    }
    if (!flat) continue;
    face->color(1);
    for (const auto* other = side->rot_next(); other != side; other = other->rot_next())
      outside.push_back(other->twin());
  }
}

}  // namespace

std::vector<Site> snap_to_lattice(const std::vector<Point>& points) {
  std::array<double, 2> least{};
  double width = 0;
  for (std::size_t axis = 0; axis < 2; ++axis) {
    const auto [low, high] = std::ranges::minmax(points, {}, [&](const Point& point) { return point[axis]; });
    least[axis] = low[axis];
    width = std::max(width, high[axis] - low[axis]);
  }
  std::vector<Site> sites;
  sites.reserve(points.size());
  for (const Point& point : points) {
    const auto snap = [&](std::size_t axis) {
      return width == 0 ? 0
                        : static_cast<std::int32_t>(std::floor((point[axis] - least[axis]) / width * 0x1p30));
    };
    sites.push_back({snap(0), snap(1)});
  }
  return sites;
}

Triangulation triangulate(const std::vector<Site>& sites) {
  boost::polygon::default_voronoi_builder builder;
  for (const Site& site : sites) builder.insert_point(site[0], site[1]);
  Diagram diagram;
  builder.construct(&diagram);
  mark_slivers(diagram, sites);

  Triangulation result;
  std::vector<Triangle>& triangles = result.triangles;
  std::vector<std::uint32_t> ring;
  for (const auto& face : diagram.vertices()) {
    ring.clear();
    for (const auto* edge = face.incident_edge(); ring.empty() || edge != face.incident_edge();
         edge = edge->rot_next()) {
      ring.push_back(site_of(edge));
    }
    if (face.color() != 0) {
      result.slivers += ring.size() - 2;
      continue;
    }
    // Points on one circle, as in a grid, leave a choice. Fan out from the north-west, as ESRI grids do.
    std::ranges::rotate(ring, std::ranges::min_element(ring, {}, [&](std::uint32_t site) {
                          return std::pair(-sites[site][1], sites[site][0]);
                        }));
    for (std::size_t last = 2; last < ring.size(); ++last)
      triangles.push_back({ring[0], ring[last - 1], ring[last]});
  }
  std::ranges::sort(triangles, {},
                    [](const Triangle& t) { return std::tuple(t[0], -std::int64_t{t[2]}, t[1]); });
  return result;
}

}  // namespace bem
