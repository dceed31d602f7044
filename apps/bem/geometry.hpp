// The cells in the cluster tree's order, as values that tasks share, and the operator on them.
#pragma once

#include <troth/troth.hpp>

#include "bem/numerics/single_layer.hpp"
#include "hmatrix/solver/clustering.hpp"
#include "hmatrix/solver/matrix.hpp"

namespace bem {

using hmatrix::Matrix;
using hmatrix::Vectors;

struct Geometry {
  troth::buffer<double> x, y, z, diagonal, squared_reach, area;
  troth::buffer<Corners> corners;  // Empty for the built-in seafloor, as is squared_reach.

  // `triangles` has one for each cell, or none.
  static Geometry of(std::span<const Cell> cells, troth::buffer<Corners> triangles);

  [[nodiscard]] Point centre(std::size_t row) const { return {x[row], y[row], z[row]}; }
  [[nodiscard]] Cell cell(std::size_t row) const {
    return {centre(row), area[row], diagonal[row], corners.empty() ? 0 : squared_reach[row]};
  }
  [[nodiscard]] SingleLayer layer(double wavenumber) const {
    return {x.span(),    y.span(),       z.span(),  diagonal.span(), squared_reach.span(),
            area.span(), corners.span(), wavenumber};
  }
};

// The single-layer operator as a hmatrix::Operator. The unknowns are charges, and errors are those of
// densities.
template <class T, Integrals integrals = Integrals::operator_itself>
struct Layer {
  using Scalar = T;
  static constexpr bool smooth = true;  // The kernel is analytic, and each block names its rough lines.

  Geometry geometry;
  double wavenumber = 0;

  [[nodiscard]] OperatorBlock<T, integrals> entries(hmatrix::Block block) const {
    return {geometry.layer(wavenumber),
            {block.rows.begin, block.rows.size()},
            {block.columns.begin, block.columns.size()},
            block.side == hmatrix::Side::upper};
  }
  [[nodiscard]] double weight(std::uint32_t row) const { return 1 / geometry.area[row]; }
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
