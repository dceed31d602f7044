#include "memory/heap.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <deque>
#include <random>
#include <system_error>
#include <thread>
#include <vector>

namespace troth::memory {
namespace {

constexpr std::size_t kib = 1 << 10;
constexpr std::size_t mib = 1 << 20;
constexpr std::size_t gib = 1 << 30;

struct Held {
  void* block;
  std::size_t bytes;
};

struct Fixture {
  explicit Fixture(std::size_t bytes, bool shared = false) : mapping(bytes, shared) {}

  Mapping mapping;
  Heap& heap = Heap::create(mapping.bytes());
  HeapCache cache{heap};
};

std::size_t log_uniform(std::mt19937_64& random, std::size_t low, std::size_t high) {
  return static_cast<std::size_t>(
      std::exp(std::uniform_real_distribution(std::log(low), std::log(high))(random)));
}

// A stamped block starts with its size, and repeats its address in every granule that follows.
void* allocate_stamped(HeapCache& cache, std::size_t bytes) {
  auto* const words = static_cast<std::uintptr_t*>(cache.allocate(bytes));
  words[0] = bytes;
  for (std::size_t i = 1; i < bytes / 8; i += 8) words[i] = reinterpret_cast<std::uintptr_t>(words);
  return words;
}

bool free_stamped(HeapCache& cache, void* block) {
  const auto* const words = static_cast<std::uintptr_t*>(block);
  const std::size_t bytes = words[0];
  bool intact = reinterpret_cast<std::uintptr_t>(block) % 64 == 0;
  for (std::size_t i = 1; i < bytes / 8; i += 8)
    intact &= words[i] == reinterpret_cast<std::uintptr_t>(block);
  cache.deallocate(block, bytes);
  return intact;
}

// Swaps new blocks into slots that others share, so that most are freed by another than their maker.
bool trade(Heap& heap, std::span<std::atomic<void*>> slots, std::uint64_t seed) {
  HeapCache cache(heap);
  std::mt19937_64 random(seed);
  bool intact = true;
  for (int step = 0; step < 60'000; ++step) {
    const std::size_t bytes = log_uniform(random, 16, step % 8 == 0 ? 400 * kib : 2 * kib);
    void* const old = slots[random() % slots.size()].exchange(allocate_stamped(cache, bytes));
    if (old != nullptr) intact &= free_stamped(cache, old);
  }
  return intact;
}

void expect_intact_then_empty(Fixture& fixture, std::span<std::atomic<void*>> slots) {
  for (void* const block : slots) EXPECT_TRUE(block == nullptr || free_stamped(fixture.cache, block));
  fixture.cache.trim();
  EXPECT_EQ(fixture.heap.used_bytes(), 0);
}

std::vector<void*> fill(HeapCache& cache, std::size_t bytes) {
  std::vector<void*> blocks;
  while (void* const block = cache.allocate(bytes)) blocks.push_back(block);
  return blocks;
}

TEST(SizeClass, RoundingWastesUnderOnePartInSixteen) {
  for (std::size_t bytes = 1; bytes < 4 * gib; bytes += 1 + bytes / 1000) {
    const std::size_t size_class = class_holding(bytes);
    ASSERT_GE(class_bytes(size_class), bytes);
    ASSERT_LT(class_bytes(size_class - 1), bytes);
    ASSERT_LT(class_bytes(size_class) - bytes, std::max(granule, bytes / 16));
    ASSERT_EQ(class_within(class_bytes(size_class)), size_class);
  }
}

TEST(Mapping, RefusedAddressSpaceIsAnError) {
  EXPECT_THROW(Mapping(std::size_t{1} << 60, false), std::system_error);
}

TEST(Mapping, ASharedOneStartsOnAHugePage) {
  for (const std::size_t bytes : {huge_page_bytes, 5 * huge_page_bytes + 100}) {
    const Mapping mapping(bytes, true);
    EXPECT_EQ(reinterpret_cast<std::uintptr_t>(mapping.bytes().data()) % huge_page_bytes, 0U);
    std::ranges::fill(mapping.bytes(), std::byte{1});
  }
}

TEST(Heap, ThreadsFreeEachOthersBlocks) {
  Fixture fixture(4 * gib);
  std::vector<std::atomic<void*>> slots(5000);
  {
    std::vector<std::jthread> threads;
    for (std::uint64_t seed = 0; seed < 6; ++seed) {
      threads.emplace_back([&, seed] { EXPECT_TRUE(trade(fixture.heap, slots, seed)); });
    }
  }
  expect_intact_then_empty(fixture, slots);
}

TEST(Heap, ForkedProcessesFreeEachOthersBlocks) {
  Fixture fixture(4 * gib, true);
  constexpr std::size_t slot_count = 5000;
  const Mapping table(slot_count * sizeof(void*), true);
  const std::span slots(reinterpret_cast<std::atomic<void*>*>(table.bytes().data()), slot_count);
  std::vector<pid_t> children;
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    children.push_back(fork());
    if (children.back() == 0) _exit(trade(fixture.heap, slots, seed) ? 0 : 1);
  }
  for (const pid_t child : children) {
    int status = -1;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
  }
  expect_intact_then_empty(fixture, slots);
}

constexpr std::array fill_sizes{64UL, 300 * kib, 1000UL, 5 * kib, 192UL, 7 * mib + 900 * kib, 64 * kib};

TEST(Heap, AFullHeapGivesNullAndThenServesEveryOtherSize) {
  Fixture fixture(8 * mib);
  std::mt19937_64 random(1);
  for (const std::size_t bytes : fill_sizes) {
    std::vector<void*> blocks = fill(fixture.cache, bytes);
    // Blocks of the last size that were still cached leave up to 1.5 MiB of scattered holes.
    EXPECT_GT(blocks.size() * bytes, 6 * mib + 400 * kib) << bytes;
    std::ranges::shuffle(blocks, random);
    for (void* const block : blocks) fixture.cache.deallocate(block, bytes);
  }
  EXPECT_EQ(fixture.cache.allocate(8 * mib), nullptr);
  EXPECT_EQ(fixture.cache.allocate(SIZE_MAX), nullptr);
  EXPECT_LE(fixture.heap.peak_bytes(), 8 * mib);
}

TEST(Heap, OnceTheCacheIsTrimmedEverySizeFillsTheHeap) {
  Fixture fixture(8 * mib);
  std::mt19937_64 random(1);
  for (const std::size_t bytes : fill_sizes) {
    std::vector<void*> blocks = fill(fixture.cache, bytes);
    EXPECT_GT(blocks.size() * bytes, 7 * mib + 700 * kib) << bytes;
    std::ranges::shuffle(blocks, random);
    for (void* const block : blocks) fixture.cache.deallocate(block, bytes);
    fixture.cache.trim();
  }
}

TEST(Heap, EmptyBlocksAreDistinct) {
  Fixture fixture(mib);
  void* const first = fixture.cache.allocate(0);
  void* const second = fixture.cache.allocate(0);
  EXPECT_NE(first, nullptr);
  EXPECT_NE(first, second);
  fixture.cache.deallocate(first, 0);
  fixture.cache.deallocate(second, 0);
  fixture.cache.trim();
  EXPECT_EQ(fixture.heap.used_bytes(), 0);
}

using Sizes = std::pair<std::size_t, std::size_t>;

// Keeps a fixed number of bytes live, through phases of different sizes. Each block that dies is drawn from
// the oldest `mortal_share` of them. Gives the peak over the live bytes.
double churn(std::initializer_list<Sizes> phases, double mortal_share) {
  constexpr std::size_t live_limit = 128 * mib;
  Fixture fixture(4 * gib);
  std::mt19937_64 random(2);
  std::deque<Held> held;
  std::size_t live = 0;
  for (const auto& [low, high] : phases) {
    for (std::size_t churned = 0; churned < 4 * live_limit;) {
      const std::size_t bytes = log_uniform(random, low, high);
      while (live + bytes > live_limit) {
        const auto mortal = static_cast<std::size_t>(mortal_share * static_cast<double>(held.size()));
        std::swap(held[random() % mortal], held.front());
        fixture.cache.deallocate(held.front().block, held.front().bytes);
        live -= held.front().bytes;
        held.pop_front();
      }
      held.push_back({fixture.cache.allocate(bytes), bytes});
      live += bytes;
      churned += bytes;
    }
  }
  return static_cast<double>(fixture.heap.peak_bytes()) / live_limit;
}

TEST(Heap, PeakStaysNearLiveBytesWhenBlocksDieAtRandom) { EXPECT_LT(churn({{kib, 150 * kib}}, 1), 1.15); }

void expect_peaks_as_sizes_shift(double oldest_die, double any_die) {
  const std::initializer_list<Sizes> phases = {
      {kib, 150 * kib}, {kib, 4 * kib}, {8 * kib, 30 * kib}, {60 * kib, 150 * kib}, {256, kib}};
  EXPECT_LT(churn(phases, 0.02), oldest_die);
  // Small survivors, scattered at random, leave no holes for larger blocks until most of them have died.
  EXPECT_LT(churn(phases, 1), any_die);
}

TEST(Heap, MemoryIsReusedAsSizesShift) { expect_peaks_as_sizes_shift(1.55, 1.8); }

// The bounds from before medium blocks were stashed. tests/open runs it.
TEST(Heap, DISABLED_StashesAddNothingToThePeakAsSizesShift) { expect_peaks_as_sizes_shift(1.45, 1.7); }

TEST(Heap, SmallBlocksMakeRoomForLargeOnesBeforeItGrows) {
  Fixture fixture(4 * gib);
  std::vector<void*> blocks(64 * mib / 128);
  for (void*& block : blocks) block = fixture.cache.allocate(128);
  for (void* const block : blocks) fixture.cache.deallocate(block, 128);
  for (int i = 0; i < 640; ++i) ASSERT_NE(fixture.cache.allocate(100 * kib), nullptr);
  EXPECT_LT(fixture.heap.peak_bytes(), 70 * mib);
}

TEST(Heap, TheLargestBlockIsReused) {
  Fixture fixture(16 * gib, true);
  constexpr std::size_t bytes = 2 * gib + 100;
  for (int round = 0; round < 4; ++round) {
    void* const block = fixture.cache.allocate(bytes);
    ASSERT_NE(block, nullptr);
    ASSERT_NE(fixture.cache.allocate(300 * kib), nullptr);
    fixture.cache.deallocate(block, bytes);
  }
  EXPECT_LT(fixture.heap.peak_bytes(), bytes + 32 * mib);
}

TEST(Heap, AThreadsCacheIsBounded) {
  Fixture fixture(4 * gib);
  std::mt19937_64 random(3);
  std::vector<Held> held(100'000);
  for (Held& one : held) {
    one.bytes = log_uniform(random, 1, &one - held.data() < 5000 ? 256 * kib : kib);
    one.block = fixture.cache.allocate(one.bytes);
  }
  for (const Held& one : held) fixture.cache.deallocate(one.block, one.bytes);
  EXPECT_LE(fixture.heap.used_bytes(), mib + 512 * kib);
}

TEST(Heap, AnIdleHeapTouchesLittleWhateverItsSize) {
  for (const bool shared : {false, true}) {
    Fixture fixture(64 * gib, shared);
    for (std::size_t bytes = 64; bytes <= 4 * kib; bytes += bytes / 2) {
      fixture.cache.deallocate(allocate_stamped(fixture.cache, bytes), bytes);
    }
    fixture.cache.trim();
    const std::span all = fixture.mapping.bytes();
    std::vector<unsigned char> resident(all.size() / 4096);
    ASSERT_EQ(mincore(all.data(), all.size(), resident.data()), 0);
    EXPECT_LT(std::ranges::count(resident, 1) * 4096, 256 * kib);
  }
}

TEST(Heap, FreePagesGoBackToKeepItWithinItsResidentLimit) {
  for (const bool shared : {false, true}) {
    Fixture fixture(gib, shared);
    fixture.heap.set_resident_limit(32 * mib);
    std::mt19937_64 random(shared ? 1 : 2);
    std::vector<void*> blocks;
    for (std::size_t bytes = 16 * kib; bytes <= 4 * mib; bytes *= 2) {
      while (fixture.heap.used_bytes() < 22 * mib)
        blocks.push_back(allocate_stamped(fixture.cache, bytes + random() % 999));
      std::erase_if(blocks, [&](void* block) {
        const bool dies = random() % 2 == 0;
        EXPECT_TRUE(!dies || free_stamped(fixture.cache, block));
        return dies;
      });
      std::vector<unsigned char> resident(gib / page_bytes);
      ASSERT_EQ(mincore(fixture.mapping.bytes().data(), gib, resident.data()), 0);
      // The last page may be a huge one.
      EXPECT_LT(std::ranges::count(resident, 1) * page_bytes, 32 * mib + 2 * huge_page_bytes);
    }
    EXPECT_GT(fixture.heap.peak_bytes(), 36 * mib);
    for (void* const block : blocks) EXPECT_TRUE(free_stamped(fixture.cache, block));
  }
}

TEST(Heap, AFullHeapServesItsOnlyHoleWhileThatGoesBackToTheSystem) {
  constexpr std::size_t bytes = 512 * kib;
  Fixture fixture(8 * mib);
  std::vector<void*> blocks;
  while (void* const block = fixture.cache.allocate(bytes)) blocks.push_back(block);
  fixture.heap.set_resident_limit(mib);
  const std::jthread returner([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) fixture.heap.return_free_pages();
  });
  void* block = blocks.at(1);
  for (int round = 0; round < 200; ++round) {
    const std::size_t resident = fixture.heap.resident_bytes();
    fixture.cache.deallocate(std::memset(block, 1, bytes), bytes);
    while (fixture.heap.resident_bytes() >= resident) std::this_thread::yield();
    block = fixture.cache.allocate(bytes);
    ASSERT_NE(block, nullptr) << "in round " << round;
  }
}

#ifdef TROTH_ADDRESS_SANITIZER
TEST(Heap, FreeBlocksArePoisonedOnlyInPrivateMemory) {
  for (const bool shared : {false, true}) {
    Fixture fixture(64 * mib, shared);
    for (const std::size_t bytes : {100UL, 5000UL, mib}) {
      auto* const block = static_cast<char*>(fixture.cache.allocate(bytes));
      EXPECT_EQ(__asan_region_is_poisoned(block, bytes), nullptr);
      fixture.cache.deallocate(block, bytes);
      EXPECT_EQ(__asan_address_is_poisoned(block) != 0, !shared);
      EXPECT_EQ(__asan_address_is_poisoned(block + bytes - 1) != 0, !shared);
    }
  }
}

TEST(Mapping, LeavesNoPoisonBehindWhateverItsSize) {
  for (const std::size_t bytes : {8 * kib, 512 * gib + 4 * kib}) {
    std::vector<std::byte*> spots;
    {
      const Mapping mapping(bytes, false);
      spots = {&mapping.bytes()[0], &mapping.bytes()[bytes / 2], &mapping.bytes()[bytes - granule]};
      for (std::byte* const spot : spots) poison(spot, granule);
    }
    for (std::byte* const spot : spots) EXPECT_EQ(__asan_address_is_poisoned(spot), 0);
  }
}
#endif

}  // namespace
}  // namespace troth::memory
