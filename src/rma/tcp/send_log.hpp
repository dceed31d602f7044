// The part of an outgoing stream that the peer has not acknowledged, kept so that a new connection can
// resume.
#pragma once

#include <vector>

#include "rma/chain.hpp"

namespace troth::rma {

class SendLog {
 public:
  // At most inline_bytes are copied. Anything longer must stay put until it is released.
  void append(Bytes bytes);
  void copy(Bytes bytes);
  // Forgets everything before `position`. Requires: position <= end().
  void release(std::uint64_t position);
  // The bytes from `position` on that lie together. Requires: released() <= position < end().
  [[nodiscard]] Bytes run_at(std::uint64_t position) const;
  void shrink();

  [[nodiscard]] std::uint64_t released() const { return released_; }
  [[nodiscard]] std::uint64_t end() const { return end_; }
  [[nodiscard]] std::size_t held_bytes() const { return copies_.size() + segments_.size() * sizeof(Segment); }

 private:
  struct Segment {
    std::uint64_t start = 0;
    std::size_t size = 0;
    const std::byte* borrowed = nullptr;  // or else the bytes are in copies_
    std::size_t copies_offset = 0;        // how many copied bytes come before this segment
  };

  // The first segment that ends after `position`.
  [[nodiscard]] std::vector<Segment>::const_iterator find(std::uint64_t position) const;
  void compact();

  std::vector<Segment> segments_;
  std::vector<std::byte> copies_;
  std::uint64_t released_ = 0;
  std::uint64_t end_ = 0;
};

}  // namespace troth::rma
