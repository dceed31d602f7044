// A cell is a domain's one record of a promise: the promise itself at its home, and a proxy elsewhere.
//
// Invariants:
// 1. Waiting and setting each make one atomic update to `state`, so whichever comes second sees the first.
// 2. Every local handle, waiting task and attach holds one count in `references`.
// 3. A home's value stays until the cell is freed. A proxy's is a copy that may be evicted, so it is
//    read under `lock`. A large value's bytes may go to the disk unless it is pinned; see resting.hpp.
// 4. No address is issued twice: a slot's generation grows at each reuse, and each attempt has new spaces.
#pragma once

#include <array>
#include <atomic>
#include <compare>
#include <cstdint>
#include <mutex>

#include "base/spin_lock.hpp"
#include "troth/detail/parcel.hpp"
#include "troth/detail/prefetch.hpp"

namespace troth::runtime {

inline constexpr auto relaxed = std::memory_order_relaxed;

using detail::Block;
using detail::Cell;
using detail::Handle;
using detail::Parcel;
using detail::prefetch;
using detail::prefetch_to_write;
using detail::Role;
using detail::SavedAt;
using detail::Slice;

struct LinkDetails;
struct Task;

// Names one domain of one attempt. After a failure, some domain of the new attempt takes it over.
using Space = std::uint32_t;
// Counts checkpoints within an attempt, from 1.
using Epoch = std::uint32_t;

struct Address {
  Space home = 0;
  Space creator = 0;  // whose slot and generation make the address unique
  std::uint32_t slot = 0;
  std::uint32_t generation = 0;

  friend bool operator==(const Address&, const Address&) = default;
};

// Where a promise's window is, in this attempt; see windows.hpp. Unlike its address, it is never saved.
struct Locator {
  std::uint32_t slot = 0;
  std::uint16_t domain = 0;
  std::uint16_t generation = 0;

  explicit operator bool() const { return slot != 0; }
};

// The job's result. Its space belongs to no attempt.
inline constexpr Address root_address{};

// A source line in a form that means the same in every process of one executable.
struct Site {
  std::uint32_t file = 0;
  std::uint32_t line = 0;
};

// What error messages say about a promise that the program made itself. It travels with the right to set.
// Its memory ends where its label does, so most take one cache line.
struct Origin {
  static constexpr std::size_t longest_label = 104;

  // The last task of this domain to be given that right. It may have ended, and it does not travel.
  const Task* holder;
  std::uint64_t holder_name;

  std::uint64_t name;
  std::uint32_t maker;  // a task kind
  Site site;
  std::uint32_t label_size;
  std::array<char, longest_label> label;
};

struct Waiter {
  Waiter* next = nullptr;
  Task* task = nullptr;
  Cell* cell = nullptr;
  // Only for prefetching, which then need not wait for the cell. It is odd if the parcel has a second line.
  std::uintptr_t likely_value = 0;

  static std::uintptr_t hint_for(const Parcel* value, std::size_t bytes) {
    const bool longer = sizeof(Parcel) + bytes > detail::line_bytes;
    return reinterpret_cast<std::uintptr_t>(value) + (longer ? 1 : 0);
  }
  void expect(const Parcel* value, std::size_t bytes) { likely_value = hint_for(value, bytes); }
  void prefetch_value() const {
    prefetch(reinterpret_cast<const void*>(likely_value));
    prefetch(reinterpret_cast<const void*>(likely_value + likely_value % 2 * detail::line_bytes));
  }
};

// The identity of a block, by which it is saved once however many values and tasks share it. No two different
// blocks of a job have one name, and a serial of 0 is no name.
struct BlockName {
  std::uint64_t serial = 0;
  std::uint64_t space = 0;

  friend auto operator<=>(const BlockName&, const BlockName&) = default;
  friend std::size_t hash_value(const BlockName& name) { return name.serial ^ name.space << 40; }
};

// What a domain knows of a promise that crosses its border. It lies in the cell, so it costs no allocation
// and no cache miss of its own. See link.hpp.
struct Link {
  enum class State : std::uint8_t {
    used,       // it has references, or the thread that dropped the last has yet to say so
    lingering,  // it has none, but keeps its weight in case another handle comes
    cached,     // it has only a copy of the value
    recent,     // the same for a tiny one, which some thread's Outlet lists
  };
  static constexpr std::uint16_t no_peer = UINT16_MAX;

