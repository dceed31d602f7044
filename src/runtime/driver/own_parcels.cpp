#include "runtime/driver/own_parcels.hpp"

#include <xxhash.h>

#include <memory>

namespace troth {
namespace {

struct PaddedPart {
  runtime::Bytes part;
  std::uint64_t digest;
};
thread_local std::vector<PaddedPart>* padded_parts = nullptr;

}  // namespace

namespace runtime {

Parcel* new_own_parcel(const detail::ParcelShape& shape) {
  const std::size_t head =
      round_up(sizeof(Parcel) + shape.handles * sizeof(Handle) + shape.buffers * sizeof(Slice),
               alignof(std::max_align_t));
  auto* const memory = static_cast<std::byte*>(operator new(head + shape.body_bytes));
  if (shape.body_bytes >= detail::large_copy_bytes)
    detail::expect_large_copy(memory, head + shape.body_bytes);
  auto* const parcel = new (memory) Parcel;
  parcel->handle_count = static_cast<std::uint32_t>(shape.handles);
  parcel->buffer_count = static_cast<std::uint32_t>(shape.buffers);
  parcel->body_bytes = static_cast<std::uint32_t>(shape.body_bytes);
  parcel->total_bytes = static_cast<std::uint32_t>(shape.body_bytes + shape.buffer_bytes);
  parcel->body = memory + head;
  std::ranges::uninitialized_value_construct(parcel->handles());
  std::ranges::uninitialized_value_construct(parcel->buffers());
  return parcel;
}

Parcel* new_own_parcel_with_buffers(const detail::ParcelShape& shape, std::span<const std::uint64_t> sizes) {
  detail::OwnedParcel parcel(new_own_parcel(shape));
  std::ranges::transform(sizes, parcel->buffers().begin(), [](std::uint64_t size) {
    Block* const block = size != 0 ? detail::new_block(size) : nullptr;
    return Slice{block, block != nullptr ? block->data() : nullptr, size};
  });
  return parcel.release();
}

void note_own_padding(Bytes part, const void* elements, std::size_t bytes, detail::Digester digest) {
  if (padded_parts != nullptr) padded_parts->push_back({part, digest(elements, bytes)});
}

std::uint64_t fingerprint_of(Parcel& value, detail::Fingerprinter fingerprinter) {
  if (fingerprinter != nullptr && !value.failed) return fingerprinter(value);
  std::uint64_t hash = value.failed ? 1 : 0;
  visit_bytes(value, [&](Bytes bytes) { hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash); });
  return hash;
}

}  // namespace runtime

void detail::ParcelRelease::operator()(Parcel* parcel) const noexcept {
  for (const Handle& handle : parcel->handles()) {
    if (handle.cell != nullptr) release(handle.cell);
  }
  for (const Slice& slice : parcel->buffers()) {
    if (slice.owner != nullptr) release(slice.owner);
  }
  operator delete(parcel);
}

std::uint64_t detail::fingerprint_without_padding(Parcel& value, Parcel* (*encode_again)(Parcel&)) {
  std::vector<PaddedPart> parts;
  const std::shared_ptr<void> noting(padded_parts = &parts, [](void*) { padded_parts = nullptr; });
  const OwnedParcel again(encode_again(value));
  std::uint64_t hash = 0;
  for (const auto& [part, digest] : parts) {
    hash = XXH3_64bits_withSeed(&digest, sizeof digest, hash);
    // It is a stretch of the body, or else an entry in the table of buffers.
    auto* const first = const_cast<std::byte*>(part.data());  // NOLINT(*-const-cast)
    first >= again->body ? void(std::fill_n(first, part.size(), std::byte{0}))
                         : void(reinterpret_cast<Slice*>(first)->size = 0);
  }
  return hash ^ runtime::fingerprint_of(*again, nullptr);
}

}  // namespace troth
