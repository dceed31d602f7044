// Hashes of values, by which two runs of a task are compared.
#pragma once

#include <utility>
#include <vector>

#include "troth/detail/calls.hpp"

namespace troth::runtime {

// While it lasts, it notes the padding in the parcels that this thread writes.
class PaddedParts {
 public:
  PaddedParts() : outer_(std::exchange(current_, this)) {}
  ~PaddedParts() { current_ = outer_; }
  PaddedParts(const PaddedParts&) = delete;
  PaddedParts& operator=(const PaddedParts&) = delete;

  // As detail::note_padded().
  static void note(std::span<const std::byte> part, const void* elements, std::size_t bytes,
                   detail::Digester digest) {
    if (current_ != nullptr) current_->parts_.push_back({part, digest(elements, bytes)});
  }
  // It leaves out that padding.
  [[nodiscard]] std::uint64_t fingerprint(detail::Parcel& value) const;

 private:
  struct Part {
    std::span<const std::byte> bytes;  // a stretch of the body, or else an entry in the table of buffers
    std::uint64_t digest;
  };

  static inline thread_local PaddedParts* current_ = nullptr;
  PaddedParts* outer_;
  std::vector<Part> parts_;
};

}  // namespace troth::runtime
