// The potential of triangles from points that are some way off, in units of the shortest side. That is nearly
// all of a needle's reach. It is found four at a time, in doubles.
//
// The closed form of triangle_potential() sums terms that exceed it by the distance over the width, so it
// needs wider numbers. Here a needle is a fan of rays from its apex to its short side. Each ray has a closed
// form in which little cancels, and Gauss's rule sums the rays. That rule's error falls as a power of the
// short side over the distance, which says beforehand how many rays give 14 digits.
//
// Invariant: a lane's bits do not depend on the other lanes.
#pragma once

#include <immintrin.h>

#include <span>

#include "bem/numerics/elementary.hpp"
#include "bem/numerics/triangle.hpp"

namespace bem {

using Four = __m256d;
using Lanes = decltype(Four{} < Four{});  // All ones where a comparison holds.

inline bool any(Lanes lanes) { return _mm256_movemask_pd(std::bit_cast<Four>(lanes)) != 0; }
inline Four fused(Four a, Four b, Four c) { return _mm256_fmadd_pd(a, b, c); }

struct Arrows {
  Four x, y, z;

  static Arrows to(const Point& point) {
    return {_mm256_set1_pd(point[0]), _mm256_set1_pd(point[1]), _mm256_set1_pd(point[2])};
  }
  Arrows operator+(const Arrows& b) const { return {x + b.x, y + b.y, z + b.z}; }
  Arrows operator-(const Arrows& b) const { return {x - b.x, y - b.y, z - b.z}; }
  Arrows operator*(double factor) const { return {x * factor, y * factor, z * factor}; }
  [[nodiscard]] Four dot(const Arrows& b) const { return fused(x, b.x, fused(y, b.y, z * b.z)); }
  [[nodiscard]] Four square() const { return dot(*this); }
  [[nodiscard]] Arrows cross(const Arrows& b) const {
    return {y * b.z - z * b.y, z * b.x - x * b.z, x * b.y - y * b.x};
  }
  [[nodiscard]] Arrows unless(Lanes lanes, const Arrows& b) const {
    return {lanes ? b.x : x, lanes ? b.y : y, lanes ? b.z : z};
  }
};

using FourTriangles = std::array<Arrows, 3>;

class Needles {
 public:
  // In every lane.
  explicit Needles(const Corners& triangle) {
    take({Arrows::to(triangle[0]), Arrows::to(triangle[1]), Arrows::to(triangle[2])});
  }

  // A lane may hold any triangle.
  void take(const FourTriangles& triangles) {
    const auto& [a, b, c] = triangles;
    rule_ = nullptr;
    const Four facing_a = (c - b).square();
    const Four facing_b = (a - c).square();
    const Four facing_c = (b - a).square();
    const Lanes is_b = (facing_b < facing_a) & (facing_b <= facing_c);
    const Lanes is_c = (facing_c < facing_a) & ~is_b;
    apex_ = a.unless(is_b, b).unless(is_c, c);
    const Arrows left = b.unless(is_b, a);
    const Arrows right = c.unless(is_c, a);
    half_side_ = (right - left) * 0.5;
    median_ = left - apex_ + half_side_;
    squared_side_ = 4 * half_side_.square();
    squared_median_ = median_.square();
  }

  // The means of 1 / (4 pi r) from the points `rounded` + `remainder`, in the lanes that are `wanted`. It is
  // 0 in the others, and where the point is too close to the triangle.
  [[gnu::always_inline]] Four means(const Arrows& rounded, const Arrows& remainder, Lanes wanted) {
    const Arrows to = rounded - apex_ + remainder;
    const Four squared_distance = to.square();
    // The square of the distance to the median, times the median's.
    const Four along = to.dot(median_);
    const Four foot = along < 0 ? Four{} : along > squared_median_ ? squared_median_ : along;
    const Four clearance = fused(foot, foot - 2 * along, squared_distance * squared_median_);
    wanted &= clearance > least_clearance * least_clearance * squared_median_ * squared_median_;
    Four result{};
    for (const Rule& rule : rules) {
      const Lanes fit =
          wanted & (clearance > rule.clearance * rule.clearance * squared_side_ * squared_median_);
      if (!any(fit)) continue;
      if (rule_ != &rule) lay_rays(rule);
      result = fit ? sum_rays(to, squared_distance) : result;
      wanted &= ~fit;
      if (!any(wanted)) break;
    }
    return result;
  }

 private:
  // In medians. Rounding moves a ray by 1e-16 of its length, which nearer than this would cost the 13th
  // digit.
  static constexpr double least_clearance = 0x1p-9;

