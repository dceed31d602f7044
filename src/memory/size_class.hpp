// Size classes: every multiple of 64 bytes up to 2 KiB, then sixteen to each doubling, so that rounding
// up to a class wastes less than one part in sixteen.
#pragma once

#include <bit>
#include <cstddef>

namespace troth::memory {

inline constexpr std::size_t granule = 64;  // the unit of every size and address
inline constexpr std::size_t classes_per_doubling = 16;

constexpr std::size_t round_to_granule(std::size_t bytes) {
  return (bytes + granule - 1) / granule * granule;
}

// The largest class that is no bigger than `bytes`.
constexpr std::size_t class_within(std::size_t bytes) {
  const std::size_t granules = bytes / granule;
  if (granules < classes_per_doubling) return granules;
  const std::size_t shift = std::bit_width(granules / classes_per_doubling) - 1;
  return shift * classes_per_doubling + (granules >> shift);
}

// The smallest class that holds `bytes`. Requires: bytes > 0.
constexpr std::size_t class_holding(std::size_t bytes) { return class_within(bytes - 1) + 1; }

constexpr std::size_t class_bytes(std::size_t size_class) {
  if (size_class < classes_per_doubling) return size_class * granule;
  const std::size_t shift = size_class / classes_per_doubling - 1;
  return ((classes_per_doubling + size_class % classes_per_doubling) << shift) * granule;
}

}  // namespace troth::memory
