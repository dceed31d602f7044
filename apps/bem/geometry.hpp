// The cells in the cluster tree's order, as values that tasks share.
#pragma once

#include <troth/troth.hpp>

#include "bem/numerics/single_layer.hpp"
#include "hmatrix/assembly.hpp"

namespace bem {

struct Geometry {
  troth::buffer<std::uint32_t> order;  // Row i of the matrix is cell order[i].
  troth::buffer<double> x, y, z, diagonal, squared_reach, area;
  troth::buffer<Corners> corners;  // Empty for the built-in seafloor.
  hmatrix::Boxes boxes;
  double largest_area = 0;

  [[nodiscard]] SingleLayer layer(double wavenumber) const {
    return {x.span(),    y.span(),       z.span(),  diagonal.span(), squared_reach.span(),
            area.span(), corners.span(), wavenumber};
  }
};

// Both return at once, and build the cluster tree in tasks.
troth::future<Geometry> seafloor_geometry(const hmatrix::Tree& tree);
troth::future<Geometry> mesh_geometry(const hmatrix::Tree& tree, const Mesh& mesh);

}  // namespace bem
