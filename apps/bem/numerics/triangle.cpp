#include "bem/numerics/triangle.hpp"

#include <algorithm>

#include "bem/numerics/elementary.hpp"

namespace bem {
namespace {

// Eigen has no arithmetic in Quads.
template <class Real>
struct Arrow {
  Real x, y, z;

  static Arrow to(const Point& point) { return {point[0], point[1], point[2]}; }
  Arrow operator-(const Arrow& b) const { return {x - b.x, y - b.y, z - b.z}; }
  [[nodiscard]] Real dot(const Arrow& b) const { return x * b.x + y * b.y + z * b.z; }
  [[nodiscard]] Arrow cross(const Arrow& b) const {
    return {y * b.z - z * b.y, z * b.x - x * b.z, x * b.y - y * b.x};
  }
  [[nodiscard]] Real length() const { return square_root(dot(*this)); }
};

// Side i goes from corner i to the next.
template <class Real>
std::array<Arrow<Real>, 3> sides_of(const Corners& triangle) {
  const auto corner = [&](std::size_t which) { return Arrow<Real>::to(triangle[which]); };
  return {corner(1) - corner(0), corner(2) - corner(1), corner(0) - corner(2)};
}

// An area and a potential are sums of terms that exceed them by the triangle's length over its width. So
// compute(sides) gets numbers with that many digits to spare.
template <class Compute>
double with_enough_digits(const Corners& triangle, const Compute& compute) {
  const auto sides = sides_of<double>(triangle);
  const auto& [a, b, c] = sides;
  const double aspect = std::max({a.dot(a), b.dot(b), c.dot(c)}) / a.cross(b).length();
  if (aspect <= 8) return compute(sides);
  if (aspect <= 8 * 2048) return static_cast<double>(compute(sides_of<long double>(triangle)));
  return static_cast<double>(compute(sides_of<Quad>(triangle)));
}

// A sum over the sides of logarithms, less the height times the solid angle.
template <class Real>
Real integral_of_inverse_distance(const Corners& triangle, const std::array<Arrow<Real>, 3>& sides,
                                  const Place& point) {
  using Vector = Arrow<Real>;
  std::array<Vector, 3> to{};
  std::array<Real, 3> distance{};
  for (std::size_t corner = 0; corner < 3; ++corner) {
    to[corner] = Vector::to(triangle[corner]) - Vector::to(point.rounded) - Vector::to(point.remainder);
    distance[corner] = to[corner].length();
  }
  const Vector normal = sides[0].cross(sides[1]);
  const Real to_unit = 1 / normal.length();
  // A thin triangle's normal has lost digits, so the height is found from the line of its longest side.
  const auto* const longest =
      std::ranges::max_element(sides, {}, [](const Vector& side) { return side.dot(side); });
  const Real height =
      to[longest - sides.data()].cross(*longest).cross(normal).length() * to_unit / longest->length();
  Real integral = 0;
  // A complex number whose angle is half of the solid one.
  Real cosine = 1;
  Real sine = 0;
  for (std::size_t from = 0; from < 3; ++from) {
    const std::size_t next = (from + 1) % 3;
    const Vector swept = to[from].cross(sides[from]);
    const Real product = distance[from] * distance[next];
    const Real overlap = to[from].dot(to[next]);
    // product + overlap, which cancels beside the side. Twice this is around^2 - length^2.
    const Real opening = overlap >= 0 ? product + overlap : swept.dot(swept) / (product - overlap);
    const Real length = sides[from].length();
    // On the side itself the logarithm is infinite, but its factor is zero.
    if (opening < 1e-100 * length * length) continue;
    const Real around = distance[from] + distance[next];
    const Real turned = swept.dot(normal) * to_unit;
    integral += turned / length * logarithm((around + length) * (around + length) / (2 * opening));
    const Real ahead = opening + height * around;
    const Real shrink = 1 / (ahead + magnitude(turned));
    const Real last_cosine = cosine;
    cosine = (cosine * ahead - sine * turned) * shrink;
    sine = (sine * ahead + last_cosine * turned) * shrink;
  }
  return height == 0 ? integral : integral - 2 * height * angle(magnitude(sine), cosine);
}

}  // namespace

Place triangle_centre(const Corners& triangle) {
  const auto& [a, b, c] = triangle;
  Place centre{};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    const double rounded = centre.rounded[axis] = (a[axis] + b[axis] + c[axis]) / 3;
    centre.remainder[axis] = static_cast<double>(Quad{a[axis]} + b[axis] + c[axis] - 3 * Quad{rounded}) / 3;
  }
  return centre;
}

double triangle_area(const Corners& triangle) {
  return with_enough_digits(triangle,
                            [](const auto& sides) { return sides[0].cross(sides[1]).length() / 2; });
}

double triangle_potential(const Corners& triangle, const Place& point) {
  return quarter_over_pi * with_enough_digits(triangle, [&](const auto& sides) {
           return integral_of_inverse_distance(triangle, sides, point);
         });
}

}  // namespace bem
