// The built-in seafloor: ridges and one seamount, on a jittered grid that is one metre wide at any size.
// It is smooth and has areas, which the calibrated job's seafloor has no need of.
#pragma once

#include <cstdint>

#include "bem/mesh.hpp"
#include "bem/numerics/single_layer.hpp"

namespace bem {

class Seafloor {
 public:
  explicit Seafloor(std::uint32_t cells);

  [[nodiscard]] Point centre(std::uint32_t cell) const;
  [[nodiscard]] Cell cell_at(const Point& centre) const;
  // The grid's squares, for pictures and for right-hand sides given at points.
  [[nodiscard]] Mesh mesh() const;
  // The right-hand side of Laplace's equation when the user gives none.
  static double potential(const Point& point);

 private:
  std::uint32_t cells_;
  std::uint32_t width_ = 1;
};

}  // namespace bem
