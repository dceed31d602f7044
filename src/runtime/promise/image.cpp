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

// A part of a pulled bulk that is this large is worth a fetch of its own, and smaller ones share a block of
// at most the second size.
constexpr std::size_t least_lone_part_bytes = std::size_t{256} << 10;
constexpr std::size_t most_gathered_bytes = std::size_t{4} << 20;

}  // namespace

void separate_small_parts(ThreadContext& context, Parcel& parcel) {
  if (parcel.buffer_count + (parcel.backing != nullptr ? 1 : 0) < 2) return;
  const auto is_small = [](const Slice& slice) {
    return slice.owner->size >= least_named_bytes && slice.size < slice.owner->size / 4 &&
           slice.owner->listed.load(std::memory_order_relaxed) == nullptr;
  };
  std::map<const Block*, std::size_t> small_bytes;
  visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
    if (is_small(slice)) small_bytes[slice.owner] += slice.size;
  });
  if (small_bytes.empty()) return;
  // The large parts go too if they would keep much that is dead.
  std::vector<bool> moves;
  visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
    const auto found = small_bytes.find(slice.owner);
    moves.push_back(found != small_bytes.end() && (is_small(slice) || found->second > slice.owner->size / 8));
  });
  auto move = moves.begin();
  rebind_slices(parcel, [&](std::size_t /*offset*/, Slice& slice) {
    if (!*move++) return;
    Block* const own = context.new_block(slice.size);
    std::memcpy(own->data(), slice.data, slice.size);
    context.release(*std::exchange(slice, {own, own->data(), slice.size}).owner);
  });
}

Parcel& copy_of(ThreadContext& context, Parcel& parcel) {
  ByteWriter shape;
  const ParcelLock hold(parcel);
  write_shape(shape, parcel);
  shape.extend(parcel.handle_count);  // as a head has
  ByteReader in(shape.bytes());
  Parcel& copy = read_shape(context, in);
  std::ranges::copy(parcel.handles(), copy.handles().begin());
  for (const Handle& handle : copy.handles()) {
    if (handle.cell != nullptr) ThreadContext::retain(*handle.cell);
  }
  std::vector<Slice> slices;
  visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) { slices.push_back(slice); });
  auto next = slices.begin();
  bind_slices(copy,
              [&](std::size_t /*offset*/, Slice& slice) { ThreadContext::retain(*(slice = *next++).owner); });
  return copy;
}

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
  // Each part's start in its block, where a start of 0 begins the next block.
  std::vector<std::size_t> block_sizes;
  const auto start_of = [](std::size_t& end, std::size_t size) {
    std::size_t start = round_up(end, bulk_alignment);
    if (size >= least_lone_part_bytes || start + size > most_gathered_bytes) start = 0;
    end = size >= least_lone_part_bytes ? most_gathered_bytes : start + size;
    return start;
  };
  std::size_t end = 0;
  visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
    if (slice.owner != nullptr) return;
    const std::size_t start = start_of(end, slice.size);
    (start == 0 ? block_sizes.emplace_back() : block_sizes.back()) = start + slice.size;
  });
  auto block_size = block_sizes.begin();
  Block* block = nullptr;
  end = 0;
  bind_slices(parcel, [&](std::size_t offset, Slice& slice) {
    const std::size_t start = start_of(end, slice.size);
    block = start == 0 ? context.new_block(*block_size++) : ThreadContext::retain(*block);
    slice = {block, block->data() + start, slice.size};
    if (start == 0 || round_up(runs.back().offset + runs.back().size, bulk_alignment) != offset)
      runs.push_back({offset, 0, slice.data});
    runs.back().size = offset + slice.size - runs.back().offset;
  });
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
      shared.bind_known(parcel, names) || std::ranges::any_of(names, [&](const NamedBuffer& named) {
        return named.is_shared != 0 && named.gets_own_block(parcel);
      });
  if (!is_split && block != nullptr && reinterpret_cast<std::uintptr_t>(start) % bulk_alignment == 0) {
    bind_slices(parcel, [&](std::size_t offset, Slice& slice) {
      slice = {ThreadContext::retain(*block), block->data() + (start - block->data()) + offset, slice.size};
    });
  } else {
    for (const BulkRun& run : bind_unbound(context, parcel, names))
      std::memcpy(run.into, start + run.offset, run.size);
  }
  separate_small_parts(context, parcel);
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

void erase_time_from_shape(std::byte* stored) {
  std::memset(stored + offsetof(Shape, path_nanoseconds), 0, sizeof(Shape::path_nanoseconds));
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
  // The runtime adds to what the program may give it, as in a table's entry or a task that has begun.
  if (total_bytes > UINT32_MAX) throw Malformed("a value is over the size limit");
  parcel.total_bytes =
      total_bytes_of({shape.handles, shape.buffers, shape.body_bytes, total_bytes - shape.body_bytes});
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
