#include "runtime/task/fingerprint.hpp"

#include <xxhash.h>

namespace troth::runtime {

std::uint64_t PaddedParts::fingerprint(detail::Parcel& value) const {
  std::uint64_t hash = value.failed ? 1 : 0;
  const auto add = [&](const void* bytes, std::size_t size) {
    hash = XXH3_64bits_withSeed(bytes, size, hash);
  };
  const std::span<const detail::Slice> buffers = value.buffers();
  const std::byte* body = value.body;
  const std::byte* const body_end = body + value.body_bytes;
  const detail::Slice* slice = buffers.data();
  const auto add_buffers_until = [&](const void* end) {
    for (; slice < end; ++slice) add(slice->data, slice->size);
  };
  for (const auto& [bytes, digest] : parts_) {
    if (bytes.data() >= body && bytes.data() <= body_end) {
      add(body, bytes.data() - body);
      body = bytes.data() + bytes.size();
    } else if (const void* const entry = bytes.data();
               entry >= slice && entry < buffers.data() + buffers.size()) {
      add_buffers_until(entry);
      ++slice;
    }
    add(&digest, sizeof digest);
  }
  add(body, body_end - body);
  add_buffers_until(buffers.data() + buffers.size());
  return hash;
}

}  // namespace troth::runtime
