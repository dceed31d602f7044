// Tables of points: which columns are x, y and z, and what is in them.
#pragma once

#include "bem/input/bathymetry.hpp"

namespace bem {

struct Coordinates {
  std::vector<Point> points;  // As written. z is NaN where the cell is empty.
  std::vector<std::uint32_t> lines;
  std::vector<std::string> account;
  bool has_names = false;
  bool y_first = false;
};

// Tells `bathymetry` what the header says of units and signs.
Coordinates read_coordinates(const Source& source, const Reading& reading, Bathymetry& bathymetry,
                             std::size_t most_points, std::string_view columns_option);

// Points at which to find the field, in the surface's metres. Units that their header does not name are the
// surface's.
std::vector<Point> read_receivers(const Source& source, const Mesh& surface, std::string* account = nullptr,
                                  const Reading& reading = {});

}  // namespace bem
