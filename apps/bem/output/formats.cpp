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
  append_array(out, points);
  append_array(out, corners);
  append_array(out, ends);
  append_array(out, std::vector(mesh.cells(), mesh.corners_per_cell == 3 ? vtk_triangle : vtk_quadrangle));
  return out;
}

std::string vtu_header(const VtuGeometry& sizes, std::span<const std::string> field_names) {
  std::string xml = fmt::format(R"(<?xml version="1.0"?>
<VTKFile type="UnstructuredGrid" version="1.0" byte_order="LittleEndian" header_type="UInt64">
<UnstructuredGrid>
<Piece NumberOfPoints="{}" NumberOfCells="{}">
)",
                                sizes.points, sizes.cells);
  std::size_t offset = 0;
  const auto add_array = [&](std::string_view type, std::string_view name, std::size_t bytes,
                             std::string_view more = "") {
    xml += fmt::format("<DataArray type=\"{}\" Name=\"{}\"{} format=\"appended\" offset=\"{}\"/>\n", type,
                       name, more, offset);
    offset += size_prefix + bytes;
  };
  xml += "<Points>\n";
  add_array("Float64", "Points", sizes.points * sizeof(Point), " NumberOfComponents=\"3\"");
  xml += "</Points>\n<Cells>\n";
  add_array("Int32", "connectivity", sizes.cells * sizes.corners_per_cell * sizeof(std::int32_t));
  add_array("Int32", "offsets", sizes.cells * sizeof(std::int32_t));
  add_array("UInt8", "types", sizes.cells);
  xml += fmt::format("</Cells>\n<CellData Scalars=\"{}\">\n", field_names.front());
  for (const std::string& name : field_names) add_array("Float64", name, sizes.cells * sizeof(double));
  return xml + "</CellData>\n</Piece>\n</UnstructuredGrid>\n<AppendedData encoding=\"raw\">\n_";
}

}  // namespace bem
