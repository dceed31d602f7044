// How a node checks an input as it reads it, in whole or in part. The keeper works these out from a copy that
// it has just found sound.
#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>
#include <vector>

namespace troth::launch {

struct InputChecksums {
  static constexpr std::uint64_t chunk_bytes = std::uint64_t{1} << 20;
  static std::uint64_t of(std::string_view chunk) { return XXH3_64bits(chunk.data(), chunk.size()); }

  std::uint64_t bytes = 0;
  std::vector<std::uint64_t> chunks;
};

}  // namespace troth::launch
