#include "runtime/promise/restored_cells.hpp"

#include "runtime/promise/directory.hpp"
#include "runtime/promise/publisher.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t cells_each_bucket = 2;

Cell* find_from(Cell* cell, const Address& address) {
  while (cell != nullptr && cell->address != address) cell = cell->next;
  return cell;
}

Cell& retained(Cell& cell) {
  ThreadContext::retain(cell);
  return cell;
}

}  // namespace

bool retain_if_used(Cell& cell) {
  std::uint32_t seen = cell.references.load();
  while (seen != linked_bit && !cell.references.compare_exchange_weak(seen, seen + 1)) {
  }
  return seen != linked_bit;
}

RestoredCells& RestoredCells::create(ThreadContext& context, std::span<const Shards> homes) {
  RestoredCells& cells = *context.create<RestoredCells>();
  for (const Shards& shards : homes) *cells.homes_.extend(context) = {shards};
  return cells;
}

void RestoredCells::expect(ThreadContext& context, std::size_t count) {
  const std::size_t size = count / cells_each_bucket + 1;
  buckets_ = {static_cast<Bucket*>(context.allocate(size * sizeof(Bucket))), size};
  std::ranges::uninitialized_value_construct(buckets_);
}

void RestoredCells::release(ThreadContext& context, std::size_t run) const {
  const std::span<Bucket> rest = buckets_.subspan(run * buckets_each_run);
  for (const Bucket& bucket : rest.first(std::min(rest.size(), buckets_each_run))) {
    for (Cell* cell = bucket.load(); cell != nullptr;) context.release(*std::exchange(cell, cell->next));
  }
}

void RestoredCells::destroy(ThreadContext& context) {
  context.deallocate(buckets_.data(), buckets_.size_bytes());
  homes_.free(context);
  context.deallocate(this, sizeof *this);
}

bool RestoredCells::keeps_any_of(Space space) const {
  return std::ranges::any_of(homes_.items(),
                             [&](const Home& home) { return home.shards.space == space && home.is_used; });
}

bool RestoredCells::is_home(const Address& address) const {
  return std::ranges::any_of(homes_.items(), [&](const Home& own) { return own.shards.has(address); });
}

Cell* RestoredCells::find(const Address& address) const {
  return find_from(bucket_of(address).load(), address);
}

Cell& RestoredCells::keep(Cell& cell) {
  for (Home& home : homes_.items()) {
    const std::atomic_ref is_used(home.is_used);
    if (home.shards.space == cell.address.home && !is_used.load()) is_used.store(true);
  }
  Bucket& bucket = bucket_of(cell.address);
  for (Cell* first = bucket.load();;) {
    if (Cell* const earlier = find_from(first, cell.address)) return *earlier;
    cell.next = first;
    if (bucket.compare_exchange_weak(first, &cell)) return cell;
  }
}

Cell& RestoredCells::resolve(ThreadContext& context, const Address& address) const {
  const bool here = is_home(address);
  if (Cell* const kept = here ? find(address) : nullptr) return retained(*kept);
  Cell& cell = Directory(context).resolve(address, {}, !here).cell();
  Publisher(context).catch_up();
  return cell;
}

Cell& RestoredCells::resolve_live(ThreadContext& context, const Address& address) {
  if (!is_home(address)) return resolve(context, address);
  if (Cell* const kept = find(address)) return retained(*kept);
  Cell& fresh = context.new_cell(address, false);
  Cell& kept = keep(fresh);
  if (&kept != &fresh) context.release(fresh);
  return retained(kept);
}

void RestoredCells::keep_linked(ThreadContext& context) {
  Directory(context).each([&](Cell& cell) {
    if (!cell.away && retain_if_used(cell)) keep(cell);
  });
}

}  // namespace troth::runtime
