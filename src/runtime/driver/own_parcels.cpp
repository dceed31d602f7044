#include "runtime/driver/own_parcels.hpp"

#include <memory>

#include "runtime/task/fingerprint.hpp"

namespace troth {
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

std::uint64_t fingerprint_of(Parcel& value, detail::Fingerprinter fingerprinter) {
  return fingerprinter != nullptr && !value.failed ? fingerprinter(value) : PaddedParts().fingerprint(value);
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
  const runtime::PaddedParts padding;
  return padding.fingerprint(*OwnedParcel(encode_again(value)));
}

}  // namespace troth
