// One thread's access to its domain: memory, cells and reference counts.
#pragma once

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

// More cache misses than this do not overlap.
inline constexpr std::size_t look_ahead_batch = 16;

// What the tables of a parcel add to its size. Small ones are left out, like all small allocations.
inline std::size_t notable_table_bytes(std::size_t handles, std::size_t buffers) {
  const std::size_t bytes = handles * sizeof(Handle) + buffers * sizeof(Slice);
  return bytes >= Budget::notable_bytes ? bytes : 0;
}

// As Parcel::total_bytes.
inline std::uint32_t total_bytes_of(const detail::ParcelShape& shape) {
  return static_cast<std::uint32_t>(std::min<std::size_t>(
      shape.body_bytes + shape.buffer_bytes + notable_table_bytes(shape.handles, shape.buffers), UINT32_MAX));
}

class ThreadContext {
 public:
  explicit ThreadContext(Domain& domain) : domain_(domain), heap_(domain.heap), outlet_(*this) {}
  ~ThreadContext();
  ThreadContext(const ThreadContext&) = delete;
  ThreadContext& operator=(const ThreadContext&) = delete;

  [[nodiscard]] Domain& domain() const { return domain_; }
  [[nodiscard]] Outlet& outlet() { return outlet_; }

  // A full heap ends the job.
  void* allocate(std::size_t bytes) {
    void* memory = heap_.allocate(bytes);
    if (memory == nullptr) [[unlikely]] {
      run_out(domain_.budget.used() + bytes);
    }
    return memory;
  }
  // The same, but it lets go of `locks` once the job has failed, so that others can report that.
  void* allocate_holding(std::size_t bytes, std::initializer_list<SpinLock*> locks);
  void* try_allocate(std::size_t bytes) { return heap_.allocate(bytes); }
  void deallocate(void* memory, std::size_t bytes) { heap_.deallocate(memory, bytes); }
  // Ends the job for lack of memory.
  [[noreturn, gnu::noinline]] void run_out(std::size_t needed_bytes);
  void trim() { heap_.trim(); }

  template <class T>
  T* create() {
    return new (allocate(sizeof(T))) T();
  }

  Block* new_block(std::size_t bytes);
  // For a copy of the block that has this name.
  Block* new_block(std::size_t bytes, const BlockName& name);
  BlockName new_name();
  // Gives the block a name, unless it has one.
  BlockName name_of(Block& block);
  // Its tables are left for the caller to fill. So is a large body, which gets no block here.
  Parcel* new_bare_parcel(const detail::ParcelShape& shape);
  Parcel* new_parcel(const detail::ParcelShape& shape);
  // Gives a bare parcel the body and the maker of another, whose body is as long.
  static void copy_body(const Parcel& from, Parcel& to);
  [[gnu::noinline]] Parcel* new_failure(std::string_view message);
  // An unset cell with a new address. Its home is in domain `home`, unless the lease there is all in use.
  Cell& new_cell(DomainIndex home, std::uint32_t references);
  // An unset cell, with one reference, for an address that was issued elsewhere.
  Cell& new_cell(const Address& address, bool away);
  // The next new_cell() will not fail.
  void reserve_cell() {
    if (free_cells_.empty()) [[unlikely]] {
      refill_cells();
    }
  }
  // Up to `count` of the cells that new_cell() will give next.
  [[nodiscard]] std::span<Cell* const> next_cells(std::size_t count) const {
    return std::span(free_cells_).last(std::min(count, free_cells_.size()));
  }
  void set_origin(Cell& cell, std::uint64_t name, std::uint32_t maker, Site site, std::string_view label);
  void free_origin(Cell& cell);

  static void retain(Cell& cell) { cell.references.fetch_add(1, std::memory_order_relaxed); }
  static Parcel* retain(Parcel& parcel) {
    parcel.references.fetch_add(1, std::memory_order_relaxed);
    return &parcel;
  }
  static Block* retain(Block& block) {
    block.references.fetch_add(1, std::memory_order_relaxed);
    return &block;
  }
  void release(Cell& cell);
  // The same, with up to a batch of others, so that their cache misses overlap. The caller must call
  // release_deferred() before it does much else.
  void release_soon(Cell& cell) {
    prefetch_to_write<2>(&cell);
    deferred_[deferred_count_++] = &cell;
    if (deferred_count_ == deferred_.size()) release_batch();
  }
  void release_deferred() {
    if (deferred_count_ != 0) release_batch();
  }
  void release(Parcel& parcel);
  void release(Block& block);
  // Requires: nothing refers to the cell, and it has no link.
  void recycle(Cell& cell);

  // The cell's value, or null if it is unset, evicted or cold. The caller holds the cell until it calls
  // unpin().
  Parcel* pin(Cell& cell) const;
  // Whether a pin on that value is a reference.
  static bool counts_pins(const Cell& cell, const Parcel& value) { return cell.away || is_evictable(value); }
  void unpin(const Cell& cell, Parcel& value) {
    if (counts_pins(cell, value)) release(value);
  }

  // See Store::turnover.
  void count_turnover(std::size_t bytes);

 private:
  Cell& take_cell();
  [[gnu::noinline]] void refill_cells();
  [[gnu::noinline]] void free_with_tables(Parcel& parcel);
  [[gnu::noinline]] void drop_linked(Cell& cell);
  [[gnu::noinline]] void release_batch();
  [[gnu::noinline]] void return_locator(Cell& cell);
  bool retain_for_checkpoint(Cell& cell);

  Domain& domain_;
  memory::HeapCache heap_;
  std::vector<Cell*> free_cells_;
  std::vector<Parcel*> dying_;  // a long chain of values is freed by a loop, not a recursion
  bool freeing_ = false;
  std::uint8_t deferred_count_ = 0;
  std::array<Cell*, look_ahead_batch> deferred_{};
  std::size_t turnover_bytes_ = 0;
  std::uint64_t next_serial_ = 0;
  std::uint64_t end_of_serials_ = 0;
  Outlet outlet_;
};

}  // namespace troth::runtime
