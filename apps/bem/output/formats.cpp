#include "bem/output/formats.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>

namespace bem {
namespace {

constexpr std::size_t size_prefix = sizeof(std::uint64_t);

template <class T>
void append_array(std::string& out, const std::vector<T>& values) {
  const std::uint64_t bytes = values.size() * sizeof(T);
  out.append(reinterpret_cast<const char*>(&bytes), size_prefix);
  out.append(reinterpret_cast<const char*>(values.data()), bytes);
}

}  // namespace

std::string npy_header(bool is_complex, std::span<const std::size_t> shape) {
  using namespace std::string_literals;
  std::string header = "\x93NUMPY\x01\x00\x00\x00"s;
  const std::size_t fixed = header.size();
  header += fmt::format("{{'descr': '<{}', 'fortran_order': False, 'shape': ({},), }}",
                        is_complex ? "c16" : "f8", fmt::join(shape, ", "));
  header.resize(header.size() / 64 * 64 + 64, ' ');
  header.back() = '\n';
  header[fixed - 2] = static_cast<char>(header.size() - fixed);
  return header;
}

std::string vtu_geometry(const Mesh& mesh, VtuGeometry& sizes) {
  constexpr std::uint8_t vtk_triangle = 5;
  constexpr std::uint8_t vtk_quadrangle = 9;
  std::vector<std::int32_t> renumbered(mesh.points.size(), -1);
  std::vector<Point> points;
  points.reserve(mesh.points.size());
  std::vector<std::int32_t> corners;
  corners.reserve(mesh.corners.size());
  for (const std::uint32_t corner : mesh.corners) {
    if (renumbered[corner] < 0) {
      renumbered[corner] = static_cast<std::int32_t>(points.size());
      points.push_back(mesh.points[corner]);
    }
    corners.push_back(renumbered[corner]);
  }
  std::vector<std::int32_t> ends(mesh.cells());
  for (std::size_t cell = 0; cell < ends.size(); ++cell) {
    ends[cell] = static_cast<std::int32_t>((cell + 1) * mesh.corners_per_cell);
  }
  sizes = {points.size(), mesh.cells(), mesh.corners_per_cell};
  std::string out;
  append_array(out, std::vector(mesh.cells(), mesh.corners_per_cell == 3 ? vtk_triangle : vtk_quadrangle));
  append_array(out, ends);
  append_array(out, corners);
  append_array(out, points);
  return out;
}

std::string vtu_header(const VtuGeometry& sizes, std::span<const std::string> field_names) {
  std::string xml = fmt::format(R"(<?xml version="1.0"?>
<VTKFile type="UnstructuredGrid" version="1.0" byte_order="LittleEndian" header_type="UInt64">
<UnstructuredGrid>
<Piece NumberOfPoints="{}" NumberOfCells="{}">
)",
                                sizes.points, sizes.cells);
  struct Array {
    std::string_view before, type, name;
    std::size_t bytes;
  };
  const std::string cell_data = fmt::format("</Cells>\n<CellData Scalars=\"{}\">\n", field_names.front());
  std::vector<Array> arrays{{"<Points>\n", "Float64", "Points", sizes.points * sizeof(Point)},
                            {"</Points>\n<Cells>\n", "Int32", "connectivity",
                             sizes.cells * sizes.corners_per_cell * sizeof(std::int32_t)},
                            {"", "Int32", "offsets", sizes.cells * sizeof(std::int32_t)},
                            {"", "UInt8", "types", sizes.cells}};
  for (const std::string& name : field_names)
    arrays.push_back({arrays.size() == 4 ? std::string_view(cell_data) : "", "Float64", name,
                      sizes.cells * sizeof(double)});
  std::size_t offset = 0;
  for (const Array& array : arrays) offset += size_prefix + array.bytes;
  for (const Array& array : arrays) {
    offset -= size_prefix + array.bytes;
    xml += fmt::format("{}<DataArray type=\"{}\" Name=\"{}\"{} format=\"appended\" offset=\"{}\"/>\n",
                       array.before, array.type, array.name,
                       array.name == "Points" ? " NumberOfComponents=\"3\"" : "", offset);
  }
  return xml + "</CellData>\n</Piece>\n</UnstructuredGrid>\n<AppendedData encoding=\"raw\">\n_";
}

}  // namespace bem
