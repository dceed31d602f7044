// Keeps the columns of a solve or a product inside a double's range, where every bound holds.
//
// Each column is multiplied by a power of two, which changes no digit, and its result is divided by that
// again. Only then can range cost anything, and what it costs is measured.
#pragma once

#include <array>
#include <cmath>
#include <limits>
#include <string>
#include <vector>

#include "hmatrix/numerics/dense.hpp"

namespace hmatrix {

// Real or complex columns, however they are stored. The steps count doubles.
struct Doubles {
  double* data;
  Index rows, columns, parts;
  Index row_step, column_step, part_step;

  // With `in_parts`, each two real columns are one complex one.
  template <class T>
  static Doubles of(View<T> matrix, bool in_parts = false) {
    auto* const first = reinterpret_cast<double*>(matrix.data);
    if (is_complex<T>) return {first, matrix.rows, matrix.columns, 2, 2, 2 * matrix.stride, 1};
    const Index parts = in_parts ? 2 : 1;
    return {first, matrix.rows, matrix.columns / parts, parts, 1, parts * matrix.stride, matrix.stride};
  }

  [[nodiscard]] Doubles part(Index which) const {
    return {data + which * part_step, rows, columns, 1, row_step, column_step, 0};
  }

  template <class Visit>
  void for_each_in(Index column, const Visit& visit) const {
    for (Index row = 0; row < rows; ++row) {
      for (Index which = 0; which < parts; ++which)
        visit(data[column * column_step + row * row_step + which * part_step]);
    }
  }
};

struct Scaling {
  std::vector<int> exponents;  // What each column's result must be multiplied by. None means no change.

  // Scales columns in place, by 2^`usual` unless that leaves one too large or too small. With exactly
  // that, a result would need 2^`afterwards`.
  static Scaling apply(Doubles numbers, int usual = 0, int afterwards = 0) {
    Scaling scaling;
    for (Index j = 0; j < numbers.columns; ++j) {
      scaling.exponents.push_back(afterwards + usual - scale(numbers, j, usual));
    }
    return scaling;
  }

  // Scales results back in place, and adds what that rounds away to their relative `error`. Returns why they
  // cannot be given out, or "".
  [[nodiscard]] std::string undo(Doubles results, double tolerance, double& error) const {
    double worst = 0;
    for (Index j = 0; j < std::ssize(exponents); ++j) {
      // No double's square leaves the range of these.
      const long double factor = std::ldexp(1.0L, exponents[j]);
      long double whole = 0;
      long double lost = 0;
      results.for_each_in(j, [&](double& number) {
        const long double exact = number * factor;
        number = static_cast<double>(exact);
        whole += exact * exact;
        lost += (number - exact) * (number - exact);
      });
      if (!std::isfinite(whole))
        return "an entry of the matrix is not finite, or is too large to multiply by";
      if (!std::isfinite(lost)) return name(j) + " is too large for a double";
      if (lost == 0) continue;
      worst = std::max(worst, static_cast<double>(std::sqrt(lost / whole)));
      if (error + worst > tolerance)
        return name(j) + " is so near zero that a double cannot hold it within the tolerance";
    }
    error += worst;
    return "";
  }

 private:
  // Exponents that leave room for the matrix's own size, its condition, and the digits of a residual.
  static constexpr int most_for_largest = 500;
  static constexpr int least_for_largest = -64;
  static constexpr int least_for_part = -400;
  static constexpr int least_for_smallest = -900;

  static std::string name(Index column) { return "column " + std::to_string(column + 1) + " of the result"; }

  // Returns the exponent that it chose.
  static int scale(Doubles numbers, Index column, int usual) {
    std::array<double, 2> largest{};
    double smallest = std::numeric_limits<double>::max();
    for (Index which = 0; which < numbers.parts; ++which) {
      numbers.part(which).for_each_in(column, [&](double number) {
        if (number == 0 || !std::isfinite(number)) return;
        largest[which] = std::max(largest[which], std::abs(number));
        smallest = std::min(smallest, std::abs(number));
      });
    }
    const Index fainter = largest[0] < largest[1] ? 0 : 1;
    if (largest[1 - fainter] == 0) return usual;
    const int top = std::ilogb(largest[1 - fainter]);
    // A real matrix solves for each part by itself.
    const int keeps_part = largest[fainter] == 0 ? usual : least_for_part - std::ilogb(largest[fainter]);
    // A small entry matters as much as any, if its row of the matrix is small too.
    const int keeps_smallest = std::min(0, least_for_smallest - std::ilogb(smallest));
    const int exponent = std::min(std::max({usual, least_for_largest - top, keeps_part, keeps_smallest}),
                                  most_for_largest - top);
    if (exponent != 0)
      numbers.for_each_in(column, [&](double& number) { number = std::ldexp(number, exponent); });
    if (largest[fainter] != 0 && exponent < keeps_part)
      numbers.part(fainter).for_each_in(column, [](double& number) { number = 0; });
    return exponent;
  }
};

}  // namespace hmatrix
