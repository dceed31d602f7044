// A parcel as bytes, in the one form that messages, histories and checkpoints share.
//
// The *head* has the tables and a small body. The *bulk* has a large body and the buffers, each at a multiple
// of 64 bytes, so it can be sent from where it lies and read where it lands.
#pragma once

#include <functional>

#include "runtime/domain/bytes.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

inline constexpr std::size_t bulk_alignment = 64;

// Calls visit(offset in the bulk, slice) for each part of the bulk, and returns the bulk's size.
template <class Visit>
std::size_t visit_bulk(Parcel& parcel, const Visit& visit) {
  std::size_t end = 0;
  const auto next = [&](Slice& slice) {
    if (slice.size == 0) return;
    const std::size_t offset = round_up(end, bulk_alignment);
    end = offset + slice.size;
    visit(offset, slice);
  };
  if (parcel.body_bytes > inline_body_bytes) {
    Slice body{parcel.backing, parcel.body, parcel.body_bytes};
    next(body);
  }
  for (Slice& slice : parcel.buffers()) next(slice);
  return end;
}

inline std::size_t bulk_bytes(Parcel& parcel) {
  return visit_bulk(parcel, [](std::size_t, const Slice&) {});
}

// Its head is all of it, and is short.
inline bool is_tiny(Parcel& parcel) {
  return parcel.total_bytes <= tiny_value_bytes && bulk_bytes(parcel) == 0;
}

// As visit_bulk(), for a visitor that may point the slice at other bytes.
template <class Visit>
void rebind_slices(Parcel& parcel, const Visit& visit) {
  bool is_body = parcel.body_bytes > inline_body_bytes;
  visit_bulk(parcel, [&](std::size_t offset, Slice& slice) {
    visit(offset, slice);
    if (!std::exchange(is_body, false)) return;
    parcel.backing = slice.owner;
    parcel.body = slice.data;
  });
}

// Calls bind(offset in the bulk, slice) for each part of the bulk that has no bytes yet, as after
// read_head(). It gives the slice its bytes, and a reference to their owner.
template <class Bind>
void bind_slices(Parcel& parcel, const Bind& bind) {
  rebind_slices(parcel, [&](std::size_t offset, Slice& slice) {
    if (slice.owner == nullptr) bind(offset, slice);
  });
}

// Bytes of a bulk that lie together in the block that receives them.
struct BulkRun {
  std::size_t offset;  // in the bulk
  std::size_t size;
  std::byte* into;
};
using BulkRuns = boost::container::small_vector<BulkRun, 1>;

// Another parcel with the same head, and with the slices that this one has now.
Parcel& copy_of(ThreadContext& context, Parcel& parcel);

// The size of the parts of the bulk that have no bytes yet.
std::size_t unbound_bytes(Parcel& parcel);
// Points those parts at new blocks, and returns what must be copied into them.
BulkRuns bind_unbound(ThreadContext& context, Parcel& parcel, const NamedBuffers& names);
// Copies each part that has landed in a block of over four times its size, which it would otherwise keep
// alive. Requires: the bulk has all arrived, and nobody reads the parcel yet.
void separate_small_parts(ThreadContext& context, Parcel& parcel);
// Gives a parcel from read_head() its bulk, which ends `rest`. It is copied unless it lies aligned in
// `block`, apart from shared buffers that are here already.
void take_bulk(ThreadContext& context, Parcel& parcel, Bytes rest, Block* block);

// The parts of a head before its handles, and of a handle other than its cell.
std::size_t shape_bytes(const Parcel& parcel);
void store_shape(std::byte* room, Parcel& parcel);
inline void write_shape(ByteWriter& out, Parcel& parcel) {
  store_shape(out.extend(shape_bytes(parcel)), parcel);
}
Parcel& read_shape(ThreadContext& context, ByteReader& in);
void erase_time_from_shape(std::byte* stored);
void write_origin(ByteWriter& out, const Origin& origin);
void read_origin(ThreadContext& context, ByteReader& in, Cell& cell);

inline constexpr std::uint8_t empty_handle = 0xff;

// `write_cell(cell)` appends whatever names a cell to `out`.
template <class WriteCell>
void write_head(ByteWriter& out, Parcel& parcel, const WriteCell& write_cell) {
  write_shape(out, parcel);
  for (const Handle& handle : parcel.handles()) {
    out.put(handle.cell != nullptr ? static_cast<std::uint8_t>(handle.role) : empty_handle);
    if (handle.cell == nullptr) continue;
    write_cell(*handle.cell);
    if (handle.role >= Role::promise) write_origin(out, *handle.cell->origin);
  }
}

// `read_cell()` reads that back, and returns the cell with a reference.
template <class ReadCell>
Parcel& read_head(ThreadContext& context, ByteReader& in, const ReadCell& read_cell) {
  Parcel& parcel = read_shape(context, in);
  for (Handle& handle : parcel.handles()) {
    const auto role = in.get<std::uint8_t>();
    handle = {};
    if (role == empty_handle) continue;
    handle = {&read_cell(), static_cast<Role>(role)};
    if (handle.role >= Role::promise) read_origin(context, in, *handle.cell);
  }
  return parcel;
}

}  // namespace troth::runtime
