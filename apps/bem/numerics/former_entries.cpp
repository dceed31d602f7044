#include "bem/numerics/former_entries.hpp"

#include <Eigen/Geometry>

#include "bem/numerics/elementary.hpp"

namespace bem {

double former_potential(const Corners& triangle, const Point& point) {
  std::array<Eigen::Vector3d, 3> to;
  std::array<double, 3> distance{};
  for (std::size_t corner = 0; corner < 3; ++corner) {
    to[corner] = Eigen::Vector3d(triangle[corner].data()) - Eigen::Vector3d(point.data());
    distance[corner] = to[corner].norm();
  }
  const Eigen::Vector3d doubled_area = (to[1] - to[0]).cross(to[2] - to[0]);
  const Eigen::Vector3d normal = doubled_area.normalized();
  double integral = 0;
  double cosine_part = distance[0] * distance[1] * distance[2];
  for (std::size_t from = 0; from < 3; ++from) {
    const std::size_t next = (from + 1) % 3;
    const double length = (to[next] - to[from]).norm();
    const double around = distance[from] + distance[next];
    // On the edge itself the logarithm is infinite, but its factor is zero.
    if (around - length > 1e-15 * around) {
      integral +=
          to[from].cross(to[next]).dot(normal) / length * logarithm((around + length) / (around - length));
    }
    cosine_part += to[from].dot(to[next]) * distance[(from + 2) % 3];
  }
  const double sine_part = std::abs(to[0].dot(doubled_area));
  if (sine_part > 0) integral -= std::abs(to[0].dot(normal)) * 2 * angle(sine_part, cosine_part);
  return integral * quarter_over_pi;
}

Cell former_cell(const Corners& triangle) {
  const Eigen::Vector3d a(triangle[0].data());
  const Eigen::Vector3d b(triangle[1].data());
  const Eigen::Vector3d c(triangle[2].data());
  const Point centre = triangle_centre(triangle).rounded;
  const Eigen::Vector3d middle(centre.data());
  const double area = (b - a).cross(c - a).norm() / 2;
  const double farthest =
      std::max({(a - middle).squaredNorm(), (b - middle).squaredNorm(), (c - middle).squaredNorm()});
  return {centre, area, former_potential(triangle, centre) / area, 16 * farthest};
}

}  // namespace bem
