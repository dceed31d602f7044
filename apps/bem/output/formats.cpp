#include "bem/output/formats.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>

#include <cmath>

namespace bem {
namespace {

std::size_t base64_bytes(std::size_t bytes) { return (bytes + 2) / 3 * 4; }

void append_base64(std::string& out, std::string_view bytes) {
  constexpr std::size_t step = 3 << 20;  // whole groups of three, and few enough for an int
  for (std::size_t start = 0; start < bytes.size(); start += step) {
    const std::string_view part = bytes.substr(start, step);
    const std::size_t end = out.size();
    out.resize(end + base64_bytes(part.size()));
    EVP_EncodeBlock(reinterpret_cast<unsigned char*>(&out[end]),
                    reinterpret_cast<const unsigned char*>(part.data()), static_cast<int>(part.size()));
  }
}

template <class T>
void append_array(std::string& out, std::string_view type, std::string_view name, std::span<const T> values) {
  out += fmt::format(R"(<DataArray type="{}" Name="{}"{} format="binary">)", type, name,
                     std::is_same_v<T, Point> ? R"( NumberOfComponents="3")" : "");
  const std::uint64_t size = values.size_bytes();
  const std::string_view bytes(reinterpret_cast<const char*>(values.data()), size);
  // The size and the values are one stream, so the first byte completes the size's last group of three.
  append_base64(out, std::string(reinterpret_cast<const char*>(&size), sizeof size).append(bytes, 0, 1));
  append_base64(out, bytes.substr(std::min<std::size_t>(size, 1)));
  out += "</DataArray>\n";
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

std::vector<FilePart> cut_file(const std::string& name, std::size_t header_bytes, std::size_t value_bytes,
                               std::size_t most_bytes) {
  const std::size_t step = most_bytes - header_bytes;
  if (value_bytes <= step) return {{name, 0, value_bytes}};
  std::vector<FilePart> parts((value_bytes + step - 1) / step);
  for (std::size_t i = 0; i < parts.size(); ++i)
    parts[i] = {fmt::format("{}.{}of{}", name, i + 1, parts.size()), i * step, step};
  parts.back().bytes = value_bytes - parts.back().begin;
  return parts;
}

std::string vtu_geometry(const Mesh& mesh) {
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
  std::string out = fmt::format(R"(<?xml version="1.0"?>
<VTKFile type="UnstructuredGrid" version="1.0" byte_order="LittleEndian" header_type="UInt64">
<UnstructuredGrid>
<Piece NumberOfPoints="{}" NumberOfCells="{}">
<Points>
)",
                                points.size(), mesh.cells());
  append_array<Point>(out, "Float64", "Points", points);
  out += "</Points>\n<Cells>\n";
  append_array<std::int32_t>(out, "Int32", "connectivity", corners);
  append_array<std::int32_t>(out, "Int32", "offsets", ends);
  const std::vector types(mesh.cells(), mesh.corners_per_cell == 3 ? vtk_triangle : vtk_quadrangle);
  append_array<std::uint8_t>(out, "UInt8", "types", types);
  out += "</Cells>\n";
  return out;
}

std::string vtu_fields_header(std::string_view shown) {
  return fmt::format("<CellData Scalars=\"{}\">\n", shown);
}

std::string vtu_field(std::string_view name, std::span<const double> values) {
  std::string out;
  append_array(out, "Float64", name, values);
  return out;
}

std::size_t vtu_field_bytes(std::string_view name, std::size_t cells) {
  return vtu_field(name, {}).size() - base64_bytes(sizeof(std::uint64_t)) +
         base64_bytes(sizeof(std::uint64_t) + cells * sizeof(double));
}

}  // namespace bem
