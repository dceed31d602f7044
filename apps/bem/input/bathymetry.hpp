// Turns the numbers of a grid or of soundings into metres east, north and up.
#pragma once

#include "bem/input/free_text.hpp"
#include "bem/input/read_mesh.hpp"

namespace bem {

class Bathymetry {
 public:
  Bathymetry(const Source& source, const Reading& reading)
      : source_(source), said_(reading), reading_(reading) {}
  // For points that go with a surface in `frame`, which must outlive this. No option states their units.
  Bathymetry(const Source& source, const Frame& frame) : source_(source), surface_(&frame) {}

  // Takes the unit and the sign from the name of an axis's column.
  void take_name(int axis, const Line& name, const Meaning& meaning);
  // Ask before converting.
  [[nodiscard]] Convention convention(const std::vector<Point>& points) const;
  [[nodiscard]] bool is_surface() const { return surface_ == nullptr; }

  // Whether a header's no-data value holds. Only the user's `none` overrides it, and only if it could be
  // real.
  [[nodiscard]] bool take_marker(double marker);

  // Moves longitudes by whole turns if that brings them closer together. Call it before triangulating.
  void unwrap(std::vector<Point>& points) const;
  // Converts mesh.points, gives NaN to heights with no data, and adds to mesh.account. `lines` has each
  // point's.
  void convert(Mesh& mesh, std::size_t first_line, const std::vector<std::uint32_t>& lines);
  // Refuses points without a header if they lie by the surface only when x and y are swapped.
  void check_order_like_surface(const std::vector<Point>& points, std::size_t line) const;
  // Converts points that go with a surface, and says how they were read.
  std::string convert_like_surface(std::vector<Point>& points, std::size_t line) const;

 private:
  [[nodiscard]] bool states_sign() const;
  [[nodiscard]] bool is_local_grid(const std::vector<Point>& points) const;
  void settle_units(const std::vector<Point>& points, std::size_t line);
  void project(std::vector<Point>& points, std::size_t line) const;
  [[nodiscard]] bool denies_markers() const;
  [[nodiscard]] bool is_sure_marker(double height) const;
  void drop_markers(Mesh& mesh, const std::vector<std::uint32_t>& lines) const;
  [[nodiscard]] bool is_depth(const std::vector<Point>& points) const;

  Source source_;
  const Frame* surface_ = nullptr;
  Reading said_;     // By the user.
  Reading reading_;  // By the user, or else by the file.
  Line plan_name_;   // The names that gave the units.
  Line height_name_;
  std::vector<double> stated_markers_;
  bool says_depth_ = false;
  bool says_height_ = false;
  bool says_projected_ = false;
};

}  // namespace bem
