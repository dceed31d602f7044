#include "bem/numerics/single_layer.hpp"

#include <Eigen/Geometry>
#include <algorithm>
#include <array>

#include "bem/numerics/elementary.hpp"
#include "bem/numerics/former_entries.hpp"

namespace bem {
namespace {

using Vector = Eigen::Vector3d;

// In distances from a triangle's centre to its farthest corner. Beyond it the one-point rule errs by under
// 1%.
constexpr double reach = 4;
// A regular mesh has centres at exactly that distance. They are beyond it, whichever way they round.
constexpr double inside_reach = 1 - 0x1p-48;

Vector to_vector(const Point& point) { return {point[0], point[1], point[2]}; }

Place centre_of(const SingleLayer& layer, Index i) {
  const auto& [x, y, z] = layer.remainders;
  return {{layer.x[i], layer.y[i], layer.z[i]}, x.empty() ? Point{} : Point{x[i], y[i], z[i]}};
}

template <bool of_triangles = true>
double squared_distance(const SingleLayer& layer, Index i, Index j) {
  double x = layer.x[i] - layer.x[j];
  double y = layer.y[i] - layer.y[j];
  double z = layer.z[i] - layer.z[j];
  if constexpr (of_triangles) {
    x += layer.remainders[0][i] - layer.remainders[0][j];
    y += layer.remainders[1][i] - layer.remainders[1][j];
    z += layer.remainders[2][i] - layer.remainders[2][j];
  }
  return std::fma(x, x, std::fma(y, y, z * z));
}

// The steps are template arguments so that the loop vectorises. Two cells at one place give an infinity.
// Returns how many of the targets are within reach.
template <class T, bool of_triangles, Index target_step, Index source_step>
[[gnu::always_inline]] inline Index point_rule(const SingleLayer layer, Index target, Index source,
                                               double* __restrict out, Index count) {
  Index near = 0;
  for (Index n = 0; n < count; ++n) {
    const double squared_gap =
        squared_distance<of_triangles>(layer, target + n * target_step, source + n * source_step);
    if constexpr (of_triangles) near += squared_gap < layer.squared_reach[source + n * source_step] ? 1 : 0;
    const double distance = std::sqrt(squared_gap);
    const double size = quarter_over_pi / distance;
    if constexpr (is_complex<T>) {
      const auto [sine, cosine] = sine_cosine(layer.wavenumber * distance);
      out[2 * n] = size * cosine;
      out[2 * n + 1] = size * sine;
    } else {
      out[n] = size;
    }
  }
  return near;
}

// (exp(i k r) - 1) / (4 pi r), in a form that does not cancel however small r is.
Complex smooth_part(double wavenumber, double distance) {
  if (distance == 0) return {0, wavenumber * quarter_over_pi};
  const auto [sine, cosine] = sine_cosine(wavenumber * distance / 2);
  return Complex(-sine, cosine) * (2 * quarter_over_pi * sine / distance);
}

template <class T, Integrals integrals = Integrals::operator_itself>
T near_entry(const SingleLayer& layer, const Place& target, Index source, double distance) {
  const Corners& triangle = layer.corners[source];
  const double mean = (integrals == Integrals::former ? former_potential(triangle, target.rounded)
                                                      : triangle_potential(triangle, target)) /
                      layer.area[source];
  if constexpr (is_complex<T>) {
    return mean + smooth_part(layer.wavenumber, distance);
  } else {
    return mean;
  }
}

// Over a triangle whose corners are given from the target, by Radon's rule of degree 5. The smooth part has
// a cone's tip at the target, which no polynomial fits, so a triangle that is close to it is cut in four.
Complex mean_smooth_part(double wavenumber, const std::array<Vector, 3>& corners, int cuts_left = 3) {
  const auto& [a, b, c] = corners;
  const Vector middle = (a + b + c) / 3;
  const auto passes_target = [&](const Vector& corner) {
    return (corner - middle).squaredNorm() > 1.1 * middle.squaredNorm();
  };
  Complex mean;
  if (cuts_left > 0 && std::ranges::any_of(corners, passes_target)) {
    const Vector ab = (a + b) / 2;
    const Vector bc = (b + c) / 2;
    const Vector ca = (c + a) / 2;
    for (const auto& part : {std::array{a, ab, ca}, {b, bc, ab}, {c, ca, bc}, {ab, bc, ca}})
      mean += mean_smooth_part(wavenumber, part, cuts_left - 1) / 4.0;
    return mean;
  }
  mean = 0.225 * smooth_part(wavenumber, middle.norm());
  for (const double root : {std::sqrt(15.0), -std::sqrt(15.0)}) {
    for (const Vector& corner : corners)
      mean +=
          (155 + root) / 1200 * smooth_part(wavenumber, (middle + (1 - root) / 7 * (corner - middle)).norm());
  }
  return mean;
}

// Within reach, the mean of the smooth part less the one-point rule. Beyond it, half the triangle's second
// moments times the kernel's second derivatives.
template <class T>
T defect_entry(const SingleLayer& layer, Index i, Index j) {
  const Place centre = centre_of(layer, j);
  const Vector offset = to_vector(centre_of(layer, i) - centre);
  const double squared_gap = squared_distance(layer, i, j);
  const double distance = std::sqrt(squared_gap);
  if (squared_gap < layer.squared_reach[j]) {
    T defect{};
    if constexpr (is_complex<T>) {
      std::array<Vector, 3> corners;
      std::ranges::transform(layer.corners[j], corners.begin(), [&](const Point& corner) -> Vector {
        return to_vector(Place{corner} - centre) - offset;
      });
      defect = mean_smooth_part(layer.wavenumber, corners) - smooth_part(layer.wavenumber, distance);
    }
    return defect;
  }
  double along = 0;
  double trace = 0;
  for (const Point& corner : layer.corners[j]) {
    const Vector arm = to_vector(Place{corner} - centre);
    along += squared(arm.dot(offset));
    trace += arm.squaredNorm();
  }
  const double inverse = 1 / distance;
  along *= squared(inverse);
  const double size = quarter_over_pi / 24 * inverse;
  const double quadrupole = (3 * along - trace) * inverse;
  if constexpr (is_complex<T>) {
    const double k = layer.wavenumber;
    const auto [sine, cosine] = sine_cosine(k * distance);
    return size * Complex(cosine, sine) * Complex(quadrupole * inverse - k * k * along, -k * quadrupole);
  }
  return size * quadrupole * inverse;
}

template <class T, Integrals integrals, Index target_step, Index source_step>
void evaluate_line(const SingleLayer& layer, Index target, Index source, View<T> out) {
  if constexpr (integrals == Integrals::defect) {
    for (Index n = 0; n < out.rows; ++n)
      out.data[n] = defect_entry<T>(layer, target + n * target_step, source + n * source_step);
    return;
  }
  // A complex entry is written as two doubles.
  auto* const numbers = reinterpret_cast<double*>(out.data);
  const Index near =
      layer.corners.empty()
          ? point_rule<T, false, target_step, source_step>(layer, target, source, numbers, out.rows)
          : point_rule<T, true, target_step, source_step>(layer, target, source, numbers, out.rows);
  for (Index n = 0; near != 0 && n < out.rows; ++n) {
    const Index i = target + n * target_step;
    const Index j = source + n * source_step;
    const double squared = squared_distance(layer, i, j);
    if (squared >= layer.squared_reach[j] || i == j) continue;
    out.data[n] = near_entry<T, integrals>(layer, centre_of(layer, i), j, std::sqrt(squared));
  }
  // Where the line crosses the matrix's diagonal.
  const Index gap = (source - target) * (target_step - source_step);
  const Index crossings = target_step == source_step ? (source == target ? out.rows : 0) : 1;
  for (Index n = gap; n >= 0 && n < std::min(gap + crossings, out.rows); ++n) {
    out.data[n] = layer.diagonal[source + n * source_step];
    if constexpr (is_complex<T>) out.data[n].imag(layer.wavenumber * quarter_over_pi);
  }
}

}  // namespace

Cell triangle_cell(const Corners& triangle) {
  const Place centre = triangle_centre(triangle);
  const double area = triangle_area(triangle);
  double farthest = 0;
  for (const Point& corner : triangle)
    farthest = std::max(farthest, to_vector(Place{corner} - centre).squaredNorm());
  return {centre.rounded, area, triangle_potential(triangle, centre) / area,
          inside_reach * reach * reach * farthest, centre.remainder};
}

Cell disc_cell(const Point& centre, double area) {
  return {centre, area, 0.5 / std::sqrt(std::numbers::pi * area), 0};
}

Complex potential_at(const SingleLayer& layer, const Point& target, Index source) {
  const double squared_gap = to_vector(Place{target} - centre_of(layer, source)).squaredNorm();
  const double distance = std::sqrt(squared_gap);
  if (!layer.corners.empty() && squared_gap < layer.squared_reach[source])
    return near_entry<Complex>(layer, {target}, source, distance);
  // A disc's potential is nowhere above that at its centre.
  if (layer.corners.empty() && quarter_over_pi > distance * layer.diagonal[source])
    return layer.diagonal[source] + smooth_part(layer.wavenumber, distance);
  if (layer.wavenumber == 0) return quarter_over_pi / distance;
  const auto [sine, cosine] = sine_cosine(layer.wavenumber * distance);
  return Complex(cosine, sine) * (quarter_over_pi / distance);
}

template <class T, Integrals integrals>
void OperatorBlock<T, integrals>::evaluate(Index row, Index column, Direction direction, View<T> out) const {
  Index target = rows_.first + row;
  Index source = columns_.first + column;
  if (transposed_) std::swap(target, source);
  if (direction == Direction::diagonal) {
    evaluate_line<T, integrals, 1, 1>(layer_, target, source, out);
  } else if ((direction == Direction::down) != transposed_) {
    evaluate_line<T, integrals, 1, 0>(layer_, target, source, out);
  } else {
    evaluate_line<T, integrals, 0, 1>(layer_, target, source, out);
  }
}

// The sources whose reach touches the box around the targets.
template <class T, Integrals integrals>
std::vector<typename Entries<T>::Line> OperatorBlock<T, integrals>::rough_lines() const {
  std::vector<typename Entries<T>::Line> lines;
  if (layer_.corners.empty()) return lines;
  const Span targets = transposed_ ? columns_ : rows_;
  const Span sources = transposed_ ? rows_ : columns_;
  const Place origin = centre_of(layer_, targets.first);
  const auto centre = [&](Index cell) { return to_vector(centre_of(layer_, cell) - origin); };
  Eigen::AlignedBox3d box;
  for (Index n = 0; n < targets.count; ++n) box.extend(centre(targets.first + n));
  for (Index n = 0; n < sources.count; ++n) {
    if (box.squaredExteriorDistance(centre(sources.first + n)) < layer_.squared_reach[sources.first + n]) {
      lines.push_back({transposed_ ? Direction::across : Direction::down, n});
    }
  }
  return lines;
}

template class OperatorBlock<double>;
template class OperatorBlock<Complex>;
template class OperatorBlock<double, Integrals::defect>;
template class OperatorBlock<Complex, Integrals::defect>;
template class OperatorBlock<double, Integrals::former>;
template class OperatorBlock<Complex, Integrals::former>;

}  // namespace bem