  // The last of each union is for the CellTable's free cells.
  union {
    std::uint64_t weight;      // a proxy's; a home's is in its window
    std::uint64_t subscriber;  // a home's, plus 1, or 0; see promise/subscriptions.hpp
    Cell* second_child;
  };
  union {
    std::int64_t priority;  // of a proxy's attach, or a home's subscriber
    Cell* next_batch;
  };
  std::atomic<LinkDetails*> details;  // null until they are needed
  SpinLock lock;                      // guards the rest
  std::uint8_t steps : 3;             // see Spread
  bool is_half_met : 1;               // one end of a subscription has come, and holds a reference
  bool is_subscribed : 1;             // that stands for its attach
  std::uint16_t peer;                 // where a proxy's attach went, or who sent a home its value
  std::uint16_t first_passed_to;      // or no_peer, if that was in a value
  State state : 2;
  bool open : 1;     // the cell is linked
  bool indexed : 1;  // in the LinkIndex
  bool held : 1;     // by one reference on behalf of other domains
  bool wide : 1;     // it attaches and releases by the tree
  bool by_tree : 1;  // it was wide when its attach left
  bool has_passed : 1;
  bool has_received : 1;
  bool has_released : 1;
  bool is_child : 1;  // its parent in the tree counts it among its children
  bool evicted : 1;   // at least once, so a copy is here again because it is being read
  // A home's value goes to its window as soon as there is one. A proxy has this if it knows that of its home.
  bool offered : 1;
  bool is_passing : 1;  // it is a link of a list or a tree, and will probably be read once
  bool is_hot : 1;      // a proxy whose value many have asked for
  bool is_kept : 1;     // an Outlet lists it, and only that one's thread may free it
};

// For a field that another thread may be writing, or may have freed. The result is only fit to prefetch by.
template <class T>
T racy_load(const T& field) {
  T value;
  asm volatile("mov %1, %0" : "=r"(value) : "m"(field));
  return value;
}

inline constexpr std::uintptr_t set_state = 1;
// In any other state: a window waits too, on behalf of other domains.
inline constexpr std::uintptr_t window_bit = 2;
// The bits from here up, unless they are 0: the only waiter is a coroutine that may be woken through the
// BoundQueue of the worker whose number is one less.
inline constexpr unsigned owner_shift = 48;
// In `references`: the cell is linked, so only the Directory may free it.
inline constexpr std::uint32_t linked_bit = 1U << 31;

}  // namespace troth::runtime

namespace troth::detail {

struct alignas(64) Cell {
  std::atomic<std::uintptr_t> state;  // set_state, or the newest Waiter of a list
  Parcel* value;
  runtime::Address address;
  std::atomic<std::uint32_t> references;
  std::uint32_t generation;                 // of this slot
  std::atomic<runtime::Epoch> value_epoch;  // when a home was set; 0 if its last reader has taken it
  std::atomic<runtime::Epoch> task_epoch;   // when `producer` last changed; 0 if there is none to save
  runtime::Task* producer;
  std::atomic<std::uint32_t> value_bytes;
  SpinLock lock;
  bool away;                 // the home is another domain
  std::atomic<bool> wanted;  // it has an attach under way
  bool has_extras;           // `origin` or `saved` is in use

  // A promise that is never named, saved or sent does not touch this second cache line.
  runtime::Origin* origin;
  runtime::SavedAt saved;
  union {
    Cell* next;           // in a list of free, retained or restored cells
    std::uint64_t trail;  // otherwise; see place/trail.hpp
  };
  runtime::Locator locator;  // a proxy's from its birth, and a home's once it is linked
  runtime::Link link;

  [[nodiscard]] bool is_set() const { return state.load(std::memory_order_acquire) == runtime::set_state; }

  static runtime::Waiter* waiters_in(std::uintptr_t state) {
    constexpr std::uintptr_t marks =
        runtime::set_state | runtime::window_bit | UINTPTR_MAX << runtime::owner_shift;
    return reinterpret_cast<runtime::Waiter*>(state & ~marks);  // NOLINT(*-no-int-to-ptr)
  }

  // These two return false if the value is already there.
  bool add_waiter(runtime::Waiter& waiter, std::uintptr_t owner_mark = 0) {
    // Acquire pairs with the setter's exchange; release publishes the waiter to it.
    std::uintptr_t seen = state.load(std::memory_order_acquire);
    while (seen != runtime::set_state) {
      waiter.next = waiters_in(seen);
      const std::uintptr_t longer = reinterpret_cast<std::uintptr_t>(&waiter) | (seen & runtime::window_bit) |
                                    (waiter.next == nullptr ? owner_mark : 0);
      if (state.compare_exchange_weak(seen, longer, std::memory_order_acq_rel, std::memory_order_acquire)) {
        return true;
      }
    }
    return false;
  }
  // Returns false unless it was the newest. Requires: it cannot be freed meanwhile.
  bool remove_waiter(const runtime::Waiter& waiter) {
    const std::lock_guard hold(lock);  // Dataflow::announce reads the list
    std::uintptr_t seen = state.load(std::memory_order_acquire);
    return waiters_in(seen) == &waiter &&
           state.compare_exchange_strong(
               seen, reinterpret_cast<std::uintptr_t>(waiter.next) | (seen & runtime::window_bit));
  }
  bool add_window() {
    std::uintptr_t seen = state.load(std::memory_order_acquire);
    while (seen != runtime::set_state && !state.compare_exchange_weak(seen, seen | runtime::window_bit)) {
    }
    return seen != runtime::set_state;
  }
};
static_assert(sizeof(Cell) == 128);

}  // namespace troth::detail
