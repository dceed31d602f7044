#include "runtime/task/held_memory.hpp"

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "base/spin_lock.hpp"
#include "runtime/domain/float_mode.hpp"
#include "troth/detail/calls.hpp"

namespace troth {
namespace runtime::held_memory {
namespace {

struct Holding {
  std::size_t bytes = 0;
  std::int64_t holders = 0;
};

struct alignas(64) Shard {
  SpinLock lock;
  boost::unordered_flat_map<const void*, Holding> holdings;
};
using Shards = std::array<Shard, 251>;  // a prime, since the addresses are aligned

Shards* shards = nullptr;  // never destroyed, since buffers may be static

}  // namespace

void begin_counting() {
  if (shards == nullptr) shards = new Shards;
  detail::counts_held_memory.store(true);
}

void lock() {
  for (Shard& shard : *shards) shard.lock.lock();
}

void unlock() {
  for (Shard& shard : *shards) shard.lock.unlock();
}

void leave(std::span<const std::byte> heap, const std::function<void(const void*, std::size_t)>& visit) {
  detail::counts_held_memory.store(false);
  parents_heap = heap;
  for (const Shard& shard : *shards) {
    for (const auto& [memory, holding] : shard.holdings) visit(memory, holding.bytes);
  }
}

}  // namespace runtime::held_memory

std::atomic<bool> detail::counts_held_memory{false};

void detail::count_holders(const void* memory, std::size_t bytes, int change) noexcept {
  auto& shards = *runtime::held_memory::shards;
  auto& [lock, holdings] = shards[reinterpret_cast<std::uintptr_t>(memory) % shards.size()];
  const std::lock_guard hold(lock);
  const runtime::WithoutTraps without_traps;  // the table grows by a factor
  const auto place = holdings.try_emplace(memory).first;
  place->second = {std::max(place->second.bytes, bytes), place->second.holders + change};
  if (place->second.holders <= 0) holdings.erase(place);
}

}  // namespace troth
