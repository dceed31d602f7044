// Decoded copies of large values that many tasks read by const reference. A map or vector cannot cross
// processes, so each process has its own copies, which its workers share.
//
// A copy holds no reference to anything of the domain's. It is found by its promise's address, which is never
// issued twice, and is dropped once it has gone unused for a while. Copies take an eighth of the budget, and
// give way when it is tight. Nothing waits for that, since only a worker of their own process can free them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <vector>

#include "base/clock.hpp"
#include "runtime/domain/cell.hpp"
#include "runtime/domain/topology.hpp"
#include "troth/detail/calls.hpp"

namespace troth::runtime {

struct Domain;

struct DecodedCopy {
  Address address;
  detail::Decoder decoder;
  std::shared_ptr<const void> value;
  // The parcel's handles and buffers, which the value borrows. A parcel that is fetched anew may have others.
  std::vector<std::byte> tables;
  std::size_t charged_bytes;
  Duration lifetime;  // without use

  [[nodiscard]] bool serves(const Address& wanted, detail::Decoder as, Parcel& parcel) const;
};

class DecodedCache {
 public:
  using Copy = std::shared_ptr<const DecodedCopy>;

  [[nodiscard]] bool empty() const { return bytes_.load(std::memory_order_relaxed) == 0; }
  // Returns null to a value's first reader, which may be its only one. The third waits for the second.
  Copy find_or_decode(Domain& domain, const Address& address, Parcel& parcel, std::size_t bytes,
                      detail::Decoder decoder);
  void sweep(Domain& domain, Instant now);

 private:
  struct Entry {
    Copy copy;
    Instant used;
  };

  SpinLock lock_;
  boost::unordered_flat_map<std::uint64_t, Entry> entries_;          // by a hash of the address and the size
  boost::unordered_flat_map<std::uint64_t, Instant> awaited_until_;  // the copies that are being made
  std::atomic<std::size_t> bytes_{0};
  std::array<std::atomic<std::uint32_t>, 1024> seen_{};
};

// Those of one process. Only a simulator has several domains in it.
class DecodedCaches {
 public:
  DecodedCache& of(DomainIndex domain) {
    const std::lock_guard hold(lock_);
    return caches_[domain];
  }

 private:
  SpinLock lock_;
  std::map<DomainIndex, DecodedCache> caches_;
};

// The copies that one worker has used lately, which it finds again without touching what other workers do.
class RecentCopies {
 public:
  explicit RecentCopies(Domain& domain);

  // Null, or valid until the next call. The copy itself lasts until the task ends.
  const DecodedCache::Copy* find(const Address& address, Parcel& parcel, std::size_t bytes,
                                 detail::Decoder decoder);
  // A brief task would be slowed by a look at the clock.
  void after_task(bool brief) {
    if (!cache_.empty() && (!brief || ++brief_tasks_ % 64 == 0)) [[unlikely]] {
      age();
    }
  }
  void forget();

 private:
  [[gnu::noinline]] void age();

  Domain& domain_;
  DecodedCache& cache_;
  std::vector<DecodedCache::Copy> copies_;
  Instant forget_at_;
  std::uint32_t brief_tasks_ = 0;
};

}  // namespace troth::runtime
