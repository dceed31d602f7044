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
#include <type_traits>

namespace bem {
// IEEE 754's quadruple precision, in software.
using Quad = __float128;

template <class Real>
Real square_root(Real x) {
  if constexpr (std::is_same_v<Real, Quad>) {
    const Quad guess = std::sqrt(static_cast<long double>(x));
    return x == 0 ? x : (guess + x / guess) / 2;
  } else {
    return std::sqrt(x);
  }
}

template <class Real>
Real magnitude(Real x) {
  return x < 0 ? -x : x;
}

namespace detail {

// The coefficients sign^k / (first + step k)! or, without `factorial`, sign^k / (first + step k).
template <std::size_t count, class Real = double>
constexpr std::array<Real, count> series(int first, int step, double sign, bool factorial) {
  std::array<Real, count> coefficients{};
  Real numerator = 1;
  for (Real& coefficient : coefficients) {
    Real denominator = factorial ? 1 : first;
    for (int factor = 2; factorial && factor <= first; ++factor) denominator *= factor;
    coefficient = numerator / denominator;
    numerator *= sign;
    first += step;
  }
  return coefficients;
}

// Only doubles have an instruction for it.
template <class Real>
inline Real multiply_add(Real a, Real b, Real c) {
  if constexpr (std::is_same_v<Real, double>) return std::fma(a, b, c);
  return a * b + c;
}

template <class Real, std::size_t count>
inline Real polynomial(const std::array<Real, count>& coefficients, Real x) {
  Real sum = coefficients[count - 1];
#pragma GCC unroll 16
  for (std::size_t power = count - 1; power > 0; --power) sum = multiply_add(sum, x, coefficients[power - 1]);
  return sum;
}

// How many more terms than for a double the series of logarithm() and angle() need.
template <class Real>
inline constexpr std::size_t more_terms = std::is_same_v<Real, Quad>          ? 12
                                          : std::is_same_v<Real, long double> ? 2
                                                                              : 0;

// Adding this leaves the nearest integer in the low bits of the sum.
inline constexpr double rounder = 0x1.8p52;
inline constexpr double ln2_low = 2.3190468138462996e-17;
inline constexpr double pi_low = 1.2246467991473532e-16;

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

// Requires: 1e-300 < x < 1e300.
template <class Real>
Real logarithm(Real x) {
  static constexpr auto coefficients = detail::series<11 + detail::more_terms<Real>, Real>(1, 2, 1, false);
  const auto bits = std::bit_cast<std::int64_t>(static_cast<double>(x));
  const std::int64_t exponent = (bits - std::bit_cast<std::int64_t>(std::numbers::sqrt2 / 2)) >> 52;
  const Real mantissa = x * std::bit_cast<double>((1023 - exponent) << 52);
  const Real ratio = (mantissa - 1) / (mantissa + 1);
  return detail::multiply_add(static_cast<Real>(exponent), Real{std::numbers::ln2} + detail::ln2_low,
                              2 * ratio * detail::polynomial(coefficients, ratio * ratio));
}

// The angle of the point (x, y) from the x axis. Requires: y >= 0 and the point is not the origin.
template <class Real>
Real angle(Real y, Real x) {
  static constexpr auto coefficients = detail::series<12 + detail::more_terms<Real>, Real>(1, 2, -1, false);
  // Each step halves the angle.
  Real adjacent = magnitude(x);
  for (int step = 0; step < 3; ++step) adjacent += square_root(adjacent * adjacent + y * y);
  const Real tangent = y / adjacent;
  const Real acute = 8 * tangent * detail::polynomial(coefficients, tangent * tangent);
  return x < 0 ? Real{std::numbers::pi} + detail::pi_low - acute : acute;
}

}  // namespace bem
