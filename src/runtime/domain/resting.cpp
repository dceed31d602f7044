#include "runtime/domain/resting.hpp"

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {
namespace {

// Beside the parcel's address, in Store::resting.
constexpr std::uintptr_t visited_bit = 1;
constexpr std::uintptr_t resting_value_bit = 2;

// A record's size, kind, name and checksum.
constexpr std::size_t advised_extra_bytes = 64;

Parcel& parcel_in(std::uintptr_t word) {
  return *reinterpret_cast<Parcel*>(word & ~(visited_bit | resting_value_bit));  // NOLINT(*-no-int-to-ptr)
}

void read_parcel_ahead(ThreadContext& context, Parcel& parcel) {
  if (!is_evictable(parcel)) return;
  Store& store = context.domain().store;
  note_use(store, parcel);
  if (!is_cold(parcel)) return;
  struct Range {
    std::uint32_t file;
    std::uint64_t begin;
    std::uint64_t end;
  };
  std::vector<Range> ranges;
  const auto add = [&](Block* stub) {
    if (stub == nullptr || !is_stub(*stub) || Stored::of(*stub).block != nullptr) return;
    const Stored& stored = Stored::of(*stub);
    const std::uint64_t begin = stored.place.offset;
    if (ranges.empty() || ranges.back().file != stored.file->number || begin < ranges.back().begin ||
        begin > ranges.back().end)
      ranges.push_back({stored.file->number, begin, begin});
    ranges.back().end = std::max(ranges.back().end, begin + stub->size + advised_extra_bytes);
  };
  {
    const ParcelLock hold_parcel(parcel);
    const std::lock_guard hold_store(store.lock);
    add(parcel.backing);
    for (const Slice& slice : parcel.buffers()) add(slice.owner);
  }
  for (const auto& [file, begin, end] : ranges)
    context.domain().attempt.disk->expect_read(Stubs(context).file_name(file), begin, end - begin);
}

}  // namespace

bool try_pin(const Store& store, Parcel& parcel) {
  parcel.references.fetch_add(1);
  if ((Rest::of(parcel).word.load() & (Rest::locked | Rest::cold)) != 0 && ParcelLock(parcel).is_cold()) {
    parcel.references.fetch_sub(1);
    return false;
  }
  note_use(store, parcel);
  return true;
}

void let_rest(ThreadContext& context, const Cell& cell, Parcel& parcel, bool is_value) {
  // The housekeeper reads the job's result, and must not wait for the disk.
  if (is_value && cell.address == root_address) return;
  const Domain& domain = context.domain();
  context.count_turnover(parcel.total_bytes);
  note_use(domain.store, parcel);
  ParcelLock(parcel).count_holders(1);
  domain.store.resting[domain.cells.slot_of(cell)].store(
      reinterpret_cast<std::uintptr_t>(&parcel) | (is_value ? resting_value_bit : 0),
      std::memory_order_release);
}

void stop_resting(const Domain& domain, const Cell& cell) {
  std::atomic<std::uintptr_t>& entry = domain.store.resting[domain.cells.slot_of(cell)];
  const std::uintptr_t word = entry.load(relaxed) & ~visited_bit;
  if (word == 0) return;
  for (std::uintptr_t seen = word; !entry.compare_exchange_strong(seen, 0); seen = word) sched_yield();
  ParcelLock(parcel_in(word)).count_holders(-1);
}

bool pin_arguments(const Domain& domain, Task& task) {
  Parcel& arguments = *task.arguments;
  if (!is_evictable(arguments)) return true;
  if (!try_pin(domain.store, arguments)) return false;
  stop_resting(domain, *task.result);
  arguments.references.fetch_sub(1);
  return true;
}

void read_ahead_for(ThreadContext& context, Task& task) {
  if (task.arguments != nullptr) read_parcel_ahead(context, *task.arguments);
  for (const Waiter& waiter : task.awaited()) {
    const Cell& cell = *waiter.cell;
    if (!cell.away && cell.is_set() && cell.value_bytes.load(relaxed) >= least_evicted_bytes)
      read_parcel_ahead(context, *cell.value);
  }
}

RestingParcel::RestingParcel(const Store& store, std::uint32_t slot)
    : entry_(store.resting[slot]), word_(entry_.load(relaxed)) {
  while (word_ != 0 && !entry_.compare_exchange_weak(word_, word_ | visited_bit)) {
  }
}

RestingParcel::~RestingParcel() {
  if (word_ != 0) entry_.store(word_, std::memory_order_release);
}

Parcel& RestingParcel::operator*() const { return parcel_in(word_); }

bool RestingParcel::is_value() const { return (word_ & resting_value_bit) != 0; }

}  // namespace troth::runtime
