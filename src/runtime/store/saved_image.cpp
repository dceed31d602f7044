#include "runtime/store/saved_image.hpp"

namespace troth::runtime {

void write_saved(ThreadContext& context, ByteWriter& out, Parcel& parcel) {
  write_head(out, parcel, [&](const Cell& cell) { out.put(cell.address); });
  visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
    if (slice.size <= copied_slice_bytes) return out.append({slice.data, slice.size});
    out.put(context.name_of(*slice.owner));
    out.put(std::uint64_t{offset_in_block(slice)});
  });
}

Parcel& read_saved_head(ThreadContext& context, ByteReader& in, Resolver& resolver) {
  return read_head(context, in, [&]() -> Cell& { return resolver.cell(in.get<Address>()); });
}

void read_saved_bulk(ThreadContext& context, ByteReader& in, Resolver& resolver, Parcel& parcel,
                     bool may_be_cold) {
  rebind_slices(parcel, [&](std::size_t /*offset*/, Slice& slice) {
    if (slice.size <= copied_slice_bytes) {
      const Bytes bytes = in.take(slice.size);
      slice.owner = context.new_block(slice.size);
      slice.data = slice.owner->data();
      std::ranges::copy(bytes, slice.data);
      return;
    }
    const auto name = in.get<BlockName>();
    const auto offset = in.get<std::uint64_t>();
    if (slice.owner != nullptr) return;
    Block& block = may_be_cold && is_evictable(parcel) ? resolver.block_or_stub(name) : resolver.block(name);
    if (is_stub(block)) ParcelLock(parcel).set_cold(true);
    if (offset > block.size || slice.size > block.size - offset)
      throw Malformed("a buffer lies outside its block");
    slice = {&block, pointer_into(block, offset), slice.size};
  });
}

Parcel& read_saved(ThreadContext& context, ByteReader& in, Resolver& resolver) {
  Parcel& parcel = read_saved_head(context, in, resolver);
  read_saved_bulk(context, in, resolver, parcel);
  return parcel;
}

std::array<std::byte, block_head_bytes> block_head(const BlockName& name) {
  std::array<std::byte, block_head_bytes> head{static_cast<std::byte>(RecordKind::block)};
  std::memcpy(&head[1], &name, sizeof name);
  return head;
}

void begin_block_record(RecordReader& in, const BlockName& name) {
  in.begin();
  if (in.get<RecordKind>() != RecordKind::block || in.get<BlockName>() != name)
    throw Malformed("a block's name is damaged");
}

void write_block_record(RecordWriter& out, const BlockName& name, Bytes contents) {
  out.add(block_head(name), contents);
}

Block& read_block_contents(ThreadContext& context, RecordReader& in, const BlockName& name) {
  Block& block = *context.new_block(in.left(), name);
  try {
    in.read({block.data(), block.size});
    in.end();
  } catch (...) {
    context.release(block);
    throw;
  }
  return block;
}

}  // namespace troth::runtime
