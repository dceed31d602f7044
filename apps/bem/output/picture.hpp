// A picture of the factors' block structure, coloured by rank.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace bem {

// Blocks below this level of the cluster tree are too small to see.
inline constexpr std::uint32_t picture_levels = 8;

// A square of the whole matrix, counted in squares of its own size.
struct Tile {
  static constexpr std::int32_t dense = -1;
  static constexpr std::int32_t subdivided = -2;

  std::uint32_t level;
  std::uint32_t row;
  std::uint32_t column;
  std::int32_t rank;
};

std::string blocks_svg(std::span<const Tile> tiles, std::size_t unknowns);

}  // namespace bem
