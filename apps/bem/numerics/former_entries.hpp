// A triangle's numbers as releases up to 180993d5 rounded them. They are wrong for thin triangles, and
// nothing is solved with them. The factors that those releases saved are known by a hash of these bits.
#pragma once

#include "bem/numerics/single_layer.hpp"

namespace bem {

double former_potential(const Corners& triangle, const Point& point);
Cell former_cell(const Corners& triangle);

}  // namespace bem
