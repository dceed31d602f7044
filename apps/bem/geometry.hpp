// The cells in the cluster tree's order, as values that tasks share, and the operator on them.
#pragma once

#include <bit>
#include <troth/troth.hpp>

#include "bem/numerics/single_layer.hpp"
#include "hmatrix/solver/clustering.hpp"
#include "hmatrix/solver/matrix.hpp"

namespace bem {

using hmatrix::Matrix;
using hmatrix::Vectors;

struct Geometry {
  troth::buffer<double> x, y, z, diagonal, squared_reach, area;
  troth::buffer<Corners> corners;  // Empty for the built-in seafloor, as are squared_reach and remainders.
  std::array<troth::buffer<double>, 3> remainders;
  Reach reach = Reach::narrow;

  // `triangles` has one for each cell, or none.
  static Geometry of(std::span<const Cell> cells, troth::buffer<Corners> triangles);

  [[nodiscard]] Point centre(std::size_t row) const { return {x[row], y[row], z[row]}; }
  [[nodiscard]] Cell cell(std::size_t row) const {
    if (corners.empty()) return {centre(row), area[row], diagonal[row], 0};
    return {centre(row), area[row], diagonal[row], squared_reach[row],
            Point{remainders[0][row], remainders[1][row], remainders[2][row]}};
  }
  [[nodiscard]] SingleLayer layer(double wavenumber) const {
    return {x.span(),
            y.span(),
            z.span(),
            diagonal.span(),
            area.span(),
            squared_reach.span(),
            {remainders[0].span(), remainders[1].span(), remainders[2].span()},
            corners.span(),
            wavenumber,
            reach};
  }
  [[nodiscard]] std::uint64_t checksum(std::uint64_t seed) const;
  // With the cells of former_cell().
  [[nodiscard]] Geometry former() const;
  // See `widening`. A narrow reach stays as it is.
  [[nodiscard]] Geometry widened() const;
  // `boxes` are those of the clusters' centres. With a wide reach the result holds their whole triangles,
  // since a long one passes among centres that are far from its own.
  [[nodiscard]] hmatrix::Boxes supports(const hmatrix::Tree& tree, const hmatrix::Boxes& boxes) const;
};

// The single-layer operator as a hmatrix::Operator. The unknowns are charges, and errors are those of
// densities.
template <class T, Integrals integrals = Integrals::operator_itself>
struct Layer {
  using Scalar = T;
  static constexpr bool smooth = true;
  // Its columns differ only as the cells do, and the weights say by how much.
  static constexpr bool graded = true;

  Geometry geometry;
  double wavenumber = 0;

  [[nodiscard]] OperatorBlock<T, integrals> entries(hmatrix::Block block) const {
    return {geometry.layer(wavenumber),
            {block.rows.begin, block.rows.size()},
            {block.columns.begin, block.columns.size()},
            block.side == hmatrix::Side::upper};
  }
  [[nodiscard]] double weight(std::uint32_t row) const { return 1 / geometry.area[row]; }
  [[nodiscard]] std::uint64_t identity() const {
    return geometry.checksum(std::bit_cast<std::uint64_t>(wavenumber));
  }
  [[nodiscard]] Layer<T, Integrals::former> former() const { return {geometry.former(), wavenumber}; }
  [[nodiscard]] Layer stand_in() const { return {geometry.widened(), wavenumber}; }
  [[nodiscard]] hmatrix::Boxes stand_in_boxes(const hmatrix::Tree& tree, const hmatrix::Boxes& boxes) const {
    return geometry.supports(tree, boxes);
  }
};

struct Surface {
  troth::future<hmatrix::Clusters> clusters;
  troth::future<hmatrix::Boxes> boxes;
  troth::future<Geometry> geometry;
  std::uint32_t cells = 0;
  troth::future<Mesh> mesh;  // None for the built-in seafloor.

  [[nodiscard]] bool has_triangles() const { return mesh.valid(); }
};

// Both return at once, and build the cluster tree in tasks.
Surface seafloor_surface(const hmatrix::Tree& tree);
Surface mesh_surface(const hmatrix::Tree& tree, const troth::future<Mesh>& mesh);

// A task that makes the geometry again in its own team, from the order and the mesh, which are far smaller.
troth::future<Geometry> rebuild_geometry(const Surface& surface);

}  // namespace bem
