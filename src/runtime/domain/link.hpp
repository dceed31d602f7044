// What a domain knows of one promise that crosses its border, and the locks on it. See Link, in cell.hpp, for
// the part that every such promise has.
//
// Locks are taken in this order: a link's, the lists' or a bucket's, a cell's. None is held while a chain is
// posted or a reference is dropped.
#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <mutex>

#include "base/clock.hpp"
#include "runtime/domain/overlay.hpp"
#include "runtime/domain/service.hpp"
#include "runtime/domain/topic.hpp"

namespace troth::runtime {

// A copy this small takes less memory than its proxy. It is never evicted, and never takes the lists' lock.
inline constexpr std::uint32_t tiny_value_bytes = 256;

struct Export;

// The children in a value's tree that are to be told when its promise is freed.
using Anchors = boost::container::static_vector<std::uint16_t, 2 * Overlay::radix>;

// The rest of a Link, which a tiny value with one reader never needs. The link's lock guards it, and the
// lists' lock guards its hook.
struct LinkDetails
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  explicit LinkDetails(Cell& owner) : cell(owner) {}

  // What a copy of a proxy's value adds to this domain's memory.
  [[nodiscard]] std::uint32_t own_bytes() const {
    const std::uint32_t bytes = cell.value_bytes.load(std::memory_order_relaxed);
    return bytes - std::min(bytes, known_bytes.load(std::memory_order_relaxed));
  }

  Cell& cell;
  Instant lingers_since;
  std::uint32_t stale_drops = 0;  // threads that dropped the last reference, and that a new handle overtook
  std::int32_t children = 0;      // proxies that attached through this relay and have not yet released
  std::uint32_t copy_bytes = 0;   // what the budget counts as evictable
  std::uint8_t stay = 0;          // the number of its next, in promise/copy_cache.cpp
  bool came_again = false;        // its copy had been dropped from the cache
  bool is_anchored = false;  // it or a child has a copy that came by the tree; see promise/value_tree.hpp
  bool listed = false;       // it is on one of the lists
  // When the value's head last came: how much of its buffers was here already, and the largest named one that
  // was not. These three are read without the lock.
  std::atomic<std::uint32_t> known_bytes{0};
  std::atomic<std::uint32_t> lacked_bytes{0};
  std::atomic<std::uint64_t> lacked_name{0};  // a hash
  Spread spread;                              // once it has gone to a second place
  Service service;                            // beyond the first copy or the set
  Anchors* anchors = nullptr;
  // See promise/husks.hpp. The sum of the seeds passes up to the home.
  Export* husk = nullptr;
  std::uint64_t borrowed = 0;

  // A home's; see promise/cold_window.hpp.
  std::uint32_t ended_reads = 0;
  Export* warm_head = nullptr;
  Export* cold_head = nullptr;
};

using LinkList = boost::intrusive::list<LinkDetails, boost::intrusive::constant_time_size<false>>;

class LockedLink {
 public:
  LockedLink() = default;
  explicit LockedLink(Cell& cell) : cell_(&cell), lock_(cell.link.lock) {}
  // Null if it is held.
  LockedLink(Cell& cell, std::try_to_lock_t tries) : lock_(cell.link.lock, tries) {
    if (lock_) cell_ = &cell;
  }

  explicit operator bool() const { return cell_ != nullptr; }
  [[nodiscard]] Cell& cell() const { return *cell_; }
  Link* operator->() const { return &cell_->link; }
  Link& operator*() const { return cell_->link; }
  void unlock() { lock_.unlock(); }

 private:
  Cell* cell_ = nullptr;
  std::unique_lock<SpinLock> lock_;
};

inline Cell& cell_of(Link& link) {
  return *reinterpret_cast<Cell*>(reinterpret_cast<std::byte*>(&link) - offsetof(Cell, link));
}

}  // namespace troth::runtime
