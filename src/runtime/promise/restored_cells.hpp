// Finds cells by their saved addresses, during a restore. A Link for each would take as much memory again as
// a small value does, so those whose home is here are chained through Cell::next instead.
//
// It lies in the domain's heap, so any thread of any node may use it.
#pragma once

#include "runtime/domain/thread_context.hpp"
#include "runtime/promise/homes.hpp"

namespace troth::runtime {

class RestoredCells {
 public:
  static RestoredCells& create(ThreadContext& context, std::span<const Shards> homes);
  // Call it once, before the first cell is sought. More cells than that only take longer to find.
  void expect(ThreadContext& context, std::size_t count);
  // The last calls. The first gives up the reference that it has to each cell of one run, and a thread may
  // take each run.
  [[nodiscard]] std::size_t runs() const {
    return (buckets_.size() + buckets_each_run - 1) / buckets_each_run;
  }
  void release(ThreadContext& context, std::size_t run) const;
  void destroy(ThreadContext& context);

  // These two find or make the cell, and return it with a reference. One that the first makes is linked, and
  // goes with its last reference: a history names many promises that have died.
  Cell& resolve(ThreadContext& context, const Address& address) const;
  // One that this makes for a home is kept. Requires: the same promise has no linked cell that is not kept.
  Cell& resolve_live(ThreadContext& context, const Address& address);
  // Keeps the homes that resolve() has made, and that are still in use.
  void keep_linked(ThreadContext& context);
  [[nodiscard]] bool keeps_any_of(Space space) const;

 private:
  using Bucket = std::atomic<Cell*>;
  struct Home {
    Shards shards;
    bool is_used = false;  // a cell of its space is kept
  };
  static constexpr std::size_t buckets_each_run = 8192;

  [[nodiscard]] bool is_home(const Address& address) const;
  [[nodiscard]] Bucket& bucket_of(const Address& address) const {
    return buckets_[hash_of(address) % buckets_.size()];
  }
  [[nodiscard]] Cell* find(const Address& address) const;
  // Returns the cell that is kept for its address, which is another if one came first.
  Cell& keep(Cell& cell);

  SharedVector<Home> homes_;
  std::span<Bucket> buckets_;
};

// Gives a linked cell a reference, unless it has none. Requires: its link's lock.
bool retain_if_used(Cell& cell);

}  // namespace troth::runtime
