// Turns the numbers of a grid or of soundings into metres east, north and up.
#pragma once

#include <span>

#include "bem/input/read_mesh.hpp"

namespace bem {

class Bathymetry {
 public:
  Bathymetry(const Source& source, const Reading& reading)
      : source_(source), said_(reading), reading_(reading) {}

  // Takes the unit and the sign from the name of an axis's column.
  void take_name(int axis, const Line& name, const Meaning& meaning);
  // Call after take_name(). Titles are free text, so one that bears on a unit or a sign that nothing else has
  // settled is an error.
  void check_titles(std::span<const Line> titles);

  // Moves longitudes by whole turns if that brings them closer together. Call it before triangulating.
  void unwrap(std::vector<Point>& points) const;
  // Converts mesh.points, gives NaN to heights with no data, and adds to mesh.account. `lines` has each
  // point's.
  void convert(Mesh& mesh, std::size_t first_line, const std::vector<std::uint32_t>& lines);
  // Converts points that go with a surface in `frame`.
  void convert_like(const Frame& frame, std::vector<Point>& points, std::size_t line) const;

 private:
  void settle_units(const std::vector<Point>& points, std::size_t line);
  void project(std::vector<Point>& points, std::size_t line) const;
  void drop_markers(Mesh& mesh, const std::vector<std::uint32_t>& lines) const;
  [[nodiscard]] bool is_depth(const std::vector<Point>& points) const;

  Source source_;
  Reading said_;     // By the user.
  Reading reading_;  // By the user, or else by the file.
  Line plan_name_;   // The names that gave the units.
  Line height_name_;
  Line depth_title_;
  bool says_depth_ = false;
  bool says_height_ = false;
  bool says_projected_ = false;
};

}  // namespace bem
