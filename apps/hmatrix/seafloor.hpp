// A built-in seafloor of any size: a jittered grid of unit spacing over rolling hills.
// It uses no libm function but sqrt and floor, which are exact, so every machine gets the same bits.
#pragma once

#include <cmath>
#include <cstdint>
#include <vector>

#include "hmatrix/cluster_tree.hpp"

namespace hmatrix {

// A bijection that spreads every bit of its argument over the whole word (the SplitMix64 finaliser).
constexpr uint64_t scramble(uint64_t word) {
  word = (word ^ (word >> 30)) * 0xBF58476D1CE4E5B9;
  word = (word ^ (word >> 27)) * 0x94D049BB133111EB;
  return word ^ (word >> 31);
}

constexpr uint64_t mix(uint64_t state, uint64_t word) { return scramble(state + 0x9E3779B97F4A7C15) + word; }

// A number in [0, 1).
constexpr double fraction(uint64_t word) { return static_cast<double>(scramble(word) >> 11) * 0x1p-53; }

// A smooth wave of period 1 between -1 and 1, made of parabolas.
inline double wave(double x) {
  const double phase = 2 * (x - std::floor(x)) - 1;
  return 4 * phase * (1 - std::abs(phase));
}

// Point `number` of a seafloor of `count` points. Each stands for about one unit of area.
inline Point seafloor_point(uint32_t count, uint64_t seed, uint32_t number) {
  const auto width = static_cast<uint32_t>(std::ceil(std::sqrt(count)));
  const uint32_t row = number / width;
  const uint64_t noise = mix(seed, number);
  const double x = number % width + 0.5 * fraction(mix(noise, 0));
  const double y = row + 0.5 * fraction(mix(noise, 1));
  const double u = x / width + fraction(mix(seed + 1, 0));
  const double v = y / width + fraction(mix(seed + 1, 1));
  return {x, y, width * (0.04 * wave(2 * u) * wave(1.5 * v) + 0.008 * wave(7 * u) * wave(9 * v))};
}

inline std::vector<Point> seafloor(uint32_t count, uint64_t seed) {
  std::vector<Point> points(count);
  for (uint32_t number = 0; number < count; ++number) points[number] = seafloor_point(count, seed, number);
  return points;
}

}  // namespace hmatrix
