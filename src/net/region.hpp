// What one operation does to the memory that peers may address. Every transport shares this.
//
// Other threads use the region meanwhile. Atomics, and a get or put of one aligned word, are indivisible.
#pragma once

#include <optional>

#include "net/transport.hpp"

namespace troth::net {

inline constexpr std::size_t word_bytes = sizeof(std::uint64_t);

constexpr bool is_atomic(Verb verb) {
  return verb == Verb::fetch_add || verb == Verb::swap || verb == Verb::compare_swap;
}

std::size_t total_size(std::span<const Bytes> pieces);

// Nothing unless the whole range lies inside the region.
std::optional<std::span<std::byte>> locate(std::span<std::byte> region, std::uint64_t offset,
                                           std::size_t size);

// Applies any operation but a send. A failure changes nothing in the region; a misaligned atomic is
// `out_of_range`. An atomic writes the word that it saw to `into`, if given, even when the generation is
// stale. A compare_swap that finds another value is `ok`.
Status apply(std::span<std::byte> region, const Operation& operation);

}  // namespace troth::net
