// Times the heap beside malloc, and measures how much memory each needs for the same live bytes.
// Usage: heap-bench THREADS
#include "memory/heap.hpp"

#include <fmt/core.h>
#include <malloc.h>

#include <chrono>
#include <cmath>
#include <cstdlib>
#include <deque>
#include <random>
#include <thread>
#include <vector>

namespace {

using troth::memory::Heap;
using troth::memory::Mapping;

struct TrothAllocator {
  using Cache = troth::memory::HeapCache;
  static constexpr const char* name = "troth";
  [[nodiscard]] std::size_t footprint() const { return heap.peak_bytes(); }
  Cache cache() { return Cache(heap); }

  Mapping mapping{std::size_t{64} << 30, false};
  Heap& heap = Heap::create(mapping.bytes());
};

struct SystemAllocator {
  struct Cache {
    static void* allocate(std::size_t bytes) { return std::malloc(bytes); }
    static void deallocate(void* block, std::size_t /*bytes*/) { std::free(block); }
  };
  static constexpr const char* name = "malloc";
  static std::size_t footprint() { return mallinfo2().arena + mallinfo2().hblkhd; }
  static Cache cache() { return {}; }
};

std::vector<std::size_t> draw_sizes(double low, double high) {
  std::mt19937_64 random(std::random_device{}());
  std::uniform_real_distribution exponent(std::log(low), std::log(high));
  std::vector<std::size_t> sizes(1 << 12);
  for (std::size_t& bytes : sizes) bytes = static_cast<std::size_t>(std::exp(exponent(random)));
  return sizes;
}

// Each thread puts new blocks in random slots and frees what was there. Gives ns a pair, on one thread.
template <typename Allocator>
double time_pairs(std::size_t threads, double low, double high, std::size_t slots_each, bool trade) {
  constexpr std::size_t steps = 500'000;
  Allocator allocator;
  std::vector<std::atomic<std::size_t*>> slots(threads * slots_each);
  const auto work = [&](std::size_t self) {
    auto cache = allocator.cache();
    const std::vector<std::size_t> sizes = draw_sizes(low, high);
    std::uint64_t state = self;
    for (std::size_t step = 0; step < steps; ++step) {
      state = state * 6364136223846793005 + 1;
      const std::size_t bytes = sizes[step % sizes.size()];
      auto* const block = static_cast<std::size_t*>(cache.allocate(bytes));
      *block = bytes;
      auto& slot = slots[trade ? (state >> 32) * slots.size() >> 32
                               : self * slots_each + ((state >> 32) * slots_each >> 32)];
      std::size_t* const old = trade ? slot.exchange(block) : slot.load(std::memory_order_relaxed);
      if (!trade) slot.store(block, std::memory_order_relaxed);
      if (old != nullptr) cache.deallocate(old, *old);
    }
  };
  std::chrono::duration<double, std::nano> elapsed{};
  for (int round = 0; round < 2; ++round) {  // the first takes the page faults
    const auto start = std::chrono::steady_clock::now();
    std::vector<std::jthread> workers;
    workers.reserve(threads);
    for (std::size_t self = 0; self < threads; ++self) workers.emplace_back(work, self);
    workers.clear();
    elapsed = std::chrono::steady_clock::now() - start;
  }
  auto cache = allocator.cache();
  for (std::size_t* const block : slots) cache.deallocate(block, *block);
  return elapsed.count() / steps;
}

// Peak over live bytes as sizes shift. Each block that dies is drawn from the oldest `mortal_share`.
template <typename Allocator>
double peak_ratio(const std::vector<std::pair<double, double>>& phases, double mortal_share) {
  constexpr std::size_t live_limit = 512 << 20;
  Allocator allocator;
  auto cache = allocator.cache();
  std::mt19937_64 random(std::random_device{}());
  std::deque<std::pair<void*, std::size_t>> held;
  std::size_t live = 0;
  std::size_t peak = 0;
  for (const auto& [low, high] : phases) {
    const std::vector<std::size_t> sizes = draw_sizes(low, high);
    for (std::size_t churned = 0; churned < 8 * live_limit;) {
      const std::size_t bytes = sizes[random() % sizes.size()];
      for (; live + bytes > live_limit; held.pop_front()) {
        std::swap(held[random() % std::llround(mortal_share * static_cast<double>(held.size()))], held[0]);
        cache.deallocate(held[0].first, held[0].second);
        live -= held[0].second;
      }
      held.emplace_back(cache.allocate(bytes), bytes);
      live += bytes;
      churned += bytes;
    }
    peak = std::max(peak, allocator.footprint());
  }
  for (const auto& [block, bytes] : held) cache.deallocate(block, bytes);
  return static_cast<double>(peak) / live_limit;
}

template <typename Allocator>
void report(std::size_t threads) {
  const auto row = [](const char* what, double value) {
    fmt::print("{:7} {:48} {:8.2f}\n", Allocator::name, what, value);
  };
  const std::vector<std::pair<double, double>> shifting = {
      {1e3, 4e3}, {8e3, 30e3}, {60e3, 150e3}, {256, 1e3}};
  row("peak/live, 1-150 kB, random deaths", peak_ratio<Allocator>({{1e3, 150e3}}, 1));
  row("peak/live, shifting sizes, oldest 2% die", peak_ratio<Allocator>(shifting, 0.02));
  row("peak/live, shifting sizes, random deaths", peak_ratio<Allocator>(shifting, 1));
  row("ns a pair, 64-1,024 B, own blocks", time_pairs<Allocator>(threads, 64, 1024, 64, false));
  row("ns a pair, 64-1,024 B, traded between threads", time_pairs<Allocator>(threads, 64, 1024, 4096, true));
  row("ns a pair, 1-150 kB, traded between threads", time_pairs<Allocator>(threads, 1e3, 150e3, 1024, true));
}

}  // namespace

int main(int argc, char** argv) {
  const std::size_t threads = argc > 1 ? std::strtoul(argv[1], nullptr, 10) : 1;
  report<TrothAllocator>(threads);
  report<SystemAllocator>(threads);
}
