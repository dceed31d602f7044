// Turns resting parcels cold, the least recently used first, and warm again. It is for one thread at a time;
// budget/disk_worker.hpp says when.
#pragma once

#include "runtime/store/block_store.hpp"

namespace troth::runtime {

class Evictor {
 public:
  enum class Outcome : std::uint8_t {
    evicted,
    must_wait,  // for peers to finish reading
    futile,     // all that is left is small or pinned, or the disk takes no more
  };

  explicit Evictor(Domain& domain) : domain_(domain) {}

  // Evicts about `bytes`, or a batch if that is less, of what has been unused for `least_age` of turnover.
  Outcome evict(ThreadContext& context, std::size_t bytes, std::uint32_t least_age = 0);
  // Lets go of the blocks of all that is not pinned, and writes nothing. They can never be read again.
  void discard_all(ThreadContext& context);

  // These two return false if a block is damaged.
  // Reads a home's value back, and opens its window. Requires: the caller holds the cell.
  static bool open(ThreadContext& context, Cell& home);
  // The same for whatever rests in a slot, unless that would take more than `room_bytes`.
  bool read_back(ThreadContext& context, std::uint32_t slot, std::size_t room_bytes);

 private:
  struct Victim {
    std::uint32_t slot;
    std::uint32_t used_at;
  };

  // Calls visit(block) for each that evicting it would let go of, or returns false.
  template <class Visit>
  bool inspect(ThreadContext& context, std::uint32_t slot, const RestingParcel& resting, const Visit& visit);
  void search(ThreadContext& context);
  bool evict_victims(ThreadContext& context, std::size_t bytes, std::uint32_t least_age);
  // Each block gives way to its own stub, unless there is a `common` one.
  bool cool(ThreadContext& context, Victim victim, Block* common = nullptr);

  Domain& domain_;
  std::vector<Victim> victims_;  // the next to go is last
  bool met_readers_ = false;
};

}  // namespace troth::runtime
