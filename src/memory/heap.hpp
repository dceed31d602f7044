// The allocator for a domain's tasks and values. All of its state lies inside the memory that it manages,
// which every node of the domain maps at one address, so any thread of any node may free any block.
//
// A free block is in one of four places, and moves down the list when there is too much of it:
// 1. a thread's HeapCache, which needs no lock;
// 2. a stash of batches of one class, which carries them between threads in one step;
// 3. the small store, which joins small blocks of all classes and keeps them from among the large ones;
// 4. the main store, which joins everything, and serves any size.
// The heap grows only when the main store has no fit and the stashes are small. When it has more pages than
// its resident limit, free ones of the main store go back to the system.
//
// No thread holds two of the locks at once.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <span>
#include <utility>

#include "base/spin_lock.hpp"
#include "memory/free_store.hpp"
#include "memory/poison.hpp"
#include "memory/returned_pages.hpp"
#include "memory/size_class.hpp"
#include "troth/detail/prefetch.hpp"

namespace troth::memory {

// Address space that takes memory only where it is touched. A shared one survives fork().
class Mapping {
 public:
  // Throws std::system_error if the kernel refuses the address space.
  // A shared one has the pages of `file`, if that is given.
  Mapping(std::size_t bytes, bool shared, int file = -1);
  ~Mapping();
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  [[nodiscard]] std::span<std::byte> bytes() const { return bytes_; }

 private:
  std::span<std::byte> bytes_;
};

class Heap {
 public:
  // Builds a heap at the start of `zeroed`, which it then manages. Requires: at least 64 KiB.
  static Heap& create(std::span<std::byte> zeroed);
  // Bytes that callers and threads' caches hold. One relaxed load.
  [[nodiscard]] std::size_t used_bytes() const { return used_.load(std::memory_order_relaxed); }
  // The most memory that the heap has touched.
  [[nodiscard]] std::size_t peak_bytes() const;
  // Of that, what it has not given back.
  [[nodiscard]] std::size_t resident_bytes() const { return peak_bytes() - returned_.bytes(); }
  void set_resident_limit(std::size_t bytes) { resident_limit_.store(bytes, std::memory_order_relaxed); }
  // Gives free pages back while it is over that limit, or over `most_bytes`. An allocation that takes it over
  // the limit does so too.
  void return_free_pages(std::size_t most_bytes = SIZE_MAX);

 private:
  friend class HeapCache;

  static constexpr std::size_t largest_small = 1024;
  static constexpr std::size_t small_classes = largest_small / granule + 1;
  static constexpr std::size_t largest_medium = 256 << 10;  // anything larger has no class
  static constexpr std::size_t classes = class_holding(largest_medium) + 1;
  static constexpr std::size_t batch_bytes = 16 << 10;
  // A list that another core wrote is a chain of cache misses, unless it is fetched this far ahead.
  static constexpr std::size_t lookahead = 4;

  // A free block in a cache or a stash.
  struct Block {
    Range range(std::size_t size_class) {
      return {reinterpret_cast<std::byte*>(this), class_bytes(size_class)};
    }

    FreeWord<Block*> next;
    FreeWord<Block*> ahead;       // a guess at the block `lookahead` places on, which may be anywhere
    FreeWord<Block*> next_batch;  // this and the count are only in the first block of a stashed batch
    FreeWord<std::size_t> count;
  };
  struct Chain {
    Block* head = nullptr;
    std::size_t count = 0;
  };
  struct alignas(granule) Stash {
    SpinLock lock;
    Block* batches = nullptr;
    std::size_t depth = 0;
  };

  static constexpr std::size_t batch_count(std::size_t size_class) {
    return std::max<std::size_t>(1, batch_bytes / class_bytes(size_class));
  }

  Heap(Range blocks, Range edge_maps, Range page_map, bool poisons);

  // Each of these counts in used_bytes(). A take gives up to `count` blocks or a stashed batch, and
  // nothing when the heap is full.
  Chain take_blocks(std::size_t size_class, std::size_t count);
  void* take_large(std::size_t bytes);
  // False if the stash is full, which that of a small class never is.
  bool give_batch(std::size_t size_class, Chain batch);
  void give_ranges(std::span<Range> ranges, bool small);

  Chain unstash(std::size_t size_class);
  Range take_small(std::size_t bytes, std::size_t count);
  Range take_main(std::size_t bytes, std::size_t count);
  Range grow(std::size_t bytes, std::size_t count);
  Range occupy(Range taken, std::unique_lock<SpinLock>& hold);
  void return_pages_over(std::size_t limit, std::unique_lock<SpinLock>& hold);
  void await_holes(std::unique_lock<SpinLock>& hold) const;
  bool dissolve_batches();
  void store(std::span<Range> ranges, bool small);

