// How large a domain's cache of unreferenced copies should be, and what it remembers of those that have gone.
//
// Most copies are never read again, and keeping one means touching fresh memory for the next, which costs as
// much as fetching it. So the cache starts small, and grows only when something that it dropped is fetched
// again. Races between threads only lose a sample.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

namespace troth::runtime {

class CacheSize {
 public:
  static constexpr std::size_t remembered = std::size_t{1} << 17;
  static constexpr std::size_t smallest = std::size_t{16} << 20;

  // Of a proxy that has been freed.
  struct Past {
    std::uint32_t stay : 3 = 0;
    std::uint32_t had_copy : 1 = 0;
    std::uint32_t tag : 28 = 0;
  };

  // `pasts` has that many zeros.
  explicit CacheSize(std::span<std::atomic<Past>> pasts) : pasts_(pasts) {}

  [[nodiscard]] std::size_t bytes() const { return bytes_.load(relaxed); }

  // `key` is a hash of the promise's address.
  void remember(std::uint64_t key, std::uint32_t stay, bool had_copy) {
    const Past old = past_of(key);
    pasts_[key % remembered].store(
        {std::max(stay, old.stay), had_copy || old.had_copy != 0 ? 1U : 0U, tag_of(key)}, relaxed);
  }
  [[nodiscard]] Past past_of(std::uint64_t key) const {
    const Past past = pasts_[key % remembered].load(relaxed);
    return past.tag == tag_of(key) ? past : Past{};
  }
  // Returns whether a copy had been here before.
  bool note_fetched(std::uint64_t key, std::size_t value_bytes) {
    if (past_of(key).had_copy == 0) return false;
    bytes_.store(bytes() + growth * value_bytes, relaxed);
    return true;
  }

 private:
  static constexpr std::size_t growth = 2;
  static constexpr auto relaxed = std::memory_order_relaxed;

  static std::uint32_t tag_of(std::uint64_t key) { return static_cast<std::uint32_t>(key >> 36) | 1U; }

  std::atomic<std::size_t> bytes_{smallest};
  const std::span<std::atomic<Past>> pasts_;  // a newer key replaces an older one
};

}  // namespace troth::runtime
