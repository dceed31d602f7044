// Which parcels may have their blocks evicted, and how their readers keep that from happening.
//
// A large parcel *rests* in a cell while it is that home's value, or the arguments of a task that has yet to
// start. Its head never changes, and is read with no lock. Its slices may turn cold and warm again.
//
// Invariants, which promise/models/evict.pml checks:
// 1. Slices turn cold only while every reference to the parcel is a resting one. So any other reference to a
//    warm parcel is a *pin*, and its holder reads the bytes with no lock.
// 2. A reader adds its reference and then looks at the lock, and the evictor takes the lock and then looks at
//    the references. Both are sequentially consistent, so one of them sees the other.
// 3. Whoever has no pin reads the slices under the parcel's lock.
#pragma once

#include <sched.h>

#include "runtime/domain/store.hpp"

namespace troth::runtime {

struct Domain;

// Smaller bodies lie inside their parcel and are copied into messages. Larger ones have a block, sent as it
// is.
inline constexpr std::size_t inline_body_bytes = 512;

// It follows the tables of every parcel that has a block.
struct Rest {
  static constexpr std::uint32_t locked = 1;
  static constexpr std::uint32_t cold = 2;    // some slice is
  static constexpr std::uint32_t holder = 4;  // for each cell in which it rests

  static constexpr std::size_t bytes_for(std::size_t buffers, std::size_t body_bytes) {
    return buffers != 0 || body_bytes > inline_body_bytes ? sizeof(Rest) : 0;
  }
  static Rest& of(Parcel& parcel) {
    return *reinterpret_cast<Rest*>(std::to_address(parcel.buffers().end()));
  }

  std::atomic<std::uint32_t> word{0};
  std::atomic<std::uint32_t> used_at{0};  // Store::turnover
};

inline bool is_evictable(const Parcel& parcel) {
  return parcel.total_bytes >= least_evicted_bytes && !parcel.failed &&
         Rest::bytes_for(parcel.buffer_count, parcel.body_bytes) != 0;
}

// The answer may be stale, unless the caller has a pin.
inline bool is_cold(Parcel& parcel) {
  return is_evictable(parcel) && (Rest::of(parcel).word.load(relaxed) & Rest::cold) != 0;
}

// It does nothing for a parcel that is not evictable. Links' and cells' locks come before it.
class ParcelLock {
 public:
  explicit ParcelLock(Parcel& parcel)
      : parcel_(parcel), rest_(is_evictable(parcel) ? &Rest::of(parcel) : nullptr) {
    while (rest_ != nullptr && ((word_ = rest_->word.fetch_or(Rest::locked)) & Rest::locked) != 0)
      sched_yield();
  }
  ~ParcelLock() {
    if (rest_ != nullptr) rest_->word.store(word_, std::memory_order_release);
  }
  ParcelLock(const ParcelLock&) = delete;
  ParcelLock& operator=(const ParcelLock&) = delete;

  [[nodiscard]] bool is_cold() const { return (word_ & Rest::cold) != 0; }
  [[nodiscard]] bool is_pinned() const { return parcel_.references.load() != word_ / Rest::holder; }
  void set_cold(bool cold) { word_ = (word_ & ~Rest::cold) | (cold ? Rest::cold : 0); }
  void count_holders(int change) { word_ += change * Rest::holder; }

 private:
  Parcel& parcel_;
  Rest* const rest_;
  std::uint32_t word_ = 0;
};

inline void note_use(const Store& store, Parcel& parcel) {
  std::atomic<std::uint32_t>& used_at = Rest::of(parcel).used_at;
  if (const std::uint32_t now = store.turnover.load(relaxed); used_at.load(relaxed) != now)
    used_at.store(now, relaxed);
}

// Adds a pin, unless the parcel is cold. Requires: it is evictable, and something holds it meanwhile.
[[gnu::noinline]] bool try_pin(const Store& store, Parcel& parcel);

// From now on, the reference that the cell or its task has is a resting one. Requires: the parcel is
// evictable.
[[gnu::noinline]] void let_rest(ThreadContext& context, const Cell& cell, Parcel& parcel, bool is_value);
// Undoes that, if anything rests in the cell.
[[gnu::noinline]] void stop_resting(const Domain& domain, const Cell& cell);
// For a task that is about to start or leave. Returns false, having done nothing, if its arguments are cold.
[[gnu::noinline]] bool pin_arguments(const Domain& domain, Task& task);

// Tells the disk of the cold blocks that a task will read, and keeps its warm ones from being the next to go.
[[gnu::noinline]] void read_ahead_for(ThreadContext& context, Task& task);

// Keeps what rests in a cell there, and so the cell from being freed. Nothing slow is done meanwhile. Only
// the disk worker's thread makes these.
class RestingParcel {
 public:
  RestingParcel(const Store& store, std::uint32_t slot);
  ~RestingParcel();
  RestingParcel(const RestingParcel&) = delete;
  RestingParcel& operator=(const RestingParcel&) = delete;

  explicit operator bool() const { return word_ != 0; }
  Parcel& operator*() const;
  [[nodiscard]] bool is_value() const;

 private:
  std::atomic<std::uintptr_t>& entry_;
  std::uintptr_t word_;
};

}  // namespace troth::runtime
