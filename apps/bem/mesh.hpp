// The surface as its file describes it, and the limits on what the solver accepts.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace bem {

using Point = std::array<double, 3>;

inline constexpr std::size_t max_unknowns = std::size_t{1} << 23;
inline constexpr std::size_t max_points = max_unknowns;
inline constexpr std::size_t max_receivers = std::size_t{1} << 20;
// Unknowns times right-hand sides. It keeps the solution of one frequency inside one value.
inline constexpr std::size_t max_solution_values = 134'000'000;
inline constexpr std::size_t max_sweep_values = std::size_t{1} << 32;  // The same, times frequencies.

struct Unit {
  std::string name;   // Empty if none was stated.
  double metres = 0;  // Zero for degrees.

  [[nodiscard]] bool stated() const { return !name.empty(); }
  [[nodiscard]] bool is_degrees() const { return stated() && metres == 0; }
  bool operator==(const Unit&) const = default;
};

inline const Unit metres{"metres", 1};
inline const Unit degrees{"degrees", 0};

// How a file's numbers became metres.
struct Frame {
  Unit plan = metres;
  Unit height = metres;
  bool is_depth = false;
  std::array<double, 2> middle{};  // Of x and y as written. In degrees, it becomes the origin.
  bool y_first = false;            // In the file's columns.
};

// One unknown a cell. Points keep the order of their file, so a point that no cell uses may remain, and its
// height is NaN if it had no data.
struct Mesh {
  std::vector<Point> points;
  std::vector<std::uint32_t> corners;  // indices into `points`, `corners_per_cell` for each cell
  std::uint32_t corners_per_cell = 3;
  Frame frame;
  std::vector<std::string> account;  // What was read, for the user to check, a line at a time.
  // Gmsh's numbers of the nodes, and of the element that each cell comes from. Other formats have none.
  std::vector<std::uint64_t> point_tags;
  std::vector<std::uint64_t> cell_tags;

  [[nodiscard]] std::size_t cells() const { return corners.size() / corners_per_cell; }
  // Those that go with a table of so many rows.
  [[nodiscard]] std::span<const std::uint64_t> tags_for(std::size_t rows) const {
    if (rows != cells() && rows != points.size()) return {};
    return rows == cells() ? cell_tags : point_tags;
  }
  [[nodiscard]] const Point& corner(std::size_t cell, std::size_t which) const {
    return points[corners[cell * corners_per_cell + which]];
  }
};

}  // namespace bem
