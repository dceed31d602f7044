// Readers in other domains that have become more urgent since they attached.
//
// A reader's record on a window's list cannot be changed, and news of it may come after that window has gone.
// So the news is kept apart, where it can be lost, or be taken for a later attach of the same cell. Either
// only changes how long a value waits for company.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "runtime/domain/topology.hpp"

namespace troth::runtime {

class HastenedReaders {
 public:
  // `subject` names the reader's proxy in its own domain.
  void note(DomainIndex domain, std::uint64_t subject, std::int64_t priority) {
    const std::uint64_t key = key_of(domain, subject);
    Entry& entry = entries_[key % entries_.size()];
    entry.priority.store(priority);
    entry.key.store(key);
  }

  // The reader's priority now, if it attached with `first`.
  std::int64_t take(DomainIndex domain, std::uint64_t subject, std::int64_t first) {
    const std::uint64_t key = key_of(domain, subject);
    Entry& entry = entries_[key % entries_.size()];
    if (entry.key.load() != key) return first;
    entry.key.store(0);
    return std::min(first, entry.priority.load());
  }

 private:
  struct Entry {
    std::atomic<std::uint64_t> key{0};
    std::atomic<std::int64_t> priority{0};
  };

  static std::uint64_t key_of(DomainIndex domain, std::uint64_t subject) {
    return (subject + 1) << 16 | domain;
  }

  std::array<Entry, 1021> entries_;  // a prime
};

}  // namespace troth::runtime
