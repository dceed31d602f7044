// A parcel as histories and checkpoints keep it: a head that names cells by address alone, and then for each
// slice of the bulk either its few bytes, or the name of its block and where it lies in that. Whoever keeps
// the image keeps those blocks too, each once.
#pragma once

#include "runtime/promise/image.hpp"
#include "runtime/store/record_file.hpp"

namespace troth::runtime {

// A slice up to this size costs less to copy than to name.
inline constexpr std::size_t copied_slice_bytes = 256;

// The first byte of a record in a checkpoint or a spilled history. A block's goes on with its name and bytes.
// The others go on with the address of their promise, the names of their blocks, and what the comment says.
enum class RecordKind : std::uint8_t {
  block,
  value,         // a saved image
  task,          // a TaskSpec and the saved image of its arguments
  coroutine,     // a TaskSpec, its node and a history
  shared_value,  // the addresses of other promises that have the same value, and its saved image
};

// Finds or makes what an image names, and returns it with a reference. Both may throw Malformed.
class Resolver {
 public:
  virtual ~Resolver() = default;
  virtual Cell& cell(const Address& address) = 0;
  virtual Block& block(const BlockName& name) = 0;
  // The same, or its stub.
  virtual Block& block_or_stub(const BlockName& name) { return block(name); }
  // Before a replay allocates this much.
  virtual void make_room(std::size_t /*bytes*/) {}
  // A replay would write to this block in place, if it were its only holder.
  virtual void uncache(Block& /*block*/) {}
};

// Calls visit(block) for each slice that the parcel's image only names.
template <class Visit>
void visit_named_blocks(Parcel& parcel, const Visit& visit) {
  if (parcel.total_bytes <= copied_slice_bytes) return;
  visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
    if (slice.size > copied_slice_bytes) visit(*slice.owner);
  });
}

void write_saved(ThreadContext& context, ByteWriter& out, Parcel& parcel);
Parcel& read_saved(ThreadContext& context, ByteReader& in, Resolver& resolver);
// Its two halves. A buffer that is only named may be bound between them, and its block is then not read.
Parcel& read_saved_head(ThreadContext& context, ByteReader& in, Resolver& resolver);
void read_saved_bulk(ThreadContext& context, ByteReader& in, Resolver& resolver, Parcel& parcel,
                     bool may_be_cold = true);

inline constexpr std::size_t block_head_bytes = sizeof(RecordKind) + sizeof(BlockName);
std::array<std::byte, block_head_bytes> block_head(const BlockName& name);
inline BlockPlace block_place(RecordPlace place) {
  if (place.offset > UINT32_MAX) throw std::length_error("a file of blocks is too long");
  return {place.index, static_cast<std::uint32_t>(place.offset)};
}
// Reads as far as the first byte of the block that has this name.
void begin_block_record(RecordReader& in, const BlockName& name);
void write_block_record(RecordWriter& out, const BlockName& name, Bytes contents);
// Requires: `in` has been read as far as the block's name, which is `name`. It ends the record.
Block& read_block_contents(ThreadContext& context, RecordReader& in, const BlockName& name);

}  // namespace troth::runtime
