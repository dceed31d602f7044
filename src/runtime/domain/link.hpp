// What a domain knows of the promises that cross its border. It lies in the shared heap, and any thread of
// any node uses it, through a Directory or a CopyCache.
//
// Locks are taken in this order: a shard's, the lists', a cell's. None is held while memory is allocated, a
// chain is posted or a reference is dropped.
#pragma once

#include <boost/intrusive/list.hpp>
#include <span>

#include "base/clock.hpp"
#include "runtime/domain/cache_size.hpp"
#include "runtime/domain/overlay.hpp"
#include "runtime/domain/service.hpp"
#include "runtime/domain/topic.hpp"

namespace troth::runtime {

// One for each cell that other domains know. Its shard's lock guards it, and the lists' lock guards its hook.
struct Link : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  enum class State : std::uint8_t {
    used,       // it has references, or the thread that dropped the last has yet to say so
    lingering,  // it has none, but keeps its weight in case another handle comes
    cached,     // it has only a copy of the value
    recent,     // the same for a tiny one, which its shard keeps
  };
  // A proxy has one at a time, from when Cell::wanted is raised.
  struct Attach {
    std::uint64_t seed = 0;  // of the Shares of the value's handles
    std::int64_t priority = 0;
    Peer source = nobody;  // the home or a relay
    bool by_tree = false;
    bool may_be_dormant = false;
  };

  // What a copy of a proxy's value adds to this domain's memory.
  [[nodiscard]] std::uint32_t own_bytes() const {
    const std::uint32_t bytes = cell->value_bytes.load(std::memory_order_relaxed);
    return bytes - std::min(bytes, known_bytes.load(std::memory_order_relaxed));
  }

  Cell* cell = nullptr;
  Link* next_in_bucket = nullptr;
  std::uint64_t hash = 0;
  std::uint64_t weight = 0;       // a proxy's; a home's is in its window
  std::uint32_t stale_drops = 0;  // threads that dropped the last reference, and that a new handle overtook
  std::int32_t children = 0;      // proxies that attached through this relay and have not yet released
  State state = State::used;
  bool held = false;    // by one reference on behalf of other domains
  bool wide = false;    // it attaches and releases by the tree
  bool listed = false;  // it is on one of the lists
  bool has_released = false;
  bool is_child = false;  // its parent in the tree counts it among its children
  bool evicted = false;   // at least once, so a copy is here again because it is being read
  // A home's value goes to its window as soon as there is one. A proxy has this if it knows that of its home.
  bool offered = false;

  Waiter waiter;  // on behalf of a window
  Attach attach;
  Peer setter = nobody;          // that sent the home its value
  std::uint32_t copy_bytes = 0;  // what the budget counts as evictable
  // When the value's head last came: how much of its buffers was here already, and the largest named one that
  // was not. These three are read without the lock.
  std::atomic<std::uint32_t> known_bytes{0};
  std::atomic<std::uint32_t> lacked_bytes{0};
  std::atomic<std::uint64_t> lacked_name{0};  // a hash

  Instant lingers_until;
  Spread spread;
  Service service;
};

using LinkList = boost::intrusive::list<Link, boost::intrusive::constant_time_size<false>>;

// A hash table of the links whose addresses fall to it.
struct alignas(64) Shard {
  SpinLock lock;  // guards the rest
  std::uint32_t count = 0;
  std::span<Link*> buckets;
  LinkList recent;  // oldest first
  std::uint32_t recent_count = 0;
  std::array<Link*, 8> first_buckets{};

  Link*& bucket(std::uint64_t hash) {
    return buckets.empty() ? first_buckets[hash % first_buckets.size()]
                           : buckets[hash & (buckets.size() - 1)];
  }
};

struct Links {
  [[nodiscard]] Shard& shard_of(std::uint64_t hash) const {
    return shards[(hash >> 40) & (shards.size() - 1)];
  }

  const std::span<Shard> shards;  // a power of two
  // While the attempt is being restored, proxies have no Locator yet, so no value can be written out.
  std::atomic<bool> restoring{false};
  std::atomic<bool> hurried{false};  // weight goes home at once
  CacheSize cache_size;
  SharedBurden burden;

  alignas(64) SpinLock lists_lock;  // guards these four
  LinkList lingering;
  LinkList lingering_long;
  LinkList cached;  // oldest first
  LinkList copies;  // used proxies that have a value, the first to be evicted last
  std::atomic<std::size_t> lingering_count{0};
  std::atomic<std::size_t> cached_bytes{0};
};

}  // namespace troth::runtime
