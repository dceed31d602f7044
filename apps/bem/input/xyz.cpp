// Soundings as rows of x, y and height, on a grid or scattered.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "bem/input/bathymetry.hpp"
#include "bem/input/coordinates.hpp"
#include "bem/input/triangulate.hpp"

namespace bem {
namespace {

void refuse_duplicates(const Source& source, const std::vector<Site>& sites,
                       const std::vector<std::uint32_t>& lines) {
  std::vector<std::size_t> order(sites.size());
  std::iota(order.begin(), order.end(), 0);
  const auto site_of = [&](std::size_t point) { return sites[point]; };
  std::ranges::stable_sort(order, {}, site_of);
  const auto twin = std::ranges::adjacent_find(order, {}, site_of);
  if (twin != order.end()) {
    source.fail(lines[twin[1]], "duplicate point: line {} has the same x and y; keep one of them",
                lines[twin[0]]);
  }
}

}  // namespace

Mesh read_xyz(const Source& source, const Reading& reading) {
  Bathymetry bathymetry(source, reading);
  Coordinates rows = read_coordinates(source, reading, bathymetry, max_points / 2, "--columns");
  Mesh mesh{.points = std::move(rows.points), .account = std::move(rows.account)};
  mesh.account.emplace(mesh.account.begin(), "soundings");
  bathymetry.unwrap(mesh.points);
  const std::vector<Site> sites = snap_to_lattice(mesh.points);
  refuse_duplicates(source, sites, rows.lines);
  bathymetry.convert(mesh, rows.lines.front(), rows.lines);
  mesh.frame.y_first = rows.y_first;

  std::vector<std::uint32_t> triangle_lines;
  const Triangulation triangulation = triangulate(sites);
  for (const Triangle& triangle : triangulation.triangles) {
    if (std::ranges::any_of(triangle, [&](std::uint32_t point) { return std::isnan(mesh.points[point][2]); }))
      continue;
    mesh.corners.insert(mesh.corners.end(), triangle.begin(), triangle.end());
    triangle_lines.push_back(rows.lines[triangle[0]]);
  }
  mesh.account.push_back(fmt::format("cells left out: {} for no data, {} slivers along the edge",
                                     triangulation.triangles.size() - mesh.cells(), triangulation.slivers));
  check_triangles(source, mesh, triangle_lines);
  return mesh;
}

}  // namespace bem
