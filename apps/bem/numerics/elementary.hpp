// Elementary functions made only of operations that IEEE 754 rounds exactly. The C library's versions differ
// in the last bit between releases and processors, and one such bit can change a rank and with it the task
// graph. All are accurate to a few units in the last place, and sine_cosine has no branch, so loops over it
// vectorise.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <numbers>

namespace bem {
namespace detail {

// The coefficients sign^k / (first + step k)! or, without `factorial`, sign^k / (first + step k).
template <std::size_t count>
constexpr std::array<double, count> series(int first, int step, double sign, bool factorial) {
  std::array<double, count> coefficients{};
  double numerator = 1;
  for (double& coefficient : coefficients) {
    double denominator = factorial ? 1 : first;
    for (int factor = 2; factorial && factor <= first; ++factor) denominator *= factor;
    coefficient = numerator / denominator;
    numerator *= sign;
    first += step;
  }
  return coefficients;
}

template <std::size_t count>
inline double polynomial(const std::array<double, count>& coefficients, double x) {
  double sum = coefficients[count - 1];
#pragma GCC unroll 16
  for (std::size_t power = count - 1; power > 0; --power) sum = std::fma(sum, x, coefficients[power - 1]);
  return sum;
}

// Adding this leaves the nearest integer in the low bits of the sum.
inline constexpr double rounder = 0x1.8p52;
inline constexpr double ln2_low = 2.3190468138462996e-17;

}  // namespace detail

struct SineCosine {
  double sine;
  double cosine;
};

// Requires: |x| < 2^40.
inline SineCosine sine_cosine(double x) {
  constexpr auto sine_series = detail::series<8>(1, 2, -1, true);
  constexpr auto cosine_series = detail::series<9>(0, 2, -1, true);
  const double shifted = std::fma(x, 2 * std::numbers::inv_pi, detail::rounder);
  const double quarters = shifted - detail::rounder;
  const double rest =
      std::fma(quarters, -6.123233995736766e-17, std::fma(quarters, -std::numbers::pi / 2, x));
  const auto sine = std::bit_cast<std::uint64_t>(rest * detail::polynomial(sine_series, rest * rest));
  const auto cosine = std::bit_cast<std::uint64_t>(detail::polynomial(cosine_series, rest * rest));
  const auto quadrant = std::bit_cast<std::uint64_t>(shifted);
  const std::uint64_t swap = (sine ^ cosine) & (0 - (quadrant & 1));
  return {std::bit_cast<double>(sine ^ swap ^ ((quadrant & 2) << 62)),
          std::bit_cast<double>(cosine ^ swap ^ (((quadrant + 1) & 2) << 62))};
}

// Requires: |x| < 700.
inline double exponential(double x) {
  constexpr auto coefficients = detail::series<14>(0, 1, 1, true);
  const double shifted = std::fma(x, std::numbers::log2e, detail::rounder);
  const double doublings = shifted - detail::rounder;
  const double rest = std::fma(doublings, -detail::ln2_low, std::fma(doublings, -std::numbers::ln2, x));
  return detail::polynomial(coefficients, rest) *
         std::bit_cast<double>((std::bit_cast<std::uint64_t>(shifted) + 1023) << 52);
}

// Requires: x is positive, finite and not subnormal.
inline double logarithm(double x) {
  constexpr auto coefficients = detail::series<11>(1, 2, 1, false);
  const auto bits = std::bit_cast<std::int64_t>(x);
  const std::int64_t exponent = (bits - std::bit_cast<std::int64_t>(std::numbers::sqrt2 / 2)) >> 52;
  const auto mantissa = std::bit_cast<double>(bits - (exponent << 52));
  const double ratio = (mantissa - 1) / (mantissa + 1);
  return std::fma(static_cast<double>(exponent), std::numbers::ln2,
                  2 * ratio * detail::polynomial(coefficients, ratio * ratio));
}

// The angle of the point (x, y) from the x axis. Requires: y >= 0 and the point is not the origin.
inline double angle(double y, double x) {
  constexpr auto coefficients = detail::series<12>(1, 2, -1, false);
  // Each step halves the angle.
  double adjacent = std::abs(x);
  for (int step = 0; step < 3; ++step) adjacent += std::sqrt(adjacent * adjacent + y * y);
  const double tangent = y / adjacent;
  const double acute = 8 * tangent * detail::polynomial(coefficients, tangent * tangent);
  return x < 0 ? std::numbers::pi - acute : acute;
}

}  // namespace bem
