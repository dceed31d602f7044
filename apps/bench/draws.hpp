// Seeded random numbers that are the same with every compiler and library, from which uneven work is made.
#pragma once

#include "bench/workload.hpp"
#include "hmatrix/seafloor.hpp"

namespace bench {

class Draws {
 public:
  Draws(Word seed, Word stream) : state_(hmatrix::scramble(hmatrix::scramble(seed) + stream)) {}

  Word word() { return hmatrix::scramble(++state_); }
  Word below(Word count) { return word() % count; }
  double fraction() { return static_cast<double>(word() >> 11) * 0x1p-53; }

  // A fraction that is mostly near 0. Its mean is 1 / (power + 1).
  double skewed(int power) {
    const double base = fraction();
    double product = 1;
    for (int factor = 0; factor < power; ++factor) product *= base;
    return product;
  }
  Word skewed_below(Word count, int power) {
    return static_cast<Word>(static_cast<double>(count) * skewed(power));
  }

 private:
  Word state_;
};

}  // namespace bench
