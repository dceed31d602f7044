// Which exceptions a domain's tasks have thrown and caught. It is only for telling the user: no result
// depends on it, and it is not saved. An error is known by a hash of its message and of the task that threw
// it.
#pragma once

#include <array>
#include <atomic>
#include <string>
#include <vector>

#include "base/spin_lock.hpp"
#include "runtime/promise/shared_vector.hpp"
#include "troth/detail/parcel.hpp"

namespace troth::runtime {

class ThreadContext;

// At most `bytes` of a message. The cut is marked and lies in the middle, since the end names the task.
std::string abridged(std::string_view message, std::size_t bytes);

class ErrorLedger {
 public:
  // The entry of all the errors that found the ledger full.
  static constexpr std::uint64_t overflow = 0;

  struct Counts {
    std::uint64_t id = overflow;
    std::int64_t thrown = 0;
    std::int64_t caught = 0;  // awaits that threw it, less those whose task then ended with it
  };

  void note_thrown(ThreadContext& context, const detail::Parcel& failure);
  void note_caught(ThreadContext& context, const detail::Parcel& failure, int change);
  // For a promise that was dropped unset while it had a future. It is no exception, so it is never counted.
  void note_dropped(ThreadContext& context, const detail::Parcel& failure);
  // Takes a failure that has come from another domain, and returns an equal one. Many tasks there may pass on
  // one long error, and their results then share a copy here as they did there.
  detail::Parcel& share(ThreadContext& context, detail::Parcel& failure);

  [[nodiscard]] bool any_thrown() const { return any_thrown_.load(); }
  [[nodiscard]] std::vector<Counts> counts() const;
  // These give "" unless this domain threw it.
  [[nodiscard]] std::string text_of(std::uint64_t id) const;
  [[nodiscard]] std::string first_uncaught() const;
  void free(ThreadContext& context);

 private:
  struct Entry : Counts {
    detail::Parcel* text = nullptr;
  };

  // Requires: the lock.
  Entry& entry_of(ThreadContext& context, std::uint64_t id);

  mutable SpinLock lock_;
  SharedVector<Entry> entries_;
  Entry dropped_;                             // the first that has not been caught here
  std::array<detail::Parcel*, 8> arrived_{};  // the latest first
  std::atomic<bool> any_thrown_{false};
};

}  // namespace troth::runtime
