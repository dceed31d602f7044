// The words of a domain that its peers may reach. A promise that other domains know has a *window* at its
// home, and a hot one has another at each relay. Cells and the heap are never exposed.
//
// A chain needs a place that already exists. So every domain holds a *lease* on a range of windows at every
// other, for the promises that it makes with their homes there. A zeroed window is an unset promise, and
// takes no memory until it is used. The home hands freed windows back in batches. A holder that has many to
// spare *surrenders* whole pages of them, which the home gives to the system and then hands back blank.
#pragma once

#include <span>
#include <vector>

#include "rma/chain.hpp"
#include "runtime/domain/cell.hpp"
#include "runtime/domain/shared_vector.hpp"
#include "runtime/domain/topology.hpp"

namespace troth::runtime {

// Where an Export, whose address a window holds, has the bytes that the agent reads.
inline constexpr std::size_t export_source_offset = sizeof(std::size_t);

class ThreadContext;

// A window's words. Peers' chains are sequentially consistent, and so is every local use.
enum class Field : std::uint8_t {
  waiting,   // a list of RemoteReader, closed once `source` is there
  source,    // the Export that a reader is sent
  bulk,      // the Export that has the bulk, which is the same unless the value is large
  lent,      // the sum of the readers' random numbers; see Shares
  attaches,  // a count, beneath the generation at a home

  offer = 0,  // the one word of a thief's window; see place/offers.hpp

  // Only at a home.
  weight = 5,
  releases,       // a count, beneath the generation
  tree_attaches,  // a count that the limit on direct readers leaves out, beneath the slot of the cell

  // Only at a relay.
  children = 5,  // that will release through this relay, and that it has not counted before
  key,           // of the promise, or 0 while the window is free
  users,         // attaches under way, and `closing_bit`
  progress,      // how much of the bulk is here
  followers,     // a list of readers that wait for more of it
  proxy,         // this and the rest are not exposed
  copy,
  awaits,  // 1 while it waits on the proxy
};

inline constexpr std::uint64_t closing_bit = std::uint64_t{1} << 62;
// As Field::copy: the relay had no room for it.
inline constexpr std::uint64_t no_copy = 1;
inline constexpr std::uint64_t count_bits = UINT32_MAX;

// Names a window within some domain.
struct WindowId {
  static constexpr std::uint8_t homes = 0;
  static constexpr std::uint8_t relays = 1;
  static constexpr std::uint8_t offers = 2;

  static WindowId at_home(Locator locator) { return {homes, locator.slot}; }
  static WindowId at_relay(const Address& address, DomainIndex relay);
  static std::uint64_t key_of(const Address& address);  // for Field::key, and so never 0

  rma::Word operator[](Field field) const { return {table, static_cast<std::uint8_t>(field), slot}; }

  std::uint8_t table = homes;
  std::uint32_t slot = 0;
};

// One of this domain's own.
class Window {
 public:
  using Word = std::atomic<std::uint64_t>;

  explicit Window(Word* words) : words_(words) {}

  Word& operator[](Field field) const { return words_[static_cast<std::size_t>(field)]; }
  void prefetch() const { prefetch_to_write(words_); }
  template <class T>
  void point(Field field, T* object) const {
    (*this)[field].store(reinterpret_cast<std::uintptr_t>(object), std::memory_order_release);
  }
  template <class T>
  [[nodiscard]] T* pointer(Field field) const {
    return reinterpret_cast<T*>((*this)[field].load());  // NOLINT(performance-no-int-to-ptr)
  }

 private:
  Word* words_;
};

// What a chain puts on a window's list.
struct RemoteReader {
  std::int64_t priority = 0;
  std::uint32_t subject = 0;  // for the tag of what it is sent
  DomainIndex domain = 0;

  [[nodiscard]] rma::Bytes bytes() const { return std::as_bytes(std::span(this, 1)); }
};

class Windows {
 public:
  static constexpr std::size_t home_words = 8;
  static constexpr std::size_t relay_words = 16;
  static constexpr std::uint32_t relay_windows = 1U << 14;
  static constexpr std::uint32_t most_leased = 1U << 26;  // to all peers together

  // What this domain and one peer have of each other's windows.
  struct alignas(64) Lease {
    SpinLock lock;                    // guards the rest
    std::uint32_t fresh = 0;          // how many of our range there we have ever used
    SharedVector<Locator> reusable;   // ours there
    SharedVector<Locator> blank;      // the first of each page that the home has emptied
    std::uint32_t in_use = 0;         // how many we have taken and not got back
    std::uint32_t searched_size = 0;  // of `reusable`, which then had no whole page
    std::uint32_t vacated = 0;        // a list of its windows here, which we have yet to hand back
    std::uint32_t vacated_count = 0;
  };

  // How many words the homes of a domain with this many cells take.
  static std::size_t words_for(std::uint32_t domains, std::size_t cells);

  // All three are zeroed, and empty in a domain that is alone.
  Windows(DomainIndex self, std::span<Window::Word> homes, std::span<Window::Word> relays,
          std::span<Lease> leases);

  [[nodiscard]] rma::Tables tables() const;
  [[nodiscard]] std::size_t resident_bytes() const { return resident_bytes_.load(std::memory_order_relaxed); }
  // Throws Malformed if there is no such window.
  Window operator[](WindowId id) const;

  // For any slot of a home's, even one that does not exist.
  void prefetch(std::uint32_t slot) const {
    if (slot * home_words < homes_.size()) prefetch_to_write(&homes_[slot * home_words]);
  }

  [[nodiscard]] std::uint32_t own_slot(std::uint32_t cell_slot) const { return first_own_slot_ + cell_slot; }
  // The window that goes with a cell's slot, for a promise whose maker or heir is this domain.
  [[nodiscard]] Locator own(std::uint32_t cell_slot) const;
  // Call when a window of this domain gets its promise.
  void occupy(Locator locator, std::uint32_t cell_slot);
  // The slot of the cell whose window this is, or was. If it is free, that of any cell.
  [[nodiscard]] std::uint32_t cell_slot_at(std::uint32_t slot) const {
    return static_cast<std::uint32_t>((*this)[{WindowId::homes, slot}][Field::tree_attaches].load() >> 32);
  }
  // Makes it an unset promise of the next generation. Requires: no peer can still name this one.
  void vacate(ThreadContext& context, Locator locator);

  // A window in another domain, or none if the whole lease is in use.
  Locator lease(ThreadContext& context, DomainIndex home);
  void take_back(ThreadContext& context, DomainIndex home, std::span<const std::byte> locators);
  // For `surrendered` and `blank`.
  void on_surrendered(ThreadContext& context, DomainIndex holder, std::span<const std::byte> pages);
  void on_blank(ThreadContext& context, DomainIndex home, std::span<const std::byte> pages);
  void free_lists(ThreadContext& context);

 private:
  [[nodiscard]] Locator locator_of(std::uint32_t slot) const;
  // Takes whole pages out of `reusable`, and returns the first window of each. Requires: the lease's lock.
  static std::vector<Locator> take_pages(ThreadContext& context, Lease& lease);

  const DomainIndex self_;
  const std::span<Window::Word> homes_;
  const std::span<Window::Word> relays_;
  mutable std::array<Window::Word, 16> offers_{};  // one for each power of two
  const std::span<Lease> leases_;
  const std::uint32_t lease_size_;
  const std::uint32_t first_own_slot_;
  std::atomic<std::size_t> resident_bytes_{0};
};

}  // namespace troth::runtime
