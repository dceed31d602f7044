#include "runtime/promise/image.hpp"

namespace troth::runtime {
namespace {

struct Shape {
  std::uint32_t handles;
  std::uint32_t buffers;
  std::uint32_t body_bytes;
  std::uint16_t failed;
  std::uint16_t maker_kind;
  std::uint64_t maker;
  std::uint64_t path_nanoseconds;
};

}  // namespace

void bind_bulk(Parcel& parcel, Block& block, std::byte* start) {
  visit_bulk(parcel, [&](std::size_t offset, Slice& slice) {
    slice.owner = ThreadContext::retain(block);
    slice.data = start + offset;
  });
  if (parcel.body_bytes > inline_body_bytes) {
    parcel.backing = &block;
    parcel.body = start;
  }
}

void take_bulk(ThreadContext& context, Parcel& parcel, Bytes rest, Block* block) {
  const std::size_t size = bulk_bytes(parcel);
  if (size == 0) return;
  if (size > rest.size()) throw Malformed("a value is cut short");
  const std::byte* const start = rest.last(size).data();
  if (block != nullptr && reinterpret_cast<std::uintptr_t>(start) % bulk_alignment == 0) {
    return bind_bulk(parcel, *block, block->data() + (start - block->data()));
  }
  Block& copy = *context.new_block(size);
  std::memcpy(copy.data(), start, size);
  bind_bulk(parcel, copy, copy.data());
  context.release(copy);
}

std::size_t shape_bytes(const Parcel& parcel) {
  return sizeof(Shape) + parcel.buffer_count * sizeof(std::uint32_t) +
         (parcel.body_bytes <= inline_body_bytes ? parcel.body_bytes : 0);
}

// Field by field, since a wide load of what narrow stores have just written stalls.
void store_shape(std::byte* room, Parcel& parcel) {
  const auto put = [&](auto field) {
    std::memcpy(room, &field, sizeof field);
    room += sizeof field;
  };
  put(parcel.handle_count);
  put(parcel.buffer_count);
  put(parcel.body_bytes);
  put(std::uint16_t{parcel.failed});
  put(parcel.maker_kind);
  put(parcel.maker);
  put(parcel.path_nanoseconds);
  for (const Slice& slice : parcel.buffers()) put(static_cast<std::uint32_t>(slice.size));
  if (parcel.body_bytes <= inline_body_bytes) std::memcpy(room, parcel.body, parcel.body_bytes);
}

Parcel& read_shape(ThreadContext& context, ByteReader& in) {
  const auto shape = in.get<Shape>();
  if (shape.handles > in.rest().size() || shape.buffers > in.rest().size()) {
    throw Malformed("a value's tables are larger than the value");
  }
  Parcel& parcel = *context.new_bare_parcel({shape.handles, shape.buffers, shape.body_bytes});
  parcel.failed = shape.failed != 0;
  parcel.maker_kind = shape.maker_kind;
  parcel.maker = shape.maker;
  parcel.path_nanoseconds = shape.path_nanoseconds;
  std::size_t total_bytes = shape.body_bytes;
  for (Slice& slice : parcel.buffers()) {
    slice = {.size = in.get<std::uint32_t>()};
    total_bytes += slice.size;
  }
  if (total_bytes > detail::max_value_bytes) throw Malformed("a value is over the size limit");
  parcel.total_bytes = static_cast<std::uint32_t>(total_bytes);
  if (shape.body_bytes <= inline_body_bytes) std::ranges::copy(in.take(shape.body_bytes), parcel.body);
  return parcel;
}

void write_origin(ByteWriter& out, const Origin& origin) {
  constexpr std::size_t first = offsetof(Origin, name);
  const auto* const bytes = reinterpret_cast<const std::byte*>(&origin);
  out.append({bytes + first, offsetof(Origin, label) - first});
  out.append({bytes + offsetof(Origin, label), origin.label_size});
}

void read_origin(ThreadContext& context, ByteReader& in, Cell& cell) {
  const auto name = in.get<std::uint64_t>();
  const auto maker = in.get<std::uint32_t>();
  const auto site = in.get<Site>();
  const auto label_size = in.get<std::uint32_t>();
  if (label_size > Origin::longest_label) throw Malformed("a promise's label is too long");
  context.set_origin(cell, name, maker, site,
                     {reinterpret_cast<const char*>(in.take(label_size).data()), label_size});
}

}  // namespace troth::runtime
