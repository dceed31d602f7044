// Finds a linked cell by its promise's address. Most promises that were made here have no entry, since the
// address names the slot.
//
// A bucket is one cache line with a lock of its own, so an operation costs one miss, which can be started
// early. A bucket's lock is taken after a link's. Whoever has the bucket may therefore only try for the link.
#pragma once

#include <functional>

#include "runtime/domain/link.hpp"
#include "runtime/domain/names.hpp"

namespace troth::runtime {

class ThreadContext;

class LinkIndex {
 public:
  explicit LinkIndex(Cell* cells);

  // Null if there is none.
  [[nodiscard]] LockedLink find(const Address& address) const {
    Hold hold;
    return find(hash_of(address), address, hold);
  }
  // If there is none, it adds the one that `make()` gives, which may neither wait nor allocate.
  template <class Make>
  std::pair<LockedLink, bool> find_or_add(ThreadContext& context, const Address& address, const Make& make) {
    const std::uint64_t hash = hash_of(address);
    Hold hold;
    if (LockedLink found = find(hash, address, hold)) return {std::move(found), false};
    LockedLink made = make();
    add(context, hash, made.cell(), std::move(hold));
    return {std::move(made), true};
  }
  // These two require the cell's link to be locked. The first does nothing if another has that address.
  void add(ThreadContext& context, Cell& cell);
  void remove(ThreadContext& context, Cell& cell);
  // `visit` runs under the link's lock.
  void each(const std::function<void(Cell&)>& visit);
  // When no thread runs, and it is empty.
  void clear(ThreadContext& context);

  void prefetch(const Address& address) const { prefetch_to_write(&bucket_of(hash_of(address))); }
  // Only for prefetching: it may be null, or another promise's cell.
  [[nodiscard]] const Cell* guess(const Address& address) const;

 private:
  using Hold = std::unique_lock<SpinLock>;

  struct Entry {
    std::uint32_t hash;
    std::uint32_t slot;
  };
  struct alignas(64) Bucket {
    static constexpr std::size_t capacity = 6;

    SpinLock lock;       // first; it guards the rest
    bool moved = false;  // to a larger table
    std::uint8_t count = 0;
    Bucket* overflow = nullptr;  // a list, in which none is empty
    std::array<Entry, capacity> entries{};

    // `more()` gives an empty bucket. Returns true if this one was full.
    template <class More>
    bool add(Entry entry, const More& more);
  };
  // A table grows by itself, so that no pause is long.
  struct alignas(64) Table {
    SpinLock growing;                       // guards `allocated`
    std::atomic<std::uint32_t> sampled{0};  // how many of its cells have a hash that is_sampled()
    // By the logarithm of their size. Old ones are kept, since a thread may yet lock one of their buckets.
    std::array<Bucket*, 31> allocated{};
    Bucket first;
  };
  static constexpr std::size_t table_count = 16;

  static std::size_t table_of(std::uint64_t hash) { return hash >> 60; }
  [[nodiscard]] std::span<Bucket> buckets(std::size_t table) const {
    const std::uintptr_t word = buckets_[table].load(std::memory_order_acquire);
    const std::uintptr_t bits = word % alignof(Bucket);
    return {reinterpret_cast<Bucket*>(word - bits), std::size_t{1} << bits};  // NOLINT(*-no-int-to-ptr)
  }
  [[nodiscard]] Bucket& bucket_of(std::uint64_t hash) const {
    const std::span<Bucket> all = buckets(table_of(hash));
    return all[hash & (all.size() - 1)];
  }
  static Bucket& bucket_under(const Hold& hold) { return *reinterpret_cast<Bucket*>(hold.mutex()); }
  [[nodiscard]] Hold lock_bucket(std::uint64_t hash) const;
  [[nodiscard]] Cell* search(const Bucket& first, std::uint64_t hash, const Address& address) const;
  // If there is none, its bucket is left locked.
  LockedLink find(std::uint64_t hash, const Address& address, Hold& hold) const;
  void add(ThreadContext& context, std::uint64_t hash, Cell& cell, Hold hold);
  void grow(ThreadContext& context, std::size_t table);

  // Where each table's buckets are, plus the logarithm of their number. These seldom change.
  alignas(64) std::array<std::atomic<std::uintptr_t>, table_count> buckets_{};
  Cell* const cells_;
  std::array<Table, table_count> tables_{};
};

}  // namespace troth::runtime
