// What the checks found of a solution, and whether that refuses it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string>

#include "hmatrix/solver/clustering.hpp"

namespace bem {

// What exact integrals would do to the most sensitive mode, whatever the load.
struct Sensitivity {
  double rate = 0;                // Its relative change.
  bool is_of_long_cells = false;  // Cells that are long beside the wavelength account for it.

  // From here on, a mode that the solution lacks may be much of the true one.
  static constexpr double resonant = 0.2;

  [[nodiscard]] bool is_resonant() const { return rate >= resonant && !is_of_long_cells; }
};

// Each is relative, and that of the worst right-hand side.
struct Doubts {
  double change = 0;  // That exact integrals would make, to first order.
  Sensitivity mode{};
  double rounding = 0;  // The error that comes of the entries' own last digits.
  std::uint32_t most_rounded_row = 0;

  [[nodiscard]] double quadrature_error() const {
    // Each further order of the change is within the rate times the last.
    if (!mode.is_resonant()) return change / (1 - mode.rate);
    return std::max(change / (1 - Sensitivity::resonant), std::min(mode.rate, 1.0));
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
