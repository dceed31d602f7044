// The Delaunay triangulation of soundings, seen from above.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "bem/mesh.hpp"

namespace bem {

// A position on a lattice of 2^30 steps across the area. Integers make every geometric test exact.
using Site = std::array<std::int32_t, 2>;
using Triangle = std::array<std::uint32_t, 3>;

// Requires: finite x and y.
std::vector<Site> snap_to_lattice(const std::vector<Point>& points);

struct Triangulation {
  std::vector<Triangle> triangles;  // Anticlockwise, of indices into the sites, and sorted.
  std::size_t slivers = 0;          // Left out, since they only line a ragged edge.
};

// Requires: no two sites are equal.
Triangulation triangulate(const std::vector<Site>& sites);

}  // namespace bem
