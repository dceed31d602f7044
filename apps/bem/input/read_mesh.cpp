#include "bem/input/read_mesh.hpp"

#include <Eigen/Geometry>
#include <algorithm>
#include <cmath>
#include <numbers>

#include "bem/numerics/elementary.hpp"

namespace bem {
namespace {

constexpr double earth_radius = 6'371'008.8;
constexpr double radians_per_degree = std::numbers::pi / 180;
// A flat map of a wider area misplaces its corners by more than a few percent.
constexpr double widest_degrees = 10;
constexpr double largest_coordinate = 1e12;

Eigen::Vector3d to_vector(const Point& point) { return {point[0], point[1], point[2]}; }

void check_shape(const Source& source, const Mesh& mesh, std::size_t triangle, std::size_t line) {
  const Eigen::Vector3d a = to_vector(mesh.corner(triangle, 0));
  const Eigen::Vector3d b = to_vector(mesh.corner(triangle, 1));
  const Eigen::Vector3d c = to_vector(mesh.corner(triangle, 2));
  if (!(a.norm() + b.norm() + c.norm() < largest_coordinate)) {
    source.fail(line, "triangle {} has a coordinate that is missing or beyond {:g} m; is it a no-data value?",
                triangle + 1, largest_coordinate);
  }
  const double longest_squared =
      std::max({(b - a).squaredNorm(), (c - b).squaredNorm(), (a - c).squaredNorm()});
  if ((b - a).cross(c - a).norm() <= 1e-10 * longest_squared) {
    source.fail(line, "triangle {} has zero area: its corners coincide or lie on one line", triangle + 1);
  }
}

}  // namespace

Mesh read_mesh(const Source& source, Units units) {
  Lines lines(source);
  // A few title lines may come first.
  for (int count = 0; count < 10; ++count) {
    const auto line = lines.next();
    if (!line) break;
    if (is_esri_header(*line)) return read_esri_grid(source, units);
    if (lower_case(trim(*line)) != "$meshformat") continue;
    if (units == Units::degrees)
      source.fail(0, "--units degrees is for grids and XYZ; a Gmsh mesh is in metres");
    return read_gmsh(source);
  }
  return read_xyz(source, units);
}

void convert_to_metres(const Source& source, std::size_t line, Units units, std::vector<Point>& points) {
  if (units == Units::metres) return;
  Eigen::AlignedBox2d plan;
  double deepest = 0;
  for (const Point& point : points) {
    plan.extend(Eigen::Vector2d(point[0], point[1]));
    if (!std::isnan(point[2])) deepest = std::max(deepest, std::abs(point[2]));
  }
  const bool on_globe =
      Eigen::AlignedBox2d(Eigen::Vector2d(-180, -90), Eigen::Vector2d(360, 90)).contains(plan);
  const double width = plan.sizes().maxCoeff();
  if (units == Units::unstated) {
    if (on_globe && deepest > width / 2) {
      source.fail(line,
                  "x and y could be degrees or metres: they span {:g} while heights reach {:g}; say which "
                  "with --units degrees or --units metres",
                  width, deepest);
    }
    return;
  }
  if (!on_globe) source.fail(line, "x and y are outside the range of longitude and latitude");
  if (width > widest_degrees) {
    source.fail(line, "the area spans {:g} degrees and the limit is {:g}; project it to metres first", width,
                widest_degrees);
  }
  const Eigen::Vector2d middle = plan.center();
  for (Point& point : points) {
    const double shrink = sine_cosine(point[1] * radians_per_degree).cosine;
    point[0] = (point[0] - middle.x()) * radians_per_degree * earth_radius * shrink;
    point[1] = (point[1] - middle.y()) * radians_per_degree * earth_radius;
  }
}

void check_triangles(const Source& source, const Mesh& mesh, const std::vector<std::uint32_t>& lines) {
  if (mesh.cells() == 0) source.fail(0, "the surface has no triangles");
  if (mesh.cells() > max_unknowns) {
    source.fail(0, "the surface has {} triangles and the limit is {}", mesh.cells(), max_unknowns);
  }
  const auto line_of = [&](std::size_t triangle) { return lines.empty() ? 0U : lines[triangle]; };
  std::vector<std::pair<Point, std::size_t>> sums(mesh.cells());
  for (std::size_t triangle = 0; triangle < mesh.cells(); ++triangle) {
    check_shape(source, mesh, triangle, line_of(triangle));
    // Sorted, so that rounding is the same whichever corner comes first.
    std::array corners{mesh.corner(triangle, 0), mesh.corner(triangle, 1), mesh.corner(triangle, 2)};
    std::ranges::sort(corners);
    const Eigen::Vector3d sum = to_vector(corners[0]) + to_vector(corners[1]) + to_vector(corners[2]);
    sums[triangle] = {{sum.x(), sum.y(), sum.z()}, triangle};
  }
  std::sort(sums.begin(), sums.end());
  const auto twin = std::ranges::adjacent_find(sums, {}, &std::pair<Point, std::size_t>::first);
  if (twin != sums.end()) {
    source.fail(line_of(twin[1].second),
                "triangle {} duplicates triangle {}; is its surface in two physical groups?",
                twin[1].second + 1, twin[0].second + 1);
  }
}

}  // namespace bem