  struct Node {
    double place, weight;
  };
  // Gauss's, on [-1, 1]. Each node has a mirror image.
  static constexpr std::array<Node, 11> nodes{{{0.5773502691896257, 1.0},
                                               {0.0, 0.8888888888888888},
                                               {0.7745966692414834, 0.5555555555555556},
                                               {0.0, 0.5688888888888889},
                                               {0.5384693101056831, 0.47862867049936647},
                                               {0.906179845938664, 0.23692688505618908},
                                               {0.14887433898163122, 0.29552422471475287},
                                               {0.4333953941292472, 0.26926671930999635},
                                               {0.6794095682990244, 0.21908636251598204},
                                               {0.8650633666889845, 0.1494513491505806},
                                               {0.9739065285171717, 0.06667134430868814}}};

  // A point d short sides from a triangle leaves n rays an error of about 3 / (4 d)^2n.
  struct Rule {
    std::size_t first_node, nodes;
    double clearance;  // From the median, in short sides: half of one more than d.
  };
  static constexpr std::array<Rule, 4> rules{{{0, 1, 1041}, {1, 2, 66}, {3, 3, 7.6}, {6, 5, 1.8}}};

  struct Ray {
    Arrows step;
    Four length, inverse_length, weight;
  };

  void lay_rays(const Rule& rule) {
    rule_ = &rule;
    ray_count_ = 0;
    const auto lay = [&](double place, double weight) {
      const Arrows step = median_ + half_side_ * place;
      const Four length = _mm256_sqrt_pd(step.square());
      const Four inverse = 1 / length;
      rays_[ray_count_++] = {step, length, inverse, weight * quarter_over_pi * inverse * inverse};
    };
    for (const auto [place, weight] : std::span(nodes).subspan(rule.first_node, rule.nodes)) {
      lay(place, weight);
      if (place != 0) lay(-place, weight);
    }
  }

  // Requires: above >= below > 0. As logarithm(), with one division.
  static Four logarithm_of_ratio(Four above, Four below) {
    static constexpr auto coefficients = detail::series<10>(1, 2, 1, false);
    using Bits = std::uint64_t __attribute__((vector_size(sizeof(Four))));
    const Bits doublings = (std::bit_cast<Bits>(above) - std::bit_cast<Bits>(below) + (1ULL << 51)) >> 52;
    const Four scaled = std::bit_cast<Four>(std::bit_cast<Bits>(below) + (doublings << 52));
    const Four ratio = (above - scaled) / (above + scaled);
    const Four square = ratio * ratio;
    const Four fourth = square * square;
    // Two chains are half as long as one.
    Four even{};
    Four odd{};
    for (std::size_t power = coefficients.size(); power > 0; power -= 2) {
      odd = fused(odd, fourth, _mm256_set1_pd(2 * coefficients[power - 1]));
      even = fused(even, fourth, _mm256_set1_pd(2 * coefficients[power - 2]));
    }
    const Four exponent =
        std::bit_cast<Four>(doublings + std::bit_cast<std::uint64_t>(detail::rounder)) - detail::rounder;
    return fused(ratio, fused(odd, square, even), exponent * std::numbers::ln2);
  }

  // Along a ray of length l whose ends are r0 and r1 away, and with the point `ahead` along it, the integral
  // of s / r for s from 0 to 1 is (r1 - r0 + ahead log((r0 + r1 + l) / (r0 + r1 - l))) / l^2.
  [[nodiscard, gnu::always_inline]] Four sum_rays(const Arrows& to, Four squared_distance) const {
    const Four from_apex = _mm256_sqrt_pd(squared_distance);
    Four sum{};
    for (const Ray& ray : std::span(rays_).first(ray_count_)) {
      const Four from_end = _mm256_sqrt_pd((to - ray.step).square());
      const Four along = to.dot(ray.step);
      Four above = from_apex + from_end + ray.length;
      Four below = from_apex + from_end - ray.length;
      // Beside the ray that difference cancels.
      if (const Lanes beside = along > squared_distance; any(beside)) {
        above = beside ? above * above * fused(from_apex, from_end, along - squared_distance) : above;
        below = beside ? 2 * to.cross(ray.step).square() : below;
      }
      sum = fused(ray.weight,
                  fused(along * ray.inverse_length, logarithm_of_ratio(above, below), from_end - from_apex),
                  sum);
    }
    return sum;
  }

  Arrows apex_, median_, half_side_;
  Four squared_side_, squared_median_;
  const Rule* rule_ = nullptr;  // That of the rays.
  std::size_t ray_count_ = 0;
  std::array<Ray, 10> rays_;
};

}  // namespace bem
