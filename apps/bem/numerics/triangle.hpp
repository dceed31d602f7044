// A triangle's centre, area and potential, to nearly all the digits of a double.
//
// They hold wherever the triangle lies, and while its longest side is within 1e10 times its width.
#pragma once

#include <array>
#include <numbers>

#include "bem/mesh.hpp"

namespace bem {

using Corners = std::array<Point, 3>;

inline constexpr double quarter_over_pi = std::numbers::inv_pi / 4;

// A point that doubles cannot hold, as a sum of two. Far from the origin, rounding would move a centre by
// much of a small cell's width.
struct Place {
  Point rounded;
  Point remainder{};
};

inline Point operator-(const Place& to, const Place& from) {
  Point step{};
  for (std::size_t axis = 0; axis < 3; ++axis)
    step[axis] = (to.rounded[axis] - from.rounded[axis]) + (to.remainder[axis] - from.remainder[axis]);
  return step;
}

// Saved factors are in the order that the rounded centres give, so their rounding must not change.
Place triangle_centre(const Corners& triangle);
double triangle_area(const Corners& triangle);
// The integral of 1 / (4 pi r) over a triangle, from a point within a few times its length.
double triangle_potential(const Corners& triangle, const Place& point);

}  // namespace bem
