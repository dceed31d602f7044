// How large a domain's cache of unreferenced copies should be.
//
// Most copies are never read again, and keeping one means touching fresh memory for the next, which costs as
// much as fetching it. So the cache starts small, and grows only when something that it dropped is fetched
// again.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace troth::runtime {

class CacheSize {
 public:
  explicit CacheSize(std::size_t budget_bytes) : most_(std::min(largest, budget_bytes / 8)) {}

  [[nodiscard]] std::size_t bytes() const { return std::min(bytes_, most_); }

  // `key` is a hash of the promise's address.
  void note_dropped(std::uint64_t key) {
    dropped_.resize(remembered);
    dropped_[key % remembered] = tag_of(key);
  }
  void note_fetched(std::uint64_t key, std::size_t value_bytes) {
    if (!dropped_.empty() && dropped_[key % remembered] == tag_of(key))
      bytes_ = bytes() + growth * value_bytes;
  }

 private:
  static constexpr std::size_t smallest = std::size_t{16} << 20;
  static constexpr std::size_t largest = std::size_t{2} << 30;
  static constexpr std::size_t remembered = std::size_t{1} << 17;
  static constexpr std::size_t growth = 2;

  static std::uint32_t tag_of(std::uint64_t key) { return static_cast<std::uint32_t>(key >> 32) | 1U; }

  const std::size_t most_;
  std::size_t bytes_ = smallest;
  std::vector<std::uint32_t> dropped_;  // a newer key replaces an older one
};

}  // namespace troth::runtime
