// The bytes that a reader of a Source gets.
#pragma once

#include <algorithm>

#include "rma/chain.hpp"

namespace troth::rma {

constexpr std::size_t padding_after(std::size_t size) { return -size % piece_alignment; }

// What follows `size` bytes, up to the next piece.
inline Bytes zeros_after(std::size_t size) {
  static constexpr std::array<std::byte, piece_alignment> zeros{};
  return Bytes(zeros).first(padding_after(size));
}

inline Bytes inline_bytes_of(const Source& source) {
  return {reinterpret_cast<const std::byte*>(&source + 1), source.inline_bytes};
}

// From the Source's own address.
inline std::size_t pieces_offset(const Source& source) {
  return sizeof source + (std::size_t{source.inline_bytes} + 7) / 8 * 8;
}

inline std::span<const Piece> pieces_of(const Source& source) {
  return {reinterpret_cast<const Piece*>(reinterpret_cast<const std::byte*>(&source) + pieces_offset(source)),
          source.piece_count};
}

inline std::size_t size_of(const Source& source) {
  std::size_t size = source.inline_bytes;
  for (const Piece& piece : pieces_of(source)) size += padding_after(size) + piece.size;
  return size;
}

struct Selection {
  std::size_t begin = 0;
  std::size_t size = 0;
  bool head_only = false;
  std::size_t head = 0;  // what will do for a receiver that has no room for all, or 0
};

inline Selection select(const Source& source, const Extent& extent) {
  const std::size_t whole = size_of(source);
  const std::size_t begin = std::min(extent.offset, whole);
  const std::size_t size = std::min(extent.size, whole - begin);
  const std::size_t head = extent.head == Extent::inline_head ? source.inline_bytes : extent.head;
  if (size > extent.limit && size > head) return {begin, head, true};
  return {begin, size, false, size > head ? head : 0};
}

// Calls `take` with each run of the bytes from `begin` to `end`, in order.
template <class Take>
void for_each_run(const Source& source, std::size_t begin, std::size_t end, Take take) {
  std::size_t at = 0;
  const auto offer = [&](Bytes run) {
    const std::size_t from = std::max(at, begin);
    const std::size_t to = std::min(at + run.size(), end);
    if (from < to) take(run.subspan(from - at, to - from));
    at += run.size();
  };
  offer(inline_bytes_of(source));
  for (const Piece& piece : pieces_of(source)) {
    if (at >= end) return;
    offer(zeros_after(at));
    offer({piece.data, piece.size});
  }
}

}  // namespace troth::rma
