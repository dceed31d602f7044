// Readers of the surface. Each throws InputError, naming the cause and the line, for a file it cannot trust.
//
// Whatever names a column, a unit or a sign is either understood or is an error that quotes it.
#pragma once

#include <cmath>
#include <vector>

#include "bem/input/names.hpp"
#include "bem/input/records.hpp"
#include "bem/mesh.hpp"

namespace bem {

// What the user says of a file. It overrides what the file says of itself.
struct Reading {
  Unit units;  // Of x and y, and of all three coordinates in a mesh.
  Unit height_units;
  Vertical vertical = Vertical::unstated;
  std::vector<std::string> columns;  // Those of x, y and z, by name or by number from 1.
  std::vector<double> no_data;       // Markers. NaN says that there are none.
  Answers answers;
};

// Some writers round the marker to single precision in one place only.
inline bool is_marker(double height, double marker) {
  return std::isfinite(marker) && std::abs(height - marker) <= 1e-6 * std::abs(marker);
}

// Tells the three formats apart by their contents.
Mesh read_mesh(const Source& source, const Reading& reading);

Mesh read_gmsh(const Source& source, const Answers& answers = {}, const Unit& units = {});
Mesh read_esri_grid(const Source& source, const Reading& reading);
Mesh read_xyz(const Source& source, const Reading& reading);

// Whether a line is part of an ESRI grid's header.
bool is_esri_header(std::string_view line);

// Refuses a mesh that would give a singular system or is too large. `lines` has each triangle's line, if any.
void check_triangles(const Source& source, const Mesh& mesh, const std::vector<std::uint32_t>& lines);

}  // namespace bem
