#include "runtime/domain/shared_buffers.hpp"

#include <bit>

#include "runtime/domain/names.hpp"
#include "runtime/domain/thread_context.hpp"

struct troth::detail::Listing {
  runtime::BufferName name;
  Slice slice;
  Listing* next_in_bucket;
  Listing* next_of_block;  // it never changes, so whoever holds the block may follow it
  bool is_in_table = true;
};

namespace troth::runtime {
namespace {

using detail::Listing;

constexpr std::size_t least_buckets = 32;
constexpr int longest_search = 8;
// In the offset of an alias. No buffer of a value has such an index.
constexpr std::uint64_t by_contents = BufferName::alias_bit | BufferName::alias_bit >> 1;
// In a cluster of up to this many domains, Block::sent_to has a bit for each. Otherwise it has only the last.
constexpr std::uint32_t most_marked_peers = 64;

bool may_have_names(const Parcel& parcel) {
  return parcel.buffer_count != 0 && parcel.total_bytes >= least_named_bytes;
}

BufferName name_of(ThreadContext& context, const Slice& slice) {
  const Listing* listing = slice.owner->listed.load(std::memory_order_acquire);
  for (int steps = 0; listing != nullptr && steps < longest_search;
       ++steps, listing = listing->next_of_block) {
    // A block's first part begins where the whole block does.
    if (listing->slice.data == slice.data && listing->slice.size == slice.size && !listing->name.is_alias())
      return listing->name;
  }
  if (slice.size == slice.owner->size) return {context.name_of(*slice.owner), BufferName::whole};
  return {context.name_of(*slice.owner), offset_in_block(slice)};
}

NamedBuffers aliases_of(const Address& promise, Parcel& value) {
  NamedBuffers aliases;
  for (std::uint32_t index = 0; index < value.buffer_count; ++index) {
    if (value.buffers()[index].size >= least_named_bytes)
      aliases.push_back({index, 0, {std::bit_cast<BlockName>(promise), BufferName::alias_bit | index}});
  }
  return aliases;
}

// Blocks of equal contents are numbered, or they would all be in one bucket.
BufferName name_by_contents(const XXH128_hash_t& hash, std::uint64_t number) {
  return {{hash.low64, hash.high64}, by_contents | number};
}

bool is_by_contents(const BufferName& name) { return name.is_alias() && name.offset >= by_contents; }

std::uint64_t hash_of(const BufferName& name) { return child_name(hash_value(name.block), name.offset); }

}  // namespace

SharedBuffers::SharedBuffers(ThreadContext& context) : context_(context), table_(context.domain().buffers) {}

NamedBuffers SharedBuffers::give_names(Parcel& parcel, bool for_many) {
  NamedBuffers names;
  if (!may_have_names(parcel)) return names;
  for (const Slice& slice : parcel.buffers()) {
    if (slice.size < least_named_bytes) continue;
    Block& block = *slice.owner;
    // The last of many holders is not the first to send it.
    const bool is_shared = block.references.load(std::memory_order_relaxed) != 1 ||
                           block.sent_to.load(std::memory_order_relaxed) != 0 ||
                           block.listed.load(std::memory_order_relaxed) != nullptr;
    if (!is_shared && !(for_many && slice.size >= least_lasting_name_bytes)) continue;
    names.push_back({static_cast<std::uint32_t>(&slice - parcel.buffers().data()), is_shared ? 1U : 0U,
                     name_of(context_, slice)});
    // It may come back.
    if (slice.size == block.size) list(block);
  }
  return names;
}

void SharedBuffers::write_names(ByteWriter& out, const Parcel& parcel, const NamedBuffers& names) {
  if (!may_have_names(parcel)) return;
  out.put(static_cast<std::uint32_t>(names.size()));
  for (const NamedBuffer& named : names) out.put(named);
}

void SharedBuffers::read_names(ByteReader& in, Parcel& parcel) {
  auto& [owner, names] = context_.outlet().arriving;
  owner = nullptr;
  if (!may_have_names(parcel)) return;
  owner = &parcel;
  names.clear();
  for (auto left = in.get<std::uint32_t>(); left > 0; --left) {
    const bool is_first = names.empty();
    const std::uint64_t before = is_first ? 0 : names.back().index;
    const std::uint64_t index = names.emplace_back(in.get<NamedBuffer>()).index;
    if (index >= parcel.buffer_count || (!is_first && index <= before) || parcel.buffers()[index].size == 0)
      throw Malformed("a value names a buffer that it does not have");
  }
}

NamedBuffers SharedBuffers::take_names(const Parcel& parcel) {
  auto& [owner, names] = context_.outlet().arriving;
  return std::exchange(owner, nullptr) == &parcel ? std::move(names) : NamedBuffers();
}

Listing*& SharedBuffers::bucket(const BufferName& name) const {
  return table_.buckets.items()[hash_of(name) & (table_.buckets.size() - 1)];
}

Listing* SharedBuffers::find(const BufferName& name) const {
  Listing* listing = table_.count != 0 ? bucket(name) : nullptr;
  while (listing != nullptr && listing->name != name) listing = listing->next_in_bucket;
  return listing;
}

SharedBuffers::Presence SharedBuffers::presence(Parcel& parcel) const {
  const auto& [owner, names] = context_.outlet().arriving;
  Presence found;
  if (owner != &parcel || names.empty()) return found;
  const std::lock_guard hold(table_.lock);
  for (const auto& [index, is_shared, name] : names) {
    const auto size = static_cast<std::uint32_t>(parcel.buffers()[index].size);
    if (find(name) != nullptr || hash_of(name) == found.lacked_name) {
      found.known_bytes += size;
    } else if (size > found.lacked_bytes) {
      found.lacked_bytes = size;
      found.lacked_name = hash_of(name);
    }
  }
  return found;
}

bool SharedBuffers::bind_known(Parcel& parcel, const NamedBuffers& names) {
  if (names.empty()) return false;
  bool any = false;
  const std::lock_guard hold(table_.lock);
  for (const auto& [index, is_shared, name] : names) {
    Slice& slice = parcel.buffers()[index];
    const Listing* const known = find(name);
    if (known == nullptr || known->slice.size != slice.size || !retain_if_alive(*known->slice.owner))
      continue;
    slice = known->slice;
    any = true;
  }
  return any;
}

void SharedBuffers::grow() {
  SharedVector<Listing*> old = std::exchange(table_.buckets, {});
  const std::size_t size = std::max(least_buckets, 2 * old.size());
  std::fill_n(table_.buckets.extend(context_, size), size, nullptr);
  for (Listing* listing : old.items()) {
    while (listing != nullptr) {
      Listing& moved = *std::exchange(listing, listing->next_in_bucket);
      moved.next_in_bucket = std::exchange(bucket(moved.name), &moved);
    }
  }
  old.free(context_);
}

void SharedBuffers::add(const BufferName& name, const Slice& slice) {
  const Listing* const known = find(name);
  if (known != nullptr && known->slice.owner->references.load(std::memory_order_relaxed) != 0) return;
  if (table_.count++ == table_.buckets.size()) grow();
  Listing& listing = *context_.create<Listing>();
  listing = {name, slice, bucket(name), slice.owner->listed.load(std::memory_order_relaxed)};
  bucket(name) = &listing;
  slice.owner->listed.store(&listing, std::memory_order_release);
}

void SharedBuffers::list(Parcel& parcel, const NamedBuffers& names) {
  if (names.empty()) return;
  const std::lock_guard hold(table_.lock);
  for (const auto& [index, is_shared, name] : names) add(name, parcel.buffers()[index]);
}

void SharedBuffers::list(Block& block) {
  if (block.size < least_lasting_name_bytes || is_stub(block)) return;
  const Listing* const latest = block.listed.load(std::memory_order_acquire);
  if (latest != nullptr && !is_by_contents(latest->name)) return;
  const std::lock_guard hold(table_.lock);
  add({context_.name_of(block), BufferName::whole}, {&block, block.data(), block.size});
}

void SharedBuffers::list_aliases(const Address& promise, Parcel& value) {
  if (!may_have_names(value)) return;
  table_.has_had_aliases.store(true);
  list(value, aliases_of(promise, value));
}

bool SharedBuffers::bind_aliases(const Address& promise, Parcel& value) {
  return table_.has_had_aliases.load() && bind_known(value, aliases_of(promise, value));
}

void SharedBuffers::use_aliases(const Address& promise, Parcel& value) {
  auto& [owner, names] = context_.outlet().arriving;
  if (owner != &value || !table_.has_had_aliases.load()) return;
  const NamedBuffers aliases = aliases_of(promise, value);
  const std::lock_guard hold(table_.lock);
  for (const NamedBuffer& alias : aliases) {
    const Listing* const kept = find(alias.name);
    if (kept == nullptr) continue;
    // A name that came with the value stays, since a relay passes it on.
    const auto named = std::ranges::lower_bound(names, alias.index, {}, &NamedBuffer::index);
    if (named != names.end() && named->index == alias.index) {
      add(named->name, kept->slice);
    } else {
      names.insert(named, alias);
    }
  }
}

std::uint64_t SharedBuffers::next_number(const XXH128_hash_t& hash) const {
  const auto is_taken = [&](std::uint64_t number) { return find(name_by_contents(hash, number)) != nullptr; };
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  for (; is_taken(high); high = 2 * high + 1) low = high + 1;
  while (low < high) {
    const std::uint64_t middle = (low + high) / 2;
    is_taken(middle) ? low = middle + 1 : high = middle;
  }
  return high;
}

void SharedBuffers::list_made(Parcel& parcel) {
  if (!may_have_names(parcel)) return;
  for (const Slice& slice : parcel.buffers()) {
    if (slice.size < least_named_bytes || slice.size != slice.owner->size) continue;
    // What it was given has a name.
    if (slice.owner->listed.load() != nullptr || slice.owner->serial.load() != 0) continue;
    const XXH128_hash_t hash = XXH3_128bits(slice.data, slice.size);
    table_.made_widths.fetch_or(std::uint64_t{1} << std::bit_width(slice.size));
    const std::lock_guard hold(table_.lock);
    add(name_by_contents(hash, next_number(hash)), slice);
  }
}

bool SharedBuffers::may_have_made(std::uint64_t size_bits) const {
  return (table_.made_widths.load() >> size_bits & 1) != 0;
}

Block* SharedBuffers::adopt_made(const XXH128_hash_t& hash, std::size_t bytes, const BlockName& name) {
  const std::lock_guard hold(table_.lock);
  const std::uint64_t next = next_number(hash);
  const Listing* const made = next != 0 ? find(name_by_contents(hash, next - 1)) : nullptr;
  if (made == nullptr || made->slice.size != bytes || !retain_if_alive(*made->slice.owner)) return nullptr;
  Block& block = *made->slice.owner;
  block.space = static_cast<Space>(name.space);
  block.serial.store(name.serial);
  // It stays listed, or its maker could see the count of before and the listing of after, and overwrite it.
  leave_table(block);
  return &block;
}

void SharedBuffers::unlist(Block& block) {
  const std::lock_guard hold(table_.lock);
  remove(block);
}

void SharedBuffers::make_exclusive(Block& block) {
  if (block.references.load(std::memory_order_relaxed) != 1) return;
  // An arrival takes its reference under this lock.
  const std::lock_guard hold(table_.lock);
  if (block.references.load(std::memory_order_acquire) == 1) remove(block);
}

void SharedBuffers::leave_table(Block& block) {
  for (Listing* listing = block.listed.load(); listing != nullptr; listing = listing->next_of_block) {
    if (!std::exchange(listing->is_in_table, false)) continue;
    Listing** link = &bucket(listing->name);
    while (*link != listing) link = &(*link)->next_in_bucket;
    *link = listing->next_in_bucket;
    --table_.count;
  }
  if (table_.count == 0) table_.buckets.free(context_);
}

// Requires: nobody else holds it.
void SharedBuffers::remove(Block& block) {
  leave_table(block);
  for (Listing* listing = block.listed.exchange(nullptr); listing != nullptr;)
    context_.deallocate(std::exchange(listing, listing->next_of_block), sizeof(Listing));
}

std::size_t SharedBuffers::bytes_sent_before(Parcel& parcel, DomainIndex to) const {
  if (!may_have_names(parcel)) return 0;
  const bool has_bits = context_.domain().attempt.topology.domains() <= most_marked_peers;
  std::size_t bytes = 0;
  for (const Slice& slice : parcel.buffers()) {
    if (slice.size < least_named_bytes) continue;
    const std::uint64_t marks = slice.owner->sent_to.load(std::memory_order_relaxed);
    if (has_bits ? (marks >> to & 1) != 0 : marks == std::uint64_t{to} + 1) bytes += slice.size;
  }
  return bytes;
}

void SharedBuffers::note_sent(Parcel& parcel, DomainIndex to) const {
  if (!may_have_names(parcel)) return;
  const bool has_bits = context_.domain().attempt.topology.domains() <= most_marked_peers;
  for (const Slice& slice : parcel.buffers()) {
    if (slice.size < least_named_bytes) continue;
    std::atomic<std::uint64_t>& marks = slice.owner->sent_to;
    has_bits ? void(marks.fetch_or(std::uint64_t{1} << to, std::memory_order_relaxed))
             : marks.store(std::uint64_t{to} + 1, std::memory_order_relaxed);
  }
}

}  // namespace troth::runtime
