// A posted chain, from Port::post() until it has been written. It is one run of bytes that may be copied
// anywhere: this header, the list of borrowed pieces, the frame, and the first piece if that was copied.
#pragma once

#include "base/clock.hpp"
#include "rma/memory.hpp"

namespace troth::rma {

struct Post {
  static constexpr std::size_t padded(std::size_t size) { return (size + 7) / 8 * 8; }
  static const Post& at(Bytes records) { return *reinterpret_cast<const Post*>(records.data()); }

  [[nodiscard]] Bytes record() const { return {reinterpret_cast<const std::byte*>(this), record_bytes}; }
  // With a small payload, if it has one.
  [[nodiscard]] Bytes frame() const { return record().subspan(frame_offset(), frame_bytes); }
  [[nodiscard]] std::size_t frame_offset() const { return sizeof(Post) + piece_count * sizeof(Bytes); }
  // A large payload is copied() and then pieces().
  [[nodiscard]] Bytes copied() const { return record().subspan(frame_offset() + frame_bytes, copied_bytes); }
  [[nodiscard]] std::span<const Bytes> pieces() const {
    return {reinterpret_cast<const Bytes*>(this + 1), piece_count};
  }
  [[nodiscard]] std::size_t wire_bytes() const { return std::size_t{frame_bytes} + large_bytes; }

  std::uint32_t record_bytes = 0;  // a multiple of 8
  Peer to = 0;
  std::uint32_t piece_count = 0;
  std::uint32_t frame_bytes = 0;
  std::uint32_t copied_bytes = 0;
  std::uint32_t large_bytes = 0;  // of a payload that is not in the frame
  std::int64_t priority = 0;
  Duration patience{0};
  std::uint64_t receipt = 0;
  std::span<std::byte> into;
};

}  // namespace troth::rma
