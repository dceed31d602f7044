// What the checks found of a solution, and whether that refuses it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "hmatrix/solver/clustering.hpp"

namespace bem {

// Each is relative, and that of the worst right-hand side.
struct Doubts {
  double change = 0;     // That exact integrals would make, to first order.
  double resonance = 0;  // The change that they would make to the most sensitive mode, whatever the load.
  double rounding = 0;   // The error that comes of the entries' own last digits.
  std::uint32_t most_rounded_row = 0;

  // From here on, a mode that the solution lacks may be much of the true one.
  static constexpr double resonant = 0.2;

  [[nodiscard]] double quadrature_error() const {
    // Each further order of the change is within `resonance` times the last.
    const double all_orders = change / (1 - std::min(resonance, resonant));
    return resonance < resonant ? all_orders : std::max(all_orders, std::min(resonance, 1.0));
  }
};

struct Limits {
  double frequency = 0;
  double tolerance = 0;
  double max_quadrature_error = 0;
};

std::string name_of_system(double frequency);

// Why the solution cannot be trusted, or "".
std::string objection_to(const Doubts& doubts, const Limits& limits, const hmatrix::Clusters& clusters);

}  // namespace bem
