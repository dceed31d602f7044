// Keeps track of the promises that other domains know: finds their cells, counts their handles and caches
// their copies.
//
// Handles are counted by weight, modulo 2^64. Every message that names a promise moves a fresh random weight
// from its sender to its receiver, so the weights of all holders and messages always sum to zero. A domain
// that drops its last handle passes its weight towards the home. The home's own weight is therefore zero
// exactly when nobody else has any, except by a coincidence of one in 2^64. Weight never runs out and no
// order of arrival is wrong: whichever message comes first makes the cell, and none can come after it has
// been freed.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <random>
#include <set>

#include "runtime/promise/cache_size.hpp"
#include "runtime/promise/homes.hpp"
#include "runtime/promise/messenger.hpp"
#include "runtime/promise/names.hpp"
#include "runtime/promise/overlay.hpp"
#include "runtime/promise/service.hpp"

namespace troth::runtime {

inline constexpr Peer nobody = UINT32_MAX;

// What the agent knows of one cell.
struct Link : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  enum class State : std::uint8_t {
    used,       // it has references, or its `dropped` command is on the way
    lingering,  // it has none, but keeps its weight in case another handle comes
    cached,     // it has only a copy of the value
  };
  struct Subscriber {
    Peer peer;
    std::int64_t priority;
  };

  Cell* cell = nullptr;
  std::uint64_t weight = 0;
  Instant lingers_until;
  std::uint32_t stale_drops = 0;  // `dropped` commands that a new handle overtook
  std::int32_t children = 0;      // proxies that attached through this relay and have not yet released
  std::uint32_t direct_readers = 0;
  Peer relay = nobody;   // that counts this proxy among its children
  Peer setter = nobody;  // that sent the home its value
  State state = State::used;
  bool held = false;     // by one reference on behalf of other domains
  bool waiting = false;  // the cell's agent_waiter is in use, and holds a reference
  bool wide = false;     // it attaches and releases by the tree
  bool has_released = false;
  Spread spread;
  Service service;
  bool evicted = false;          // at least once, so a copy is here again because it is being read
  std::uint32_t copy_bytes = 0;  // what the budget counts as evictable
  Parcel* incoming = nullptr;    // a value whose bulk is still arriving
  boost::container::small_vector<Subscriber, 2> subscribers;
};

class Directory {
 public:
  Directory(ThreadContext& context, Messenger& messenger, std::uint64_t seed);
  ~Directory();
  Directory(const Directory&) = delete;
  Directory& operator=(const Directory&) = delete;

  [[nodiscard]] const Overlay& overlay() const { return overlay_; }
  [[nodiscard]] Peer home_of(const Cell& cell) const;
  // Says which domain of this attempt has taken over a space of an earlier one.
  void assign(Shards shards, DomainIndex domain) { inherited_.assign(shards, domain); }
  void forget_spaces() { inherited_.clear(); }
  [[nodiscard]] std::vector<Shards> own_spaces() const;

  // Null unless other domains know the cell. It comes without a reference.
  [[nodiscard]] Cell* find(const Address& address);
  // Brings what is known of these promises into the cache.
  void prefetch(std::span<const Address> addresses) const;
  // Requires: the caller has a reference.
  Link& link(Cell& cell);
  // These return the cell with a reference.
  Cell& resolve(const Address& address);
  Cell& read_handle(ByteReader& in);
  Parcel& read_parcel(ByteReader& in);
  void write_handle(ByteWriter& out, Cell& cell, Peer to);
  void write_parcel(ByteWriter& out, Parcel& parcel, Peer to);
  // For a message about the promise itself, which gives no task a handle.
  void write_subject(ByteWriter& out, Cell& cell);
  Cell& read_subject(ByteReader& in);
  void count_copy_sent(Cell& cell);
  void count_copy_received(Cell& cell);
  [[nodiscard]] const Burden& burden() const { return burden_; }
  void count_child(Cell& cell, int change);

  // The proxy has its value, which may be evicted from now on.
  void note_copy(Cell& cell);
  void note_fetched(const Cell& cell, const Parcel& value) {
    cache_size_.note_fetched(Hash{}(cell.address), value.total_bytes);
  }
  void on_dropped(Cell& cell, Instant now);
  void on_release(Message& message);

  // For a checkpoint: the proxies that go by the tree. A restore gives each to widen().
  [[nodiscard]] std::vector<Address> wide_proxies() const;
  void widen(const Address& address);
  // After a restore, claim_all() gives each home the weight that stands for this domain's handles. A wide
  // promise is claimed from the parent in the tree, which claims it once for all. The other two calls must
  // bracket the claims of every domain.
  void begin_claims() { claimed_.emplace(); }
  void claim_all();
  void end_claims();

  // Returns weight that has lingered long enough, and evicts what the budget has no room for.
  void tend(Instant now);
  // Whether a copy fits without evicting one that may yet be read.
  bool has_room_for(std::size_t bytes);
  void make_room(std::size_t bytes);
  // From now on weight goes home at once.
  void hurry() { hurried_ = true; }
  [[nodiscard]] bool idle() const { return lingering_.empty() && lingering_long_.empty(); }
  [[nodiscard]] Instant next_deadline() const;

 private:
  struct Hash {
    using is_avalanching = void;
    std::size_t operator()(const Address& address) const {
      return child_name(std::uint64_t{address.creator} << 32 | address.slot, 0) ^
             child_name(std::uint64_t{address.generation} << 32, 0);
    }
  };
  using List = boost::intrusive::list<Link, boost::intrusive::constant_time_size<false>>;

  [[nodiscard]] Cell* in_own_slot(const Address& address) const;
  Cell& read_weight(ByteReader& in);
  void count_operation(Cell& cell);
  void revive(Cell& cell);
  void update_hold(Cell& cell);
  std::uint64_t split(Cell& cell);
  void send_weight(Peer to, const Cell& cell, std::uint64_t weight, bool leaves_relay, Duration patience);
  void claim(Cell& cell);
  [[nodiscard]] Duration release_patience() const;
  void retire(Link& link);
  void uncache(Link& link);
  void destroy(Link& link);
  void evict(Link& link);
  void count_copy(Link& link, std::uint32_t bytes);

  ThreadContext& context_;
  Domain& domain_;
  Messenger& messenger_;
  Overlay overlay_;
  std::mt19937_64 random_;
  CacheSize cache_size_;
  Homes inherited_;
  boost::unordered_flat_map<Address, Cell*, Hash> by_address_;  // all but those in their own slots
  std::optional<std::set<Cell*>> claimed_;                      // by the tree, each with a reference
  Burden burden_;
  List lingering_;
  List lingering_long_;
  List cached_;  // oldest first
  List copies_;  // used proxies that have a value, the first to be evicted last
  std::size_t cached_bytes_ = 0;
  bool hurried_ = false;
};

}  // namespace troth::runtime
