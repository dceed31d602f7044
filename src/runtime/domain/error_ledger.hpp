// Which exceptions a domain's tasks have thrown and caught. It is only for telling the user: no result
// depends on it, and it is not saved. An error is known by a hash of its message and of the task that threw
// it.
//
// The ledger grows with the budget. When it is full it forgets the oldest error that has been caught, or else
// leaves the new one *loose*: its parcel then counts its own catches, and is unread if it dies with none,
// unless it has been to another domain. Catches of other domains' errors are taken to them; see
// job/unread_errors.hpp.
#pragma once

#include <array>
#include <atomic>
#include <boost/intrusive/set.hpp>
#include <span>
#include <string>
#include <vector>

#include "base/spin_lock.hpp"
#include "troth/detail/parcel.hpp"

namespace troth::runtime {

class ThreadContext;

// At most `bytes` of a message. The cut is marked and lies in the middle, since the end names the task.
std::string abridged(std::string_view message, std::size_t bytes);

class ErrorLedger {
 public:
  struct Catches {
    std::uint64_t id = 0;
    std::int64_t count = 0;  // awaits that threw it, less those whose task then ended with it
  };
  struct Sums {
    std::int64_t uncaught = 0;
    std::int64_t untracked_throws = 0;  // loose, and neither caught here nor known to be unread
  };

  void note_thrown(ThreadContext& context, detail::Parcel& failure);
  // It may wait for the agent, so a replay must not call it.
  void note_caught(ThreadContext& context, detail::Parcel& failure, int change);
  // To another domain.
  void note_sent(detail::Parcel& failure);
  // In a group's result. The first counts it as read here, and adds it to `unread` unless it had been. The
  // second is for the trunk, which takes those over.
  void hand_over(ThreadContext& context, detail::Parcel& failure, std::vector<std::uint64_t>& unread);
  void note_returned(ThreadContext& context, detail::Parcel& failure, std::span<const std::uint64_t> unread);
  // It allocates nothing from the heap.
  void note_freed(const detail::Parcel& failure);
  // For a promise that was dropped unset while it had a future. It is no exception, so it is never counted.
  void note_dropped(ThreadContext& context, const detail::Parcel& failure);
  // Takes a failure that has come from another domain, and returns an equal one. Many tasks there may pass on
  // one long error, and their results then share a copy here as they did there.
  detail::Parcel& share(ThreadContext& context, detail::Parcel& failure);

  [[nodiscard]] bool any_thrown() const { return any_thrown_.load(); }
  // How many errors have been caught here that this domain did not throw, or has forgotten.
  [[nodiscard]] std::size_t foreign_errors() const { return foreign_errors_.load(std::memory_order_relaxed); }
  std::vector<Catches> take_foreign_catches(ThreadContext& context);
  // Returns how many of these catches were of this domain's errors.
  std::int64_t settle(std::span<const Catches> all);

  [[nodiscard]] Sums sums() const;
  // The messages of the oldest that this domain threw, and that it does not know to be caught.
  [[nodiscard]] std::vector<std::string> uncaught(std::size_t most) const;
  // The first of those, or else a dropped promise's, or else "".
  [[nodiscard]] std::string first_uncaught() const;
  void free(ThreadContext& context);

 private:
  static constexpr std::size_t kept_bytes = 440;  // of a message

  template <class Tag>
  using Hook = boost::intrusive::set_base_hook<boost::intrusive::tag<Tag>,
                                               boost::intrusive::link_mode<boost::intrusive::normal_link>>;
  struct Id;
  struct Age;
  struct Entry : Hook<Id>, Hook<Age> {
    std::uint64_t id = 0;
    std::uint64_t serial = 0;
    std::int64_t thrown = 0;
    std::int64_t caught = 0;
    detail::Parcel* text = nullptr;
  };
  struct Id {
    using type = std::uint64_t;
    type operator()(const Entry& entry) const { return entry.id; }
  };
  struct Age {
    using type = std::uint64_t;
    type operator()(const Entry& entry) const { return entry.serial; }
  };
  template <class Key>
  using Index = boost::intrusive::set<Entry, boost::intrusive::base_hook<Hook<Key>>,
                                      boost::intrusive::key_of_value<Key>>;

  // Returns false unless the failure is loose.
  bool count_loose_catch(detail::Parcel& failure, int change);

  // These require the lock. The first returns false if the ledger is full.
  bool make_room_for_throw(ThreadContext& context);
  Entry& entry_of(ThreadContext& context, std::uint64_t id);
  Index<Age>& queue_of(const Entry& entry);
  void add(Entry& entry, std::int64_t thrown, std::int64_t caught);
  void erase(ThreadContext& context, Entry& entry);

  mutable SpinLock lock_;
  Index<Id> entries_;
  Index<Age> uncaught_;  // each entry is in one of these three
  Index<Age> caught_;
  Index<Age> foreign_;
  std::uint64_t last_serial_ = 0;
  Sums sums_;
  std::array<std::array<char, kept_bytes + 1>, 3> loose_texts_{};  // the first that died unread
  std::size_t loose_text_count_ = 0;
  Entry dropped_;                             // the first that has not been caught here
  std::array<detail::Parcel*, 8> arrived_{};  // the latest first
  std::atomic<std::size_t> foreign_errors_{0};
  std::atomic<bool> any_thrown_{false};
};

inline std::string_view message_of(const detail::Parcel& failure) {
  return {reinterpret_cast<const char*>(failure.body), failure.body_bytes};
}

}  // namespace troth::runtime
