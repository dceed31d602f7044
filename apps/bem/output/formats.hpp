// The files that the solver writes.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "bem/mesh.hpp"

namespace bem {

// What precedes the values in a .npy file of float64 or complex128 in C order. Its length is a multiple
// of 64.
std::string npy_header(bool is_complex, std::span<const std::size_t> shape);

// A VTK unstructured grid with raw binary arrays is these parts in order:
//   vtu_header, the fields from last to first, vtu_geometry, vtu_footer.
// A field is its size as 8 bytes and one double a cell. The geometry does not depend on the solution, so it
// can be made while the solver runs.
//
// The arrays lie in the reverse of the header's order for the sake of meshio. It looks each up by its offset
// and rewrites that offset in place, so in any other order it may find an array that it has already
// rewritten.
struct VtuGeometry {
  std::size_t points = 0;
  std::size_t cells = 0;
  std::uint32_t corners_per_cell = 0;
};

// Returns the arrays of points and cells. Points that no cell uses are left out.
std::string vtu_geometry(const Mesh& mesh, VtuGeometry& sizes);
// Requires: names have only letters, digits and "_.+-".
std::string vtu_header(const VtuGeometry& sizes, std::span<const std::string> field_names);
inline constexpr std::string_view vtu_footer = "\n</AppendedData>\n</VTKFile>\n";

}  // namespace bem
