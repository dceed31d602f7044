// A set of free address ranges that joins neighbours and serves the closest fit, in constant time.
// It is a two-level segregated fit (TLSF) whose boundary tags lie only in free memory, so a block in use
// has no header and any part of one may be given back.
//
// Invariants:
// 1. No two free ranges touch.
// 2. A granule's bit in edges_ is set exactly when it is the first or last of a free range, and both of
//    those granules hold the range's size.
// 3. A range is listed in the bin of the largest class within its size. occupied_ marks the bins in use.
//
// Every range starts and ends on a granule. Not thread-safe.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>

#include "memory/poison.hpp"
#include "memory/range.hpp"
#include "memory/size_class.hpp"

namespace troth::memory {

class FreeStore {
 public:
  // The size of the map of edges for ranges that lie within `bytes`.
  static constexpr std::size_t edge_map_bytes(std::size_t bytes) {
    return round_to_granule(bytes / granule / 8 + 2);
  }

  // Starts empty. Requires: `edge_map` is zeroed, and all ranges will lie at or after `base`.
  FreeStore(std::byte* base, std::byte* edge_map);

  // Touches what give(range) will write, so that a caller can take the page faults before its lock.
  static void warm(Range range) {
    tag_at(range.data())->bytes.set(0);
    tag_at(&range[range.size() - granule])->bytes.set(0);
  }

  // Between one and `count` adjoining blocks of `bytes` each, from about the smallest range that has one.
  Range take(std::size_t bytes, std::size_t count);
  // The whole of the free range that ends at `end`.
  Range take_ending_at(std::byte* end);
  // Adds `range`, joined with its neighbours. If that makes `spill_bytes` or more, it is returned instead.
  Range give(Range range, std::size_t spill_bytes = SIZE_MAX);
  // Shows `visit` the part of each range of about `least_bytes` or more that holds no tag, while it returns
  // true.
  void visit_largest_first(std::size_t least_bytes, const std::function<bool(Range)>& visit) const;

 private:
  struct Tag {
    FreeWord<std::size_t> bytes;
    FreeWord<Tag*> next;  // the links are only in a range's first granule
    FreeWord<Tag*> previous;
  };
  static constexpr std::size_t bin_count = class_within(std::size_t{1} << 47) + 1;

  static Tag* tag_at(std::byte* address) { return reinterpret_cast<Tag*>(address); }
  [[nodiscard]] Tag* find(std::size_t bytes) const;
  void insert(Range range);
  Range remove(Tag* first);
  [[nodiscard]] bool is_edge(const std::byte* address) const;
  void mark_edge(const std::byte* address, bool edge);

  std::byte* origin_;  // one granule before the base, so that every range has a bit on its left
  std::uint8_t* edges_;
  std::array<std::uint64_t, bin_count / 64 + 1> occupied_{};
  std::array<Tag*, bin_count> bins_{};
};

}  // namespace troth::memory
