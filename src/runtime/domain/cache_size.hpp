// How large a domain's cache of unreferenced copies should be.
//
// Most copies are never read again, and keeping one means touching fresh memory for the next, which costs as
// much as fetching it. So the cache starts small, and grows only when something that it dropped is fetched
// again.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

namespace troth::runtime {

class CacheSize {
 public:
  static constexpr std::size_t remembered = std::size_t{1} << 17;

  // `dropped` has that many zeros.
  CacheSize(std::size_t budget_bytes, std::span<std::atomic<std::uint32_t>> dropped)
      : most_(std::min(largest, budget_bytes / 8)), dropped_(dropped) {}

  [[nodiscard]] std::size_t bytes() const { return std::min(bytes_.load(relaxed), most_); }

  // `key` is a hash of the promise's address.
  void note_dropped(std::uint64_t key) {
    any_dropped_.store(true, relaxed);
    dropped_[key % remembered].store(tag_of(key), relaxed);
  }
  void note_fetched(std::uint64_t key, std::size_t value_bytes) {
    if (any_dropped_.load(relaxed) && dropped_[key % remembered].load(relaxed) == tag_of(key))
      bytes_.store(bytes() + growth * value_bytes, relaxed);
  }

 private:
  static constexpr std::size_t smallest = std::size_t{16} << 20;
  static constexpr std::size_t largest = std::size_t{2} << 30;
  static constexpr std::size_t growth = 2;
  // Races between threads only lose a sample.
  static constexpr auto relaxed = std::memory_order_relaxed;

  static std::uint32_t tag_of(std::uint64_t key) { return static_cast<std::uint32_t>(key >> 32) | 1U; }

  const std::size_t most_;
  std::atomic<std::size_t> bytes_{smallest};
  std::atomic<bool> any_dropped_{false};
  const std::span<std::atomic<std::uint32_t>> dropped_;  // a newer key replaces an older one
};

}  // namespace troth::runtime
