// The defect D: what exact integrals would add to the matrix A.
#pragma once

#include "bem/geometry.hpp"
#include "hmatrix/solver/multiply.hpp"

namespace bem {

template <class T>
using Defect = Layer<T, Integrals::defect>;

// Of its blocks, and of solves for its products.
inline constexpr double defect_tolerance = 3e-2;

template <class T>
Defect<T> defect_of_layer(const Layer<T>& layer) {
  return {layer.geometry, layer.wavenumber};
}

// Returns at once.
template <class T>
hmatrix::Hierarchy<Defect<T>> defect_of(const hmatrix::Hierarchy<Layer<T>>& matrix) {
  hmatrix::Hierarchy<Defect<T>> defect{matrix.layout, matrix.hints,
                                       troth::spawn<defect_of_layer<T>>(matrix.op), matrix.boxes};
  for (const auto& copy : matrix.copies) {
    const troth::team machine = troth::part(defect.copies.size(), matrix.copies.size());
    defect.copies.push_back(troth::spawn<defect_of_layer<T>>({.team = machine}, copy));
  }
  return defect;
}

// Weights for the charges from row `first` on, with which their norm is the density's over the surface.
inline auto by_area(const Geometry& geometry, std::uint32_t first) {
  return [&geometry, first](std::uint32_t i) { return 1 / std::sqrt(geometry.area[first + i]); };
}

}  // namespace bem
