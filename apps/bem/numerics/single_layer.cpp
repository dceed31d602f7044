#include "bem/numerics/single_layer.hpp"

#include <Eigen/Geometry>
#include <algorithm>
#include <array>

#include "bem/numerics/elementary.hpp"
#include "bem/numerics/former_entries.hpp"
#include "bem/numerics/needles.hpp"

namespace bem {
namespace {

using Vector = Eigen::Vector3d;

// In distances from a triangle's centre to its farthest corner. Beyond it the one-point rule errs by under
// 1%.
constexpr double reach = 4;
// A regular mesh has centres at exactly that distance. They are beyond it, whichever way they round.
constexpr double inside_reach = 1 - 0x1p-48;
// In diameters of a block's targets.
constexpr double beside = 1.0 / 16;
// A grid has 56, and soundings at random about 120.
constexpr double most_cells_in_narrow_reach = 250;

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

struct FourComplex {
  Four real, imag;

  [[nodiscard]] Complex operator[](Index lane) const { return {real[lane], imag[lane]}; }
};

// (exp(i k r) - 1) / (4 pi r), in a form that does not cancel however small r is.
[[gnu::always_inline]] inline FourComplex smooth_parts(double wavenumber, Four squared_distances) {
  const Four distances = _mm256_sqrt_pd(squared_distances);
  const Four halves = wavenumber * distances / 2;
  Four sines{};
  Four cosines{};
  for (int lane = 0; lane < 4; ++lane) {
    const auto [sine, cosine] = sine_cosine(halves[lane]);
    sines[lane] = sine;
    cosines[lane] = cosine;
  }
  const Four sizes = 2 * quarter_over_pi * sines / distances;
  return {distances == 0 ? Four{} : -sines * sizes,
          distances == 0 ? _mm256_set1_pd(wavenumber * quarter_over_pi) : cosines * sizes};
}

Complex smooth_part(double wavenumber, double squared_distance) {
  return smooth_parts(wavenumber, _mm256_set1_pd(squared_distance))[0];
}

// The mean of 1 / (4 pi r), in closed form.
template <Integrals integrals = Integrals::operator_itself>
double closed_mean(const SingleLayer& layer, const Place& target, Index source) {
  const Corners& triangle = layer.corners[source];
  return (integrals == Integrals::former ? former_potential(triangle, target.rounded)
                                         : triangle_potential(triangle, target)) /
         layer.area[source];
}

// Up to four consecutive entries of a line.
struct Group {
  Index first, count;
  Lanes near;                 // The target is within the source's reach.
  Arrows rounded, remainder;  // Of the targets' centres.
  Four squared_gap;
};

// Calls visit(group) for those with a lane that is near.
template <Index target_step, Index source_step, class Visit>
[[gnu::always_inline]] inline void for_each_near(const SingleLayer layer, Index target, Index source,
                                                 Index length, const Visit& visit) {
  for (Index first = 0; first < length; first += 4) {
    const Index count = std::min<Index>(length - first, 4);
    const Lanes in_line = Lanes{0, 1, 2, 3} < count;
    const Index i = target + first * target_step;
    const Index j = source + first * source_step;
    const auto load = [&](const auto& values, Index from, Index step) {
      return step == 0 ? _mm256_set1_pd(values[from])
                       : _mm256_maskload_pd(&values[from], std::bit_cast<__m256i>(in_line));
    };
    const auto arrows = [&](const std::array<std::span<const double>, 3>& axes, Index from, Index step) {
      return Arrows{load(axes[0], from, step), load(axes[1], from, step), load(axes[2], from, step)};
    };
    const Arrows rounded = arrows({layer.x, layer.y, layer.z}, i, target_step);
    const Arrows remainder = arrows(layer.remainders, i, target_step);
    // With the bits of squared_distance().
    const Four squared_gap = ((rounded - arrows({layer.x, layer.y, layer.z}, j, source_step)) +
                              (remainder - arrows(layer.remainders, j, source_step)))
                                 .square();
    const Lanes near = in_line & (squared_gap < load(layer.squared_reach, j, source_step));
    if (any(near)) visit(Group{first, count, near, rounded, remainder, squared_gap});
  }
}

template <Index source_step>
[[gnu::always_inline]] inline FourTriangles triangles_of(const SingleLayer& layer, Index source,
                                                         const Group& group) {
  const auto corner = [&](std::size_t which) {
    const auto of = [&](Index lane) -> const Point& {
      return layer.corners[source + (group.first + std::min(lane, group.count - 1)) * source_step][which];
    };
    const auto axis = [&](std::size_t k) { return Four{of(0)[k], of(1)[k], of(2)[k], of(3)[k]}; };
    return Arrows{axis(0), axis(1), axis(2)};
  };
  return {corner(0), corner(1), corner(2)};
}

// Replaces the entries of a line whose targets are within reach, but for the matrix's diagonal. A narrow
// reach has few, and keeps the closed form's bits.
template <class T, Integrals integrals, Index target_step, Index source_step>
void integrate_near(const SingleLayer layer, Index target, Index source, View<T> out) {
  Needles needles(layer.corners[source]);
  for_each_near<target_step, source_step>(layer, target, source, out.rows, [&](const Group& group) {
    Four means{};
    if (layer.reach != Reach::narrow) {
      if constexpr (source_step != 0) needles.take(triangles_of<source_step>(layer, source, group));
      means = needles.means(group.rounded, group.remainder, group.near);
    }
    FourComplex smooth{};
    if constexpr (is_complex<T>) {
      smooth = smooth_parts(layer.wavenumber, group.squared_gap);
    } else {
      _mm256_maskstore_pd(out.data + group.first, std::bit_cast<__m256i>(group.near), means);
      if (!any(group.near & (means == 0))) return;
    }
    for (Index lane = 0; lane < group.count; ++lane) {
      const Index i = target + (group.first + lane) * target_step;
      const Index j = source + (group.first + lane) * source_step;
      if (group.near[lane] == 0 || i == j) continue;
      const double mean =
          means[lane] != 0 ? means[lane] : closed_mean<integrals>(layer, centre_of(layer, i), j);
      out.data[group.first + lane] = to_scalar<T>(mean + smooth[lane]);
    }
  });
}

// Adds `share` of the mean over triangles whose corners are given from the target, by Radon's rule of
// degree 5. The smooth part has a cone's tip at the target, which no polynomial fits, so a triangle that is
// close to it is cut in four.
void add_smooth_mean(FourComplex& sum, double wavenumber, const FourTriangles& corners, Lanes wanted,
                     double share = 1) {
  const auto& [a, b, c] = corners;
  const Arrows middle = (a + b + c) * (1.0 / 3);
  Lanes passes_target{};
  for (const Arrows& corner : corners) passes_target |= (corner - middle).square() > 1.1 * middle.square();
  if (share > 1.0 / 64 && any(wanted & passes_target)) {
    const Arrows ab = (a + b) * 0.5;
    const Arrows bc = (b + c) * 0.5;
    const Arrows ca = (c + a) * 0.5;
    for (const FourTriangles& part : {FourTriangles{a, ab, ca}, {b, bc, ab}, {c, ca, bc}, {ab, bc, ca}})
      add_smooth_mean(sum, wavenumber, part, wanted & passes_target, share / 4);
    wanted &= ~passes_target;
    if (!any(wanted)) return;
  }
  std::array<Four, 7> squares{middle.square()};
  std::array<double, 7> weights{0.225};
  for (std::size_t node = 1; const double root : {std::sqrt(15.0), -std::sqrt(15.0)}) {
    for (const Arrows& corner : corners) {
      squares[node] = (middle + (corner - middle) * ((1 - root) / 7)).square();
      weights[node++] = (155 + root) / 1200;
    }
  }
  for (std::size_t node = 0; node < squares.size(); ++node) {
    const Four weight = wanted ? _mm256_set1_pd(share * weights[node]) : Four{};
    const FourComplex part = smooth_parts(wavenumber, squares[node]);
    sum = {fused(weight, part.real, sum.real), fused(weight, part.imag, sum.imag)};
  }
}

// Within reach, the defect is the mean of the smooth part less the one-point rule.
template <Index target_step, Index source_step>
void near_defect(const SingleLayer layer, Index target, Index source, View<Complex> out) {
  for_each_near<target_step, source_step>(layer, target, source, out.rows, [&](const Group& group) {
    FourTriangles corners = triangles_of<source_step>(layer, source, group);
    for (Arrows& corner : corners) corner = corner - group.rounded - group.remainder;
    const FourComplex at_centre = smooth_parts(layer.wavenumber, group.squared_gap);
    FourComplex defect{-at_centre.real, -at_centre.imag};
    add_smooth_mean(defect, layer.wavenumber, corners, group.near);
    for (Index lane = 0; lane < group.count; ++lane) {
      if (group.near[lane] != 0) out.data[group.first + lane] = defect[lane];
    }
  });
}

// Beyond it, half the triangle's second moments times the kernel's second derivatives. It vectorises as
// point_rule() does, and leaves 0 within reach.
template <class T, Index target_step, Index source_step>
void far_defect(const SingleLayer layer, Index target, Index source, double* __restrict out, Index count) {
  const auto centre_at = [&](Index i) {
    return Place{{layer.x[i], layer.y[i], layer.z[i]},
                 {layer.remainders[0][i], layer.remainders[1][i], layer.remainders[2][i]}};
  };
  const auto dot = [](const Point& a, const Point& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; };
  for (Index n = 0; n < count; ++n) {
    const Index i = target + n * target_step;
    const Index j = source + n * source_step;
    const Point offset = centre_at(i) - centre_at(j);
    double along = 0;
    double trace = 0;
    for (const Point& corner : layer.corners[j]) {
      const Point arm = Place{corner} - centre_at(j);
      along += squared(dot(arm, offset));
      trace += dot(arm, arm);
    }
    const double squared_gap = squared_distance(layer, i, j);
    const double distance = std::sqrt(squared_gap);
    const double reciprocal = 1 / distance;
    const double inverse = squared_gap < layer.squared_reach[j] ? 0 : reciprocal;
    along *= squared(inverse);
    const double size = quarter_over_pi / 24 * inverse;
    const double quadrupole = (3 * along - trace) * inverse;
    if constexpr (is_complex<T>) {
      const double k = layer.wavenumber;
      const auto [sine, cosine] = sine_cosine(k * distance);
      const double real = quadrupole * inverse - k * k * along;
      out[2 * n] = size * (cosine * real + sine * k * quadrupole);
      out[2 * n + 1] = size * (sine * real - cosine * k * quadrupole);
    } else {
      out[n] = size * quadrupole * inverse;
    }
  }
}

template <class T, Integrals integrals, Index target_step, Index source_step>
void evaluate_line(const SingleLayer& layer, Index target, Index source, View<T> out) {
  // A complex entry is written as two doubles.
  auto* const numbers = reinterpret_cast<double*>(out.data);
  if constexpr (integrals == Integrals::defect) {
    far_defect<T, target_step, source_step>(layer, target, source, numbers, out.rows);
    if constexpr (is_complex<T>) near_defect<target_step, source_step>(layer, target, source, out);
    return;
  }
  const Index near =
      layer.corners.empty()
          ? point_rule<T, false, target_step, source_step>(layer, target, source, numbers, out.rows)
          : point_rule<T, true, target_step, source_step>(layer, target, source, numbers, out.rows);
  if (near != 0) integrate_near<T, integrals, target_step, source_step>(layer, target, source, out);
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

Reach typical_reach(const SingleLayer& layer) {
  // The cells within each reach, if they were all like its own. One sliver cannot count for more than all.
  const auto cells = static_cast<double>(layer.corners.size());
  double within = 0;
  for (std::size_t i = 0; i < layer.corners.size(); ++i)
    within += std::min(cells, std::numbers::pi * layer.squared_reach[i] / layer.area[i]);
  return within > most_cells_in_narrow_reach * cells ? Reach::wide : Reach::narrow;
}

Complex potential_at(const SingleLayer& layer, const Point& target, Index source) {
  const double squared_gap = to_vector(Place{target} - centre_of(layer, source)).squaredNorm();
  const double distance = std::sqrt(squared_gap);
  if (!layer.corners.empty() && squared_gap < layer.squared_reach[source]) {
    const Four means = layer.reach == Reach::narrow
                           ? Four{}
                           : Needles(layer.corners[source]).means(Arrows::to(target), {}, ~Lanes{});
    return (means[0] != 0 ? means[0] : closed_mean(layer, {target}, source)) +
           smooth_part(layer.wavenumber, squared_gap);
  }
  // A disc's potential is nowhere above that at its centre.
  if (layer.corners.empty() && quarter_over_pi > distance * layer.diagonal[source])
    return layer.diagonal[source] + smooth_part(layer.wavenumber, squared_gap);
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

// The sources whose reach touches the box around the targets. But a wide reach may hold the whole box, and a
// widened one has no edge to speak of. Such a line is smooth unless its triangle lies beside the box.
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
  const auto is_rough = [&](Index source) {
    const Vector middle = centre(source);
    if (box.squaredExteriorDistance(middle) >= layer_.squared_reach[source]) return false;
    if (layer_.reach == Reach::narrow) return true;
    const Vector farthest = (box.max() - middle).cwiseMax(middle - box.min());
    if (layer_.reach == Reach::wide && farthest.squaredNorm() >= layer_.squared_reach[source]) return true;
    if (integrals == Integrals::defect) return false;
    Eigen::AlignedBox3d triangle;
    for (const Point& corner : layer_.corners[source]) triangle.extend(to_vector(Place{corner} - origin));
    return box.squaredExteriorDistance(triangle) < squared(beside) * box.diagonal().squaredNorm();
  };
  for (Index n = 0; n < sources.count; ++n) {
    if (is_rough(sources.first + n)) lines.push_back({transposed_ ? Direction::across : Direction::down, n});
  }
  return lines;
}

// Each rough line may add one to the rank, and the crosses' cost grows as its square.
template <class T, Integrals integrals>
bool OperatorBlock<T, integrals>::is_quicker_in_full() const {
  return layer_.reach == Reach::wide &&
         squared(static_cast<double>(rough_lines().size())) > 4.0 * static_cast<double>(this->columns());
}

template class OperatorBlock<double>;
template class OperatorBlock<Complex>;
template class OperatorBlock<double, Integrals::defect>;
template class OperatorBlock<Complex, Integrals::defect>;
template class OperatorBlock<double, Integrals::former>;
template class OperatorBlock<Complex, Integrals::former>;

}  // namespace bem
