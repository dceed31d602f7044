#include "memory/heap.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
#include <mutex>
#include <new>
#include <vector>

#include "base/require.hpp"

namespace troth::memory {
namespace {

// The small store borrows this much at a time, plus a granule that it never uses. That keeps ranges of
// different chunks apart, so a free range of this size is a whole chunk, and goes back to the main store.
constexpr std::size_t chunk_bytes = 32 << 10;
// The heap does not grow while stashes hold more than one part in this many of it.
constexpr std::size_t stash_share = 256;
constexpr std::size_t medium_stash_depth = 32;  // batches
constexpr std::size_t most_dissolved = 512;     // batches of one class, in one go
// Pages go back this much at a time, or a 32nd of the limit if that is less.
constexpr std::size_t largest_return_bytes = 64 << 20;
constexpr std::size_t largest_hole_bytes = 1 << 20;

// Poison is kept by each process, so it would go stale in memory that another can allocate.
// Only private memory accepts MADV_FREE, which leaves a zeroed page as it is.
bool is_private(Range zeroed) {
  return madvise(aligned_part(zeroed, page_bytes).data(), page_bytes, MADV_FREE) == 0;
}

// Joins those of `ranges` that touch, which is cheaper here than under a store's lock.
std::span<Range> join_neighbours(std::span<Range> ranges) {
  std::ranges::sort(ranges, {}, [](Range range) { return range.data(); });
  std::size_t kept = 0;
  for (const Range range : ranges) {
    if (kept > 0 && std::to_address(ranges[kept - 1].end()) == range.data()) {
      ranges[kept - 1] = {ranges[kept - 1].data(), ranges[kept - 1].size() + range.size()};
    } else {
      ranges[kept++] = range;
    }
  }
  return ranges.first(kept);
}

}  // namespace

// The layout is the Heap, its blocks, the two stores' maps of edges, and the map of returned pages.
Heap& Heap::create(std::span<std::byte> zeroed) {
  require(zeroed.size() >= 2 * chunk_bytes, "a heap needs at least 64 KiB");
  const Range all = aligned_part(zeroed, granule);
  const std::size_t page_map_bytes = ReturnedPages::map_bytes(all.size());
  const Range maps = aligned_part(
      all.last(2 * FreeStore::edge_map_bytes(all.size()) + page_map_bytes + 2 * page_bytes), page_bytes);
  madvise(maps.data(), maps.size(), MADV_NOHUGEPAGE);  // a small heap uses one page of each
  const bool poisons = address_sanitizer && is_private(all);
  return *new (all.data()) Heap(Range(all.data() + sizeof(Heap), maps.data()), maps.subspan(page_map_bytes),
                                maps.first(page_map_bytes), poisons);
}

Heap::Heap(Range blocks, Range edge_maps, Range page_map, bool poisons)
    : blocks_(blocks),
      poisons_(poisons),
      small_store_(blocks.data(), edge_maps.data()),
      main_store_(blocks.data(), edge_maps.data() + edge_maps.size() / 2),
      returned_(blocks.data(), page_map.data()) {}

std::size_t Heap::peak_bytes() const {
  const std::size_t grown = grown_.load(std::memory_order_relaxed);
  return sizeof(Heap) + grown + 2 * FreeStore::edge_map_bytes(grown);
}

Heap::Chain Heap::take_blocks(std::size_t size_class, std::size_t count) {
  const std::size_t bytes = class_bytes(size_class);
  const bool small = size_class < small_classes;
  Chain chain = unstash(size_class);
  if (chain.head == nullptr) {
    const Range range = small ? take_small(bytes, count) : take_main(bytes, count);
    for (std::size_t end = range.size(); end > 0; end -= bytes) {
      auto* const block = reinterpret_cast<Block*>(&range[end - bytes]);
      block->next.set(chain.head);
      const std::size_t ahead = end + (lookahead - 1) * bytes;
      block->ahead.set(ahead < range.size() ? reinterpret_cast<Block*>(&range[ahead]) : block);
      chain = {block, chain.count + 1};
    }
    lent_.fetch_add(range.size(), std::memory_order_relaxed);
    if (poisons_) poison(range.data(), range.size());
  }
  used_.fetch_add(chain.count * bytes, std::memory_order_relaxed);
  return chain;
}

void* Heap::take_large(std::size_t bytes) {
  if (bytes > blocks_.size()) return nullptr;
  const Range range = take_main(round_to_granule(bytes), 1);
  lent_.fetch_add(range.size(), std::memory_order_relaxed);
  used_.fetch_add(range.size(), std::memory_order_relaxed);
  return range.data();
}

bool Heap::give_batch(std::size_t size_class, Chain batch) {
  const std::size_t bytes = batch.count * class_bytes(size_class);
  batch.head->count.set(batch.count);
  Stash& stash = stashes_[size_class];
  {
    const std::scoped_lock hold(stash.lock);
    if (size_class >= small_classes && stash.depth == medium_stash_depth) return false;
    batch.head->next_batch.set(stash.batches);
    stash.batches = batch.head;
    ++stash.depth;
  }
  used_.fetch_sub(bytes, std::memory_order_relaxed);
  return true;
}

void Heap::give_ranges(std::span<Range> ranges, bool small) {
  std::size_t bytes = 0;
  for (const Range range : ranges) bytes += range.size();
  used_.fetch_sub(bytes, std::memory_order_relaxed);
  lent_.fetch_sub(bytes, std::memory_order_relaxed);
  store(ranges, small);
}

Heap::Chain Heap::unstash(std::size_t size_class) {
  Stash& stash = stashes_[size_class];
  const std::scoped_lock hold(stash.lock);
  if (stash.batches == nullptr) return {};
  const Chain batch{stash.batches, stash.batches->count.get()};
  stash.batches = batch.head->next_batch.get();
  --stash.depth;
  return batch;
}

Range Heap::take_small(std::size_t bytes, std::size_t count) {
  {
    const std::scoped_lock hold(small_lock_);
    if (const Range range = small_store_.take(bytes, count); !range.empty()) return range;
  }
  const Range chunk = take_main(chunk_bytes + granule, 1);
  if (chunk.empty()) return {};
  Range rest = chunk.first(chunk_bytes).subspan(bytes * count);
  store({&rest, 1}, true);
  return chunk.first(bytes * count);
}

Range Heap::take_main(std::size_t bytes, std::size_t count) {
  for (bool stashes_empty = false;; stashes_empty = !dissolve_batches()) {
    std::unique_lock hold(main_lock_);
    const std::size_t grown = grown_.load(std::memory_order_relaxed);
    // The counters move separately, so this is an estimate.
    const auto stashes_hold_much = [&] {
      return !stashes_empty && lent_.load(std::memory_order_relaxed) > used_bytes() + grown / stash_share;
    };
    // Cutting round stashed blocks leaves slivers, which a heap that can hardly grow cannot afford.
    if (grown > blocks_.size() / 16 * 15 && stashes_hold_much()) continue;
    if (const Range range = main_store_.take(bytes, count); !range.empty()) return occupy(range, hold);
    if (stashes_hold_much()) continue;
    if (const Range range = grow(bytes, count); !range.empty()) return occupy(range, hold);
    if (!stashes_empty) continue;
    await_holes(hold);
    return occupy(main_store_.take(bytes, count), hold);
  }
}

// Requires: main_lock_. The new memory is not touched here, since a page fault would hold up every thread.
Range Heap::grow(std::size_t bytes, std::size_t count) {
  const std::size_t grown = grown_.load(std::memory_order_relaxed);
  const Range tail = main_store_.take_ending_at(blocks_.data() + grown);
  const Range room = blocks_.subspan(grown - tail.size());
  const Range taken = room.first(std::min(count, room.size() / bytes) * bytes);
  if (taken.size() < tail.size()) {
    main_store_.give(tail.subspan(taken.size()));
  } else {
    grown_.store(grown + taken.size() - tail.size(), std::memory_order_relaxed);
  }
  return taken.empty() ? Range() : taken;
}

Range Heap::occupy(Range taken, std::unique_lock<SpinLock>& hold) {
  // The store has written a tag behind it.
  if (!taken.empty() && returned_.bytes() != 0) returned_.reuse({taken.data(), taken.size() + granule});
  if (resident_bytes() > futile_below_)
    return_pages_over(resident_limit_.load(std::memory_order_relaxed), hold);
  return taken;
}

void Heap::return_free_pages(std::size_t most_bytes) {
  const std::size_t limit = std::min(most_bytes, resident_limit_.load(std::memory_order_relaxed));
  if (resident_bytes() <= limit) return;
  dissolve_batches();
  std::unique_lock hold(main_lock_);
  return_pages_over(limit, hold);
}

void Heap::await_holes(std::unique_lock<SpinLock>& hold) const {
  while (has_holes_out_) {
    hold.unlock();
    sched_yield();
    hold.lock();
  }
}

// Each range costs a system call that interrupts every core. Small ones come by the thousand, so they leave
// the store meanwhile, and main_lock_ is let go.
void Heap::return_pages_over(std::size_t limit, std::unique_lock<SpinLock>& hold) {
  // Another thread's pages count as gone already, so each that lost its core would let a step more be
  // resident.
  if (resident_bytes() > limit) await_holes(hold);
  if (resident_bytes() <= limit) return;
  const std::size_t step = std::min(limit / 32, largest_return_bytes);
  // The kernel would otherwise fill the holes again, to make huge pages of them.
  const Range grown = aligned_part(blocks_.first(grown_.load(std::memory_order_relaxed)), page_bytes);
  madvise(grown.data(), grown.size(), MADV_NOHUGEPAGE);
  std::vector<std::pair<Range, Range>> holes;  // each with its pages
  main_store_.visit_largest_first(page_bytes, [&](Range unused) {
    if (const Range pages = returned_.give_up(unused, resident_bytes() - (limit - step)); !pages.empty())
      unused.size() > largest_hole_bytes ? return_pages(pages) : holes.push_back({unused, pages});
    return resident_bytes() > limit - step;
  });
  futile_below_ = resident_bytes() > limit ? resident_bytes() + step : 0;
  for (auto& [hole, pages] : holes) hole = main_store_.take_ending_at(std::to_address(hole.end()) + granule);
  has_holes_out_ = true;
  hold.unlock();
  for (const auto& [hole, pages] : holes) return_pages(pages);
  hold.lock();
  has_holes_out_ = false;
  for (const auto& [hole, pages] : holes) main_store_.give(hole);
}

// Breaks up stashed batches, so that their memory can serve other sizes. Doing many at once lets them join
// into long ranges before the first is cut up again.
bool Heap::dissolve_batches() {
  bool found = false;
  std::array<Range, batch_count(1)> ranges;
  for (std::size_t size_class = 1; size_class < classes; ++size_class) {
    for (std::size_t batch = 0; batch < most_dissolved; ++batch) {
      std::size_t count = 0;
      for (Block* block = unstash(size_class).head; block != nullptr; block = block->next.get()) {
        if (size_class < small_classes) detail::prefetch_to_write(block->ahead.get());
        ranges[count++] = block->range(size_class);
      }
      if (count == 0) break;
      lent_.fetch_sub(count * class_bytes(size_class), std::memory_order_relaxed);
      store(std::span(ranges).first(count), size_class < small_classes);
      found = true;
    }
  }
  return found;
}

void Heap::store(std::span<Range> ranges, bool small) {
  ranges = join_neighbours(ranges);
  for (const Range range : ranges) FreeStore::warm(range);
  if (small && !ranges.empty()) {
    std::size_t spilled = 0;
    const std::scoped_lock hold(small_lock_);
    for (const Range range : ranges) {
      const Range whole = small_store_.give(range, chunk_bytes);
      if (!whole.empty()) ranges[spilled++] = {whole.data(), chunk_bytes + granule};
    }
    ranges = ranges.first(spilled);
  }
  if (ranges.empty()) return;
  const std::scoped_lock hold(main_lock_);
  for (const Range range : ranges) main_store_.give(range);
}

}  // namespace troth::memory
