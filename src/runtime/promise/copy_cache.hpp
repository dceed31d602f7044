// Decides how long a domain keeps its proxies and their copies of values.
//
// A copy that tasks still have handles to may be *evicted*, and is fetched again when one needs it. A proxy
// with no handles may *linger* with its weight, in case another comes. After that its copy is *cached*: a
// value never changes and an address is never reused, so a copy needs no weight. One that holds futures is
// cached as a husk; see husks.hpp.
#pragma once

#include "runtime/promise/directory.hpp"

namespace troth::runtime {

// One thread's view of its domain's Links, which costs nothing to make.
class CopyCache {
 public:
  static constexpr std::chrono::milliseconds linger_time{10};
  static constexpr std::uint8_t first_hot_stay = 3;  // from this one on, a release climbs the whole tree

  explicit CopyCache(ThreadContext& context)
      : context_(context), domain_(context.domain()), links_(domain_.links) {}

  // The proxy has its value, which may be evicted from now on. Requires: the caller has a reference.
  void note_copy(Cell& cell);
  // Whether a copy fits without evicting one that may yet be read.
  bool has_room_for(std::size_t bytes);
  void make_room(std::size_t bytes);

  // Passes on weight that has lingered long enough, and evicts what the budget has no room for. Returns when
  // more is due.
  Instant tend(Instant now, bool is_idle);
  // From now on weight goes home at once.
  void hurry() { links_.hurried.store(true); }

  // The rest are for the Directory, which holds the link's lock.
  // For a proxy that has lost its last reference. Returns false if it should release at once.
  bool linger(Link& link);
  // For a proxy that has released. It frees the proxy, unless its copy is worth keeping.
  void keep(LockedLink link);
  // For a cached proxy whose promise has been freed.
  void discard(LockedLink link);
  // For a proxy that has a reference again.
  void revive(Link& link);
  void count_copy(LinkDetails& details, std::uint32_t bytes);

 private:
  template <class Choose>
  LockedLink take(const Choose& choose);
  void list(Link& link, LinkList& list, bool in_front);
  void unlist(Link& link);
  void list_copy(Link& link);
  void keep_tiny(LockedLink link);
  void forget(LockedLink link, bool had_copy);
  [[nodiscard]] bool is_overfull() const;
  bool uncache_oldest();
  void evict(LockedLink link);

  ThreadContext& context_;
  Domain& domain_;
  Links& links_;
};

}  // namespace troth::runtime
