#include "bem/doubts.hpp"

#include <fmt/format.h>

namespace bem {

std::string name_of_system(double frequency) {
  return frequency == 0 ? "the system" : fmt::format("the system at {:g} Hz", frequency);
}

std::string objection_to(const Doubts& doubts, const Limits& limits, const hmatrix::Clusters& clusters) {
  if (!(doubts.quadrature_error() <= limits.max_quadrature_error)) {
    return fmt::format(
        "the solution of {} is inaccurate: exact integrals {} change it by about {:.0f}%. {}; refine the "
        "mesh, "
        "or accept the error with --max-quadrature-error",
        name_of_system(limits.frequency), doubts.mode.is_resonant() ? "could" : "would",
        100 * doubts.quadrature_error(),
        limits.frequency == 0 ? "The cells are too large for the gaps between them"
        : doubts.mode.is_of_long_cells
            ? "Some cells are too long for its wavelength"
            : "This frequency is near a resonance of a closed surface, or the cells are too "
              "coarse for its wavelength or for the gaps between them");
  }
  if (!(doubts.rounding <= limits.tolerance)) {
    return fmt::format(
        "{} cannot be solved to tolerance {:g}: cell {} is so narrow, or so near another, that the last "
        "digits "
        "of the matrix change the solution by {:.1e}; merge the points that nearly coincide, or raise "
        "--tolerance",
        name_of_system(limits.frequency), limits.tolerance, clusters.order[doubts.most_rounded_row] + 1,
        doubts.rounding);
  }
  return "";
}

}  // namespace bem
