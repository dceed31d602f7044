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

struct FilePart {
  std::string name;
  std::size_t begin = 0;  // in the values; the first part has the header too
  std::size_t bytes = 0;
};

// The whole, if that has up to `most_bytes`. Otherwise NAME.1of2 and so on, which `cat` joins.
std::vector<FilePart> cut_file(const std::string& name, std::size_t header_bytes, std::size_t value_bytes,
                               std::size_t most_bytes);

// A VTK unstructured grid is these parts in order:
//   vtu_geometry, vtu_fields_header, a vtu_field for each field, vtu_footer.
// The geometry does not depend on the solution, so it can be made while the solver runs.
//
// Each array is in base 64, inside its element. Raw arrays at the file's end would be a quarter smaller, but
// meshio cannot read those on newer Pythons; see journal/bugs/vtu-on-newer-pythons.md.

// Points that no cell uses are left out.
std::string vtu_geometry(const Mesh& mesh);
// `shown` is the field that a viewer shows first. Requires: names have only letters, digits and "_.+-".
std::string vtu_fields_header(std::string_view shown);
std::string vtu_field(std::string_view name, std::span<const double> values);
std::size_t vtu_field_bytes(std::string_view name, std::size_t cells);
inline constexpr std::string_view vtu_footer = "</CellData>\n</Piece>\n</UnstructuredGrid>\n</VTKFile>\n";

}  // namespace bem
