// Gives pages back to the system, and remembers which.
#pragma once

#include <atomic>
#include <cstdint>

#include "memory/range.hpp"
#include "memory/size_class.hpp"

namespace troth::memory {

// They read as zeros afterwards, in every process that shares them. Requires: whole pages of a Mapping.
void return_pages(Range pages);

// Not thread-safe, apart from bytes().
class ReturnedPages {
 public:
  static constexpr std::size_t map_bytes(std::size_t bytes) {
    return round_to_granule(bytes / page_bytes / 8 + 8);
  }

  // Requires: `map` is zeroed, and all ranges will lie at or after `base`.
  ReturnedPages(std::byte* base, std::byte* map);

  [[nodiscard]] std::size_t bytes() const { return bytes_.load(std::memory_order_relaxed); }
  // Counts whole pages of `unused`, from its end, until `wanted_bytes` more have gone. The caller must give
  // what it returns to return_pages(), unless that is empty.
  [[nodiscard]] Range give_up(Range unused, std::size_t wanted_bytes);
  // Every page that `range` touches is about to be written.
  void reuse(Range range);

 private:
  [[nodiscard]] std::size_t page_of(const std::byte* address) const {
    return static_cast<std::size_t>(address - origin_) / page_bytes;
  }

  std::byte* origin_;
  std::uint64_t* map_;  // a bit for each page
  std::atomic<std::size_t> bytes_{0};
};

}  // namespace troth::memory
