// Soundings as rows of x, y and height, on a grid or scattered.
#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <regex>

#include "bem/input/read_mesh.hpp"
#include "bem/input/table.hpp"
#include "bem/input/triangulate.hpp"

namespace bem {
namespace {

struct ColumnName {
  std::string_view word;
  std::size_t axis;
  Units units = Units::unstated;
};

constexpr std::array<ColumnName, 18> column_names{{{"x", 0},
                                                   {"east", 0, Units::metres},
                                                   {"easting", 0, Units::metres},
                                                   {"lon", 0, Units::degrees},
                                                   {"long", 0, Units::degrees},
                                                   {"longitude", 0, Units::degrees},
                                                   {"y", 1},
                                                   {"north", 1, Units::metres},
                                                   {"northing", 1, Units::metres},
                                                   {"lat", 1, Units::degrees},
                                                   {"latitude", 1, Units::degrees},
                                                   {"z", 2},
                                                   {"depth", 2},
                                                   {"elev", 2},
                                                   {"elevation", 2},
                                                   {"height", 2},
                                                   {"bathymetry", 2},
                                                   {"topo", 2}}};

struct Layout {
  std::array<std::size_t, 3> columns{0, 1, 2};
  Units units = Units::unstated;
};

// A name counts by its first word, so "Depth (m)" and "x_utm" are known.
Layout find_layout(const Source& source, const Table& table) {
  Layout layout;
  std::array<int, 3> matches{};
  for (std::size_t column = 0; column < table.names().size(); ++column) {
    const std::string& name = table.names()[column];
    const std::string word = name.substr(0, name.find_first_not_of("abcdefghijklmnopqrstuvwxyz"));
    const auto* const known = std::ranges::find(column_names, word, &ColumnName::word);
    if (known == column_names.end()) continue;
    if (std::regex_search(name, std::regex("[^a-z](km|ft|feet|fathoms?|fm)([^a-z]|$)"))) {
      source.fail(table.header_line(), "the column {} is not in metres; convert it", quote(name));
    }
    ++matches[known->axis];
    layout.columns[known->axis] = column;
    if (known->units != Units::unstated) layout.units = known->units;
  }
  const bool all_named = matches == std::array{1, 1, 1};
  if (!all_named &&
      (table.columns() != 3 || !std::ranges::is_permutation(layout.columns, Layout{}.columns))) {
    source.fail(table.header_line() != 0 ? table.header_line() : table.line() + 1,
                "cannot tell which of {} columns are x, y and z; name each of them once in a header row",
                table.columns());
  }
  return layout;
}

// The markers that GIS tools write. They are deeper than any sea, or as good as.
bool is_no_data(double height) {
  return height == -9999 || height == 9999 || std::abs(height) == 32767 || height == -32768 ||
         std::abs(height) == 99999 || std::abs(height) >= 1e30;
}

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

Mesh read_xyz(const Source& source, Units units) {
  Table table(source, 2);
  const Layout layout = find_layout(source, table);
  Mesh mesh;
  std::vector<std::uint32_t> point_lines;
  while (table.next_row()) {
    if (mesh.points.size() == max_points / 2) {
      source.fail(table.line(), "more points than the limit of {}; crop or thin them", max_points / 2);
    }
    Point point{};
    std::ranges::transform(layout.columns, point.begin(),
                           [&](std::size_t column) { return table.number(column); });
    if (!(std::abs(point[0]) + std::abs(point[1]) < 1e30)) source.fail(table.line(), "x or y is missing");
    if (is_no_data(point[2])) point[2] = std::numeric_limits<double>::quiet_NaN();
    mesh.points.push_back(point);
    point_lines.push_back(static_cast<std::uint32_t>(table.line()));
  }
  const std::vector<Site> sites = snap_to_lattice(mesh.points);
  refuse_duplicates(source, sites, point_lines);
  convert_to_metres(source, point_lines.front(), units == Units::unstated ? layout.units : units,
                    mesh.points);

  std::vector<std::uint32_t> triangle_lines;
  for (const Triangle& triangle : triangulate(sites)) {
    if (std::ranges::any_of(triangle, [&](std::uint32_t point) { return std::isnan(mesh.points[point][2]); }))
      continue;
    mesh.corners.insert(mesh.corners.end(), triangle.begin(), triangle.end());
    triangle_lines.push_back(point_lines[triangle[0]]);
  }
  check_triangles(source, mesh, triangle_lines);
  return mesh;
}

}  // namespace bem
