// Readers of the surface. Each throws InputError, naming the cause and the line, for a file it cannot trust.
#pragma once

#include <vector>

#include "bem/input/text.hpp"
#include "bem/mesh.hpp"

namespace bem {

// What the first two coordinates of a bathymetry file mean. Heights are always metres.
enum class Units { unstated, metres, degrees };

// Tells the three formats apart by their contents.
Mesh read_mesh(const Source& source, Units units);

Mesh read_gmsh(const Source& source);
Mesh read_esri_grid(const Source& source, Units units);
Mesh read_xyz(const Source& source, Units units);

// Whether a line is part of an ESRI grid's header.
bool is_esri_header(std::string_view line);

// Projects longitude and latitude to metres about their middle. If the units are unstated and the points
// could be either, fails and names `line`.
void convert_to_metres(const Source& source, std::size_t line, Units units, std::vector<Point>& points);

// Refuses a mesh that would give a singular system or is too large. `lines` has each triangle's line, if any.
void check_triangles(const Source& source, const Mesh& mesh, const std::vector<std::uint32_t>& lines);

}  // namespace bem
