// Seeded randomness that gives the same draws with every compiler and library.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <initializer_list>

#include "base/clock.hpp"
#include "runtime/domain/names.hpp"

namespace troth::sim {

inline std::uint64_t mix(std::uint64_t first, std::uint64_t second) {
  return runtime::child_name(runtime::child_name(first, 0) ^ second, 1);
}

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : seed_(seed) {}

  std::uint64_t any() { return mix(seed_, ++throws_); }
  std::uint64_t below(std::uint64_t bound) { return bound == 0 ? 0 : any() % bound; }
  std::uint32_t between(std::uint32_t least, std::uint32_t most) {
    return least + static_cast<std::uint32_t>(below(most - least + 1));
  }
  bool one_in(std::uint64_t count) { return count != 0 && below(count) == 0; }
  // Up to `most`, with every order of magnitude as likely as any other.
  std::uint64_t scaled(std::uint64_t most) { return below((most >> below(std::bit_width(most))) + 1); }
  Duration up_to(Duration most) { return Duration(below(most.count() + 1)); }
  template <class T>
  T among(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  // Above 0, and at most 1.
  double fraction() { return static_cast<double>((any() >> 11) + 1) * 0x1p-53; }
  Duration exponential(Duration mean) {
    return std::chrono::duration_cast<Duration>(mean * -std::log(fraction()));
  }

 private:
  std::uint64_t seed_;
  std::uint64_t throws_ = 0;
};

}  // namespace troth::sim
