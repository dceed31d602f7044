#include "runtime/promise/image.hpp"

#include <map>
#include <set>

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

std::size_t unbound_bytes(Parcel& parcel) {
  std::size_t end = 0;
  visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
    if (slice.owner == nullptr) end = round_up(end, bulk_alignment) + slice.size;
  });
  return end;
}

BulkRuns bind_unbound(ThreadContext& context, Parcel& parcel, const NamedBuffers& names) {
  std::map<BlockName, Slice> own_blocks;
  std::set<const Slice*> unfilled;
  for (const NamedBuffer& named : names) {
    Slice& slice = parcel.buffers()[named.index];
    if (slice.owner != nullptr || !named.gets_own_block(parcel)) continue;
    Slice& first = own_blocks[named.name.block];
    if (first.size == slice.size) {
      ThreadContext::retain(*first.owner);
    } else {
      Block* const block = context.new_block(slice.size, named.name.block);
      first = {block, block->data(), slice.size};
      unfilled.insert(&slice);
    }
    slice = first;
  }
  BulkRuns runs;
  visit_bulk(parcel, [&](std::size_t offset, const Slice& slice) {
    if (unfilled.contains(&slice)) runs.push_back({offset, slice.size, slice.data});
  });
  const std::size_t own_runs = runs.size();
  const std::size_t rest = unbound_bytes(parcel);
  Block* const block = rest != 0 ? context.new_block(rest) : nullptr;
  std::size_t end = 0;
  bind_slices(parcel, [&](std::size_t offset, Slice& slice) {
    const std::size_t start = round_up(end, bulk_alignment);
    end = start + slice.size;
    slice = {ThreadContext::retain(*block), block->data() + start, slice.size};
    if (runs.size() == own_runs || round_up(runs.back().offset + runs.back().size, bulk_alignment) != offset)
      runs.push_back({offset, 0, slice.data});
    runs.back().size = offset + slice.size - runs.back().offset;
  });
  if (block != nullptr) context.release(*block);
  std::ranges::sort(runs, {}, &BulkRun::offset);
  return runs;
}

void take_bulk(ThreadContext& context, Parcel& parcel, Bytes rest, Block* block) {
  const std::size_t size = bulk_bytes(parcel);
  if (size == 0) return;
  if (size > rest.size()) throw Malformed("a value is cut short");
  const std::byte* const start = rest.last(size).data();
  SharedBuffers shared(context);
  const NamedBuffers names = shared.take_names(parcel);
  // The rest must not keep a block that holds a second copy of a shared buffer.
  const bool is_split =
      shared.bind_known(parcel, names) ||
      std::ranges::any_of(names, [&](const NamedBuffer& named) { return named.gets_own_block(parcel); });
  if (!is_split && block != nullptr && reinterpret_cast<std::uintptr_t>(start) % bulk_alignment == 0) {
    bind_slices(parcel, [&](std::size_t offset, Slice& slice) {
      slice = {ThreadContext::retain(*block), block->data() + (start - block->data()) + offset, slice.size};
    });
  } else {
    for (const BulkRun& run : bind_unbound(context, parcel, names))
      std::memcpy(run.into, start + run.offset, run.size);
  }
  shared.list(parcel, names);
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
