#include "bem/numerics/single_layer.hpp"

#include <Eigen/Geometry>
#include <numbers>

#include "bem/numerics/elementary.hpp"

namespace bem {
namespace {

using Vector = Eigen::Vector3d;

constexpr double quarter_over_pi = std::numbers::inv_pi / 4;
// In distances from a triangle's centre to its farthest corner. Beyond it the one-point rule errs by under
// 1%.
constexpr double reach = 4;

Vector to_vector(const Point& point) { return {point[0], point[1], point[2]}; }

double squared_distance(const SingleLayer& layer, Index i, Index j) {
  const double x = layer.x[i] - layer.x[j];
  const double y = layer.y[i] - layer.y[j];
  const double z = layer.z[i] - layer.z[j];
  return std::fma(x, x, std::fma(y, y, z * z));
}

// The steps are template arguments so that the loop vectorises. Two cells at one place give an infinity.
template <class T, Index target_step, Index source_step>
[[gnu::always_inline]] inline void point_rule(const SingleLayer layer, Index target, Index source,
                                              double* __restrict out, Index count) {
  for (Index n = 0; n < count; ++n) {
    const double distance =
        std::sqrt(squared_distance(layer, target + n * target_step, source + n * source_step));
    const double size = quarter_over_pi / distance;
    if constexpr (is_complex<T>) {
      const auto [sine, cosine] = sine_cosine(layer.wavenumber * distance);
      out[2 * n] = size * cosine;
      out[2 * n + 1] = size * sine;
    } else {
      out[n] = size;
    }
  }
}

// (exp(i k r) - 1) / (4 pi r), in a form that does not cancel however small r is.
Complex smooth_part(double wavenumber, double distance) {
  if (distance == 0) return {0, wavenumber * quarter_over_pi};
  const auto [sine, cosine] = sine_cosine(wavenumber * distance / 2);
  return Complex(-sine, cosine) * (2 * quarter_over_pi * sine / distance);
}

template <class T>
T near_entry(const SingleLayer& layer, const Point& target, Index source, double distance) {
  const double mean = triangle_potential(layer.corners[source], target) / layer.area[source];
  if constexpr (is_complex<T>) {
    return mean + smooth_part(layer.wavenumber, distance);
  } else {
    return mean;
  }
}

// Within reach, a three-point rule for the smooth part less the one-point rule. Beyond it, half the
// triangle's second moments times the kernel's second derivatives.
template <class T>
T defect_entry(const SingleLayer& layer, Index i, Index j) {
  const Vector centre(layer.x[j], layer.y[j], layer.z[j]);
  const Vector offset = Vector(layer.x[i], layer.y[i], layer.z[i]) - centre;
  const double squared_gap = squared_distance(layer, i, j);
  const double distance = std::sqrt(squared_gap);
  if (squared_gap < layer.squared_reach[j]) {
    T defect{};
    if constexpr (is_complex<T>) {
      for (const Point& corner : layer.corners[j])
        defect += smooth_part(layer.wavenumber, (offset - (to_vector(corner) - centre) / 2).norm()) / 3.0;
      defect -= smooth_part(layer.wavenumber, distance);
    }
    return defect;
  }
  double along = 0;
  double trace = 0;
  for (const Point& corner : layer.corners[j]) {
    const Vector arm = to_vector(corner) - centre;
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
  point_rule<T, target_step, source_step>(layer, target, source, reinterpret_cast<double*>(out.data),
                                          out.rows);
  for (Index n = 0; !layer.corners.empty() && n < out.rows; ++n) {
    const Index i = target + n * target_step;
    const Index j = source + n * source_step;
    const double squared = squared_distance(layer, i, j);
    if (squared >= layer.squared_reach[j] || i == j) continue;
    out.data[n] = near_entry<T>(layer, {layer.x[i], layer.y[i], layer.z[i]}, j, std::sqrt(squared));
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

// A sum over the edges of logarithms, less the height times the solid angle.
double triangle_potential(const Corners& triangle, const Point& point) {
  std::array<Vector, 3> to;
  std::array<double, 3> distance{};
  for (std::size_t corner = 0; corner < 3; ++corner) {
    to[corner] = to_vector(triangle[corner]) - to_vector(point);
    distance[corner] = to[corner].norm();
  }
  const Vector doubled_area = (to[1] - to[0]).cross(to[2] - to[0]);
  const Vector normal = doubled_area.normalized();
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

Cell triangle_cell(const Corners& triangle) {
  const Vector a = to_vector(triangle[0]);
  const Vector b = to_vector(triangle[1]);
  const Vector c = to_vector(triangle[2]);
  const Vector middle = (a + b + c) / 3;
  const Point centre{middle.x(), middle.y(), middle.z()};
  const double area = (b - a).cross(c - a).norm() / 2;
  const double farthest =
      std::max({(a - middle).squaredNorm(), (b - middle).squaredNorm(), (c - middle).squaredNorm()});
  return {centre, area, triangle_potential(triangle, centre) / area, reach * reach * farthest};
}

Cell disc_cell(const Point& centre, double area) {
  return {centre, area, 0.5 / std::sqrt(std::numbers::pi * area), 0};
}

Complex potential_at(const SingleLayer& layer, const Point& target, Index source) {
  const double squared_gap = squared(target[0] - layer.x[source]) + squared(target[1] - layer.y[source]) +
                             squared(target[2] - layer.z[source]);
  const double distance = std::sqrt(squared_gap);
  if (!layer.corners.empty() && squared_gap < layer.squared_reach[source])
    return near_entry<Complex>(layer, target, source, distance);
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
  const auto centre = [&](Index cell) { return Vector(layer_.x[cell], layer_.y[cell], layer_.z[cell]); };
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

}  // namespace bem
