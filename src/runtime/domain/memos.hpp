// The entries that a domain has of all tables; see task/asks.cpp.
#pragma once

#include <algorithm>

#include "runtime/domain/cell.hpp"
#include "runtime/domain/shared_set.hpp"

namespace troth::runtime {

class ThreadContext;

// An entry is a parcel. Its body is the whole key, and then a byte that is 1 if it was made at the key's
// home. It has these handles.
class Memos {
 public:
  static constexpr std::size_t closed = 0;
  static constexpr std::size_t answer = 1;

  // If another entry has that key, returns a new reference to its answer. Otherwise lists this one, which
  // must be warm, and returns null.
  Cell* find_or_add(ThreadContext& context, Parcel& entry, std::uint64_t hash);
  // The same, for one that may be cold.
  void add(ThreadContext& context, Parcel& entry);
  // It does nothing unless this very entry is listed.
  void remove(ThreadContext& context, Parcel& entry);

  static std::uint64_t hash_of(const Parcel& entry);  // of the key

 private:
  struct Listed {
    std::uint64_t hash;
    Parcel* entry;  // a pin

    bool operator==(const Listed& other) const {
      return hash == other.hash && std::ranges::equal(std::span(entry->body, entry->body_bytes),
                                                      std::span(other.entry->body, other.entry->body_bytes));
    }
    friend std::size_t hash_value(const Listed& listed) { return listed.hash; }
  };

  SharedSet<ThreadContext, Listed> listed_;
};

}  // namespace troth::runtime
