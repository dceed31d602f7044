#include "bem/input/read_mesh.hpp"

#include <Eigen/Geometry>
#include <algorithm>
#include <cmath>

namespace bem {
namespace {

constexpr double largest_coordinate = 1e12;
constexpr double shortest_cell = 1e-30;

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
  if (longest_squared < shortest_cell * shortest_cell && (a != b || b != c))
    source.fail(line, "triangle {} is under {:g} m long; is the mesh in another unit?", triangle + 1,
                shortest_cell);
  if ((b - a).cross(c - a).norm() <= 1e-10 * longest_squared) {
    source.fail(line, "triangle {} has zero area: its corners coincide or lie on one line", triangle + 1);
  }
}

Mesh read_scaled_gmsh(const Source& source, const Reading& reading) {
  if (reading.units.is_degrees() || reading.height_units.stated() || reading.vertical != Vertical::unstated ||
      !reading.columns.empty() || !reading.no_data.empty()) {
    source.fail(
        0,
        "a Gmsh mesh takes only a length for --units; the other ways to read a file are for grids and XYZ");
  }
  Mesh mesh = read_gmsh(source, reading.answers, reading.units);
  const Unit& unit = reading.units.stated() ? reading.units : metres;
  for (Point& point : mesh.points) {
    for (double& coordinate : point) coordinate *= unit.metres;
  }
  mesh.frame = {unit, unit};
  mesh.account.push_back("coordinates in " + unit.name);
  return mesh;
}

// The errors of a table would make no sense of these.
void refuse_other_formats(const Source& source) {
  const auto starts = [&](std::string_view text) { return source.bytes.starts_with(text); };
  if (starts("DSAA") || starts("DSBB") || starts("DSRB"))
    source.fail(0, "this is a Surfer grid; convert it with `gdal_translate -of AAIGrid {} grid.asc`",
                source.name);
  const auto has = [&](std::string_view text) { return source.bytes.find(text) != std::string_view::npos; };
  for (const auto& [format, is_it] : {std::pair("STL", starts("solid") && has("endfacet")),
                                      {"PLY", starts("ply") && has("end_header")},
                                      {"ANSYS", starts("(0 \"") || starts("(1 \"") || starts("(2 3)")},
                                      {"OBJ", (starts("v ") || has("\nv ")) && has("\nf ")}}) {
    if (is_it)
      source.fail(0, "this is a mesh in the {} format; convert it with `meshio convert -o gmsh {} mesh.msh`",
                  format, source.name);
  }
}

Mesh read_any(const Source& source, const Reading& reading) {
  Lines lines(source, reading.answers.skipped);
  // Title lines may come first. Further down, a short keyword such as "dx" may label a table's row.
  for (int count = 0; count < 1000; ++count) {
    const auto line = lines.next();
    if (!line) break;
    const bool is_grid =
        is_esri_header(*line) && (count < 10 || lower_case(*line).find("ncols") != std::string::npos);
    if (!is_grid && lower_case(trim(*line)) != "$meshformat") continue;
    refuse_answers(source, reading.answers);
    return is_grid ? read_esri_grid(source, reading) : read_scaled_gmsh(source, reading);
  }
  try {
    return read_xyz(source, reading);
  } catch (const InputError&) {
    refuse_other_formats(source);
    throw;
  }
}

}  // namespace

Mesh read_mesh(const Source& source, const Reading& reading) {
  Mesh mesh = read_any(source, reading);
  Eigen::AlignedBox3d box;
  for (const std::uint32_t corner : mesh.corners) box.extend(to_vector(mesh.points[corner]));
  mesh.account.front() = fmt::format("{}: {}", source.name, mesh.account.front());
  mesh.account.push_back(fmt::format("{} cells, {:g} m by {:g} m, from z = {:g} m to {:g} m", mesh.cells(),
                                     box.sizes().x(), box.sizes().y(), box.min().z(), box.max().z()));
  return mesh;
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
    source.fail(line_of(twin[1].second), "triangle {} duplicates triangle {}; merge the nodes that coincide",
                twin[1].second + 1, twin[0].second + 1);
  }
}

}  // namespace bem
