#include "memory/free_store.hpp"

#include <algorithm>
#include <bit>

#include "base/require.hpp"

namespace troth::memory {
namespace {

// A size between two classes may or may not fit the ranges in its own bin. This many are tried.
constexpr int longest_search = 32;

}  // namespace

FreeStore::FreeStore(std::byte* base, std::byte* edge_map)
    : origin_(base - granule), edges_(reinterpret_cast<std::uint8_t*>(edge_map)) {}

Range FreeStore::take(std::size_t bytes, std::size_t count) {
  Tag* const found = find(bytes);
  if (found == nullptr) return {};
  const Range range = remove(found);
  const std::size_t taken = std::min(count, range.size() / bytes) * bytes;
  if (taken < range.size()) insert(range.subspan(taken));
  return range.first(taken);
}

Range FreeStore::take_ending_at(std::byte* end) {
  if (!is_edge(end - granule)) return {};
  return remove(tag_at(end - tag_at(end - granule)->bytes.get()));
}

Range FreeStore::give(Range range, std::size_t spill_bytes) {
  std::byte* start = range.data();
  std::byte* end = start + range.size();
  require(!is_edge(start) && !is_edge(end - granule), "a block was freed twice");
  start -= take_ending_at(start).size();
  if (is_edge(end)) end += remove(tag_at(end)).size();
  const Range joined(start, end);
  if (joined.size() >= spill_bytes) return joined;
  insert(joined);
  return {};
}

void FreeStore::visit_largest_first(std::size_t least_bytes, const std::function<bool(Range)>& visit) const {
  for (std::size_t bin = bin_count; bin-- > class_holding(least_bytes + 2 * granule);) {
    for (Tag* tag = bins_[bin]; tag != nullptr; tag = tag->next.get()) {
      if (!visit({reinterpret_cast<std::byte*>(tag) + granule, tag->bytes.get() - 2 * granule})) return;
    }
  }
}

FreeStore::Tag* FreeStore::find(std::size_t bytes) const {
  const std::size_t own_bin = class_within(bytes);
  Tag* tag = bins_[own_bin];
  for (int tried = 0; tag != nullptr && tried < longest_search; ++tried, tag = tag->next.get()) {
    if (tag->bytes.get() >= bytes) return tag;
  }
  std::uint64_t wanted = ~std::uint64_t{0} << ((own_bin + 1) % 64);
  for (std::size_t word = (own_bin + 1) / 64; word < occupied_.size(); ++word, wanted = ~std::uint64_t{0}) {
    if (const std::uint64_t bits = occupied_[word] & wanted) return bins_[word * 64 + std::countr_zero(bits)];
  }
  return nullptr;
}

void FreeStore::insert(Range range) {
  for (std::byte* edge : {range.data(), range.data() + range.size() - granule}) {
    tag_at(edge)->bytes.set(range.size());
    mark_edge(edge, true);
  }
  const std::size_t bin = class_within(range.size());
  Tag* const first = tag_at(range.data());
  first->previous.set(nullptr);
  first->next.set(bins_[bin]);
  if (bins_[bin] != nullptr) bins_[bin]->previous.set(first);
  bins_[bin] = first;
  occupied_[bin / 64] |= std::uint64_t{1} << (bin % 64);
}

Range FreeStore::remove(Tag* first) {
  const Range range(reinterpret_cast<std::byte*>(first), first->bytes.get());
  mark_edge(range.data(), false);
  mark_edge(range.data() + range.size() - granule, false);
  Tag* const next = first->next.get();
  Tag* const previous = first->previous.get();
  if (next != nullptr) next->previous.set(previous);
  if (previous != nullptr) {
    previous->next.set(next);
  } else {
    const std::size_t bin = class_within(range.size());
    bins_[bin] = next;
    if (next == nullptr) occupied_[bin / 64] &= ~(std::uint64_t{1} << (bin % 64));
  }
  return range;
}

bool FreeStore::is_edge(const std::byte* address) const {
  const std::size_t index = static_cast<std::size_t>(address - origin_) / granule;
  return (edges_[index / 8] >> (index % 8) & 1) != 0;
}

void FreeStore::mark_edge(const std::byte* address, bool edge) {
  const std::size_t index = static_cast<std::size_t>(address - origin_) / granule;
  const unsigned bit = 1U << (index % 8);
  edges_[index / 8] = static_cast<std::uint8_t>(edge ? edges_[index / 8] | bit : edges_[index / 8] & ~bit);
}

}  // namespace troth::memory
