// Keeps track of the promises that other domains know: finds their cells, and counts their handles.
//
// Handles are counted by weight, modulo 2^64. Whatever names a promise to another domain moves a fresh random
// weight from its sender to its receiver, so the weights of all holders and chains always sum to zero. A
// domain that drops its last handle adds its weight to the home's window. That is therefore zero exactly when
// nobody else has any, except by a coincidence of one in 2^64. Weight never runs out and no order of arrival
// is wrong: whichever task or set comes first makes the cell, and nothing can come after it has been freed.
#pragma once

#include <functional>
#include <mutex>

#include "base/plant.hpp"
#include "runtime/domain/names.hpp"
#include "runtime/promise/image.hpp"
#include "runtime/promise/value_tree.hpp"

namespace troth::runtime {

// The weights of an image's handles: its seed, times a fixed odd number for each position. So the seeds of
// any number of readers add up, in one word, to the seed of all that they took.
class Shares {
 public:
  explicit Shares(std::uint64_t seed) : seed_(seed) {}

  std::uint64_t next() {
    if (planted<"early-free">) return seed_ != 0 ? 1 : 0;
    return seed_ * (child_name(position_++, 0) | 1);
  }

 private:
  std::uint64_t seed_;
  std::uint64_t position_ = 0;
};

// One thread's view of its domain's Links, which costs nothing to make.
class Directory {
 public:
  explicit Directory(ThreadContext& context)
      : context_(context), domain_(context.domain()), links_(domain_.links) {}

  [[nodiscard]] Overlay overlay() const { return {domain_.attempt.topology.domains(), domain_.index}; }

  [[nodiscard]] ValueTree tree_of(Peer home) const { return {domain_.attempt.topology, home}; }
  [[nodiscard]] Peer relay_to(Peer home) const { return tree_of(home).parent(domain_.index); }

  [[nodiscard]] ThreadContext& context() const { return context_; }
  // The next parcel is the arguments of this task, whose handles may be subscribed.
  void allow_subscriptions(const TaskSpec& task) { subscribing_ = &task; }

  // Links the cell if need be. Requires: the caller has a reference.
  LockedLink lock(Cell& cell);
  // Null unless the promise is in the index. It comes without a reference.
  LockedLink find(const Address& address) { return links_.index.find(address); }
  // A promise's cell, or null unless this is its home. Requires: some domain keeps a handle meanwhile.
  static Cell* cell_at_home(const Domain& domain, const Address& address);
  // The home that has this window, with a reference; or null if the promise has been freed.
  Cell* retain_home(const Address& address, std::uint32_t window_slot) {
    return retain_in_slot(address, domain_.windows.cell_slot_at(window_slot));
  }
  // How many attaches a home's window has not turned away.
  [[nodiscard]] std::uint32_t served_attaches(Window window) const;
  // These find or make the promise's cell, and give it a reference. A restore has no Locator to give.
  LockedLink resolve(const Address& address, Locator locator);
  LockedLink resolve(const Address& address, Locator locator, bool away);
  // Queues a home for Publisher::catch_up(), unless it has been, or the attempt is being restored.
  void offer(Link& link);
  // Visits, under its lock, each link that is wide or that a restore has made, and some others.
  void each(const std::function<void(Cell&)>& visit) { links_.index.each(visit); }
  // Requires: it is a home that has not been offered, no peer has a handle to it, and no task runs.
  void make_private(Cell& cell);

  // Whoever writes or reads handles must then call Publisher::catch_up(). An image for anyone to read is
  // written `to` nobody, with a seed of 0.
  void write_handle(ByteWriter& out, const Handle& handle, Shares& shares, Peer to);
  void write_parcel(ByteWriter& out, Parcel& parcel, Shares& shares, Peer to);
  // The same under names that it already has, which alone is right while its bulk is arriving.
  void write_parcel(ByteWriter& out, Parcel& parcel, const NamedBuffers& names, Shares& shares, Peer to);
  // Either without the names, for a parcel that has no bulk.
  void write_head(ByteWriter& out, Parcel& parcel, Shares& shares, Peer to);
  // The handles have come `further` steps than they say; see Spread.
  Cell& read_handle(ByteReader& in, Shares& shares, std::uint32_t further = 0);
  Parcel& read_head(ByteReader& in, Shares& shares, std::uint32_t further);
  Parcel& read_parcel(ByteReader& in, Shares& shares, std::uint32_t further = 0);

  // These require the link's lock, and that the caller has a reference.
  LinkDetails& details(Link& link);
  // From now on the proxy goes by the tree.
  void widen(Link& link);
  // For a proxy whose value has come. That changes its seed.
  void count_copy(Link& link);
  // Of the Shares of the handles in the value that a proxy is asking for.
  [[nodiscard]] std::uint64_t seed_of(Link& link) const;
  void add_weight(Link& link, std::uint64_t weight);
  void add_children(Link& link, std::int32_t change);
  void count(Link& link, Service service);

  // For the thread that dropped the last reference to a linked cell.
  void on_dropped(Cell& cell);
  void on_wanted(const Message& message);
  void on_release(Message& message);
  void on_relayed_release(Message& message);
  void on_freed(const Message& message);

  // For a proxy with no references that is on no list. retire() passes on its weight and may keep its copy.
  void retire(LockedLink link);
  void destroy(LockedLink link);
  // Lets handles find a proxy that has no references. Returns false if another has taken its place.
  bool make_findable(Link& link);
  // Frees the table itself, when no thread runs.
  void clear();

 private:
  static LockedLink new_link(LockedLink link);
  void open_window(Link& link);
  Cell* retain_in_slot(const Address& address) { return retain_in_slot(address, address.slot); }
  Cell* retain_in_slot(const Address& address, std::uint32_t slot);
  LockedLink resolve_own(const Address& address);
  std::uint8_t pass_on(const Handle& handle, std::uint64_t share, Peer to);
  bool subscribe(Link& link, Role role, Peer to);
  void revive(Link& link);
  void update_hold(Link& link, bool needed);
  Cell& unlink(LockedLink link);
  void free_details(Link& link);
  void close_window(Cell& cell);
  void tell_freed(const Address& address, const Anchors& anchors);

  ThreadContext& context_;
  Domain& domain_;
  Links& links_;
  const TaskSpec* subscribing_ = nullptr;
};

}  // namespace troth::runtime