  const Range blocks_;
  const bool poisons_;
  alignas(granule) std::atomic<std::size_t> used_{0};
  alignas(granule) std::atomic<std::size_t> lent_{0};  // used or stashed, so a stash need not count its own
  std::array<Stash, classes> stashes_;
  alignas(granule) SpinLock small_lock_;
  alignas(granule) FreeStore small_store_;  // guarded by small_lock_
  alignas(granule) SpinLock main_lock_;
  alignas(granule) FreeStore main_store_;  // guarded by main_lock_
  std::atomic<std::size_t> grown_{0};  // how much of blocks_ has been handed out; written under main_lock_
  ReturnedPages returned_;             // guarded by main_lock_
  std::size_t futile_below_ = 0;       // resident bytes; the last search for free pages found too few
  bool has_holes_out_ = false;         // free ranges have left the store, while their pages go back
  std::atomic<std::size_t> resident_limit_{SIZE_MAX};
};

// One thread's way into a heap. It holds at most 1.5 MiB.
class HeapCache {
 public:
  explicit HeapCache(Heap& heap);
  ~HeapCache() { trim(); }
  HeapCache(const HeapCache&) = delete;
  HeapCache& operator=(const HeapCache&) = delete;

  // 64-byte aligned, or null when the heap is full.
  [[nodiscard]] void* allocate(std::size_t bytes) {
    if (bytes - 1 < Heap::largest_small) [[likely]] {
      SmallList& list = small_[(bytes + granule - 1) / granule];
      if (list.head != nullptr) [[likely]] {
        return hand_out(list.pop(bytes), bytes);
      }
    }
    return allocate_slowly(bytes);
  }

  // Requires: `bytes` is the size that was asked for.
  void deallocate(void* block, std::size_t bytes) {
    if (bytes - 1 < Heap::largest_small) [[likely]] {
      SmallList& list = small_[(bytes + granule - 1) / granule];
      if (list.room != 0) [[likely]] {
        list.push(take_back(block, bytes));
        return;
      }
    }
    deallocate_slowly(block, bytes);
  }

  // Hands every cached block back to the heap.
  void trim();

 private:
  using Block = Heap::Block;
  class Returns;

  static constexpr std::size_t medium_classes = Heap::classes - Heap::small_classes;

  struct alignas(granule) SmallList {
    Block* pop(std::size_t bytes) {
      Block* const block = head;
      head = block->next.get();
      Block* const ahead = block->ahead.get();
      recent[++room % Heap::lookahead] = ahead;
      detail::prefetch_bytes_to_write(ahead, bytes);
      return block;
    }
    void push(Block* block) {
      block->next.set(head);
      block->ahead.set(std::exchange(recent[room-- % Heap::lookahead], block));
      head = block;
    }

    Block* head = nullptr;
    std::size_t room = 0;  // blocks short of a full batch
    std::array<Block*, Heap::lookahead> recent{};
  };
  // What lies behind a SmallList, so that a thread that hovers at a batch's edge stays off the heap.
  struct Reserve {
    Block* full_batches = nullptr;  // chained by next_batch
    std::size_t next_refill = 4;    // doubles, so that a class in light use touches little memory
  };

  void* hand_out(void* block, std::size_t bytes) const {
    if (address_sanitizer && heap_.poisons_) unpoison(block, bytes);
    return block;
  }
  Block* take_back(void* block, std::size_t bytes) const {
    if (address_sanitizer && heap_.poisons_) poison(block, round_to_granule(bytes));
    return static_cast<Block*>(block);
  }

  void* allocate_slowly(std::size_t bytes);
  void* try_allocate(std::size_t bytes);
  Block* allocate_small(std::size_t size_class);
  Block* allocate_medium(std::size_t size_class);
  void deallocate_slowly(void* block, std::size_t bytes);
  void reserve_batch(std::size_t size_class, Block* batch);
  Block* unreserve_batch(std::size_t size_class);
  void shrink_medium(std::size_t to_bytes);

  Heap& heap_;
  std::array<SmallList, Heap::small_classes> small_;
  std::array<Reserve, Heap::small_classes> reserves_;
  std::array<Block*, medium_classes> medium_{};
  std::size_t reserved_batches_ = 0;
  std::size_t medium_bytes_ = 0;
  std::size_t next_victim_ = 0;  // index in medium_
  std::size_t next_small_victim_ = 0;
};

}  // namespace troth::memory
