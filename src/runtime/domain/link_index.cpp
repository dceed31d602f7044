#include "runtime/domain/link_index.hpp"

#include "base/require.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {
namespace {

// A count of all entries would be one cache line for every thread to write.
constexpr std::uint32_t sample_one_in = 64;
constexpr std::size_t least_sampled_buckets = 8;
constexpr std::size_t usual_load = 3;

bool is_sampled(std::uint64_t hash) { return (hash >> 32) % sample_one_in == 0; }

}  // namespace

template <class More>
bool LinkIndex::Bucket::add(Entry entry, const More& more) {
  Bucket* into = this;
  for (; into->count == capacity; into = into->overflow) {
    if (into->overflow == nullptr) into->overflow = new (more()) Bucket;
  }
  into->entries[into->count++] = entry;
  return into != this;
}

LinkIndex::LinkIndex(Cell* cells) : cells_(cells) {
  for (std::size_t table = 0; table < table_count; ++table)
    buckets_[table].store(reinterpret_cast<std::uintptr_t>(&tables_[table].first), std::memory_order_relaxed);
}

LinkIndex::Hold LinkIndex::lock_bucket(std::uint64_t hash) const {
  for (;; sched_yield()) {
    Bucket& bucket = bucket_of(hash);
    Hold hold(bucket.lock);
    if (!bucket.moved) return hold;
  }
}

Cell* LinkIndex::search(const Bucket& first, std::uint64_t hash, const Address& address) const {
  for (const Bucket* bucket = &first; bucket != nullptr; bucket = bucket->overflow) {
    for (const Entry& entry : std::span(bucket->entries).first(bucket->count)) {
      if (entry.hash == static_cast<std::uint32_t>(hash) && cells_[entry.slot].address == address)
        return &cells_[entry.slot];
    }
  }
  return nullptr;
}

LockedLink LinkIndex::find(std::uint64_t hash, const Address& address, Hold& hold) const {
  constexpr unsigned spins = 200;
  for (unsigned tries = 0;; ++tries < spins ? _mm_pause() : void(sched_yield())) {
    hold = lock_bucket(hash);
    Cell* const cell = search(bucket_under(hold), hash, address);
    if (cell == nullptr) return {};
    LockedLink link(*cell, std::try_to_lock);
    hold.unlock();
    if (link) return link;
  }
}

const Cell* LinkIndex::guess(const Address& address) const {
  const std::uint64_t hash = hash_of(address);
  const Bucket& bucket = bucket_of(hash);
  for (const Entry& entry : std::span(bucket.entries).first(racy_load(bucket.count))) {
    if (racy_load(entry.hash) == static_cast<std::uint32_t>(hash)) return &cells_[racy_load(entry.slot)];
  }
  return nullptr;
}

void LinkIndex::add(ThreadContext& context, Cell& cell) {
  const std::uint64_t hash = hash_of(cell.address);
  Hold hold = lock_bucket(hash);
  if (search(bucket_under(hold), hash, cell.address) == nullptr) add(context, hash, cell, std::move(hold));
}

void LinkIndex::add(ThreadContext& context, std::uint64_t hash, Cell& cell, Hold hold) {
  const Entry entry{static_cast<std::uint32_t>(hash), static_cast<std::uint32_t>(&cell - cells_)};
  const bool overflows = bucket_under(hold).add(entry, [&] {
    return context.allocate_holding(sizeof(Bucket), {hold.mutex(), &cell.link.lock});
  });
  hold.unlock();
  cell.link.indexed = true;
  if (is_sampled(hash)) tables_[table_of(hash)].sampled.fetch_add(1, std::memory_order_relaxed);
  if (overflows) grow(context, table_of(hash));
}

// The last entry fills the gap.
void LinkIndex::remove(ThreadContext& context, Cell& cell) {
  const std::uint64_t hash = hash_of(cell.address);
  if (is_sampled(hash)) tables_[table_of(hash)].sampled.fetch_sub(1, std::memory_order_relaxed);
  const Hold hold = lock_bucket(hash);
  Entry* gap = nullptr;
  Bucket* before = nullptr;
  Bucket* last = &bucket_under(hold);
  for (;; before = std::exchange(last, last->overflow)) {
    for (Entry& entry : std::span(last->entries).first(last->count)) {
      if (&cells_[entry.slot] == &cell) gap = &entry;
    }
    if (last->overflow == nullptr) break;
  }
  require(gap != nullptr, "a link is not in the index");
  *gap = last->entries[--last->count];
  if (last->count == 0 && before != nullptr)
    context.deallocate(std::exchange(before->overflow, nullptr), sizeof(Bucket));
}

// Without the memory, the lists of overflow only get longer.
void LinkIndex::grow(ThreadContext& context, std::size_t table) {
  const auto is_crowded = [&] {
    const std::size_t size = buckets(table).size();
    const std::size_t entries =
        std::size_t{tables_[table].sampled.load(std::memory_order_relaxed)} * sample_one_in;
    return size < least_sampled_buckets || entries >= usual_load * size;
  };
  if (!is_crowded()) return;
  const Hold hold(tables_[table].growing, std::try_to_lock);
  if (!hold || !is_crowded()) return;
  const std::span<Bucket> old = buckets(table);
  auto* const memory = static_cast<Bucket*>(context.try_allocate(2 * old.size_bytes()));
  if (memory == nullptr) return;
  const std::span<Bucket> larger(memory, 2 * old.size());
  tables_[table].allocated.at(std::countr_zero(larger.size())) = memory;
  std::ranges::uninitialized_value_construct(larger);
  // The two halves of a bucket never need more overflow than they have been given so far.
  Bucket* spare = nullptr;
  const auto take_spare = [&] { return std::exchange(spare, spare->overflow); };
  for (Bucket& first : old) {
    const std::lock_guard hold_bucket(first.lock);
    first.moved = true;
    for (Bucket* bucket = &first; bucket != nullptr;) {
      const auto entries = bucket->entries;
      const std::size_t count = bucket->count;
      Bucket* const emptied = std::exchange(bucket, bucket->overflow);
      if (emptied != &first) emptied->overflow = std::exchange(spare, emptied);
      for (const Entry& entry : std::span(entries).first(count))
        larger[entry.hash & (larger.size() - 1)].add(entry, take_spare);
    }
  }
  // Release: whoever finds the buckets finds their entries.
  buckets_[table].store(reinterpret_cast<std::uintptr_t>(memory) + std::countr_zero(larger.size()),
                        std::memory_order_release);
  while (spare != nullptr) context.deallocate(take_spare(), sizeof(Bucket));
}

void LinkIndex::each(const std::function<void(Cell&)>& visit) {
  std::vector<LockedLink> links;
  const auto try_for_all = [&](Bucket& first) {
    const std::lock_guard hold(first.lock);
    for (const Bucket* bucket = &first; bucket != nullptr; bucket = bucket->overflow) {
      for (const Entry& entry : std::span(bucket->entries).first(bucket->count)) {
        if (links.emplace_back(cells_[entry.slot], std::try_to_lock)) continue;
        links.clear();
        return false;
      }
    }
    return true;
  };
  for (std::size_t table = 0; table < table_count; ++table) {
    const std::lock_guard hold(tables_[table].growing);
    for (Bucket& bucket : buckets(table)) {
      while (!try_for_all(bucket)) sched_yield();
      for (const LockedLink& link : links) visit(link.cell());
      links.clear();
    }
  }
}

void LinkIndex::clear(ThreadContext& context) {
  for (Table& table : tables_) {
    for (std::size_t bits = 1; bits < table.allocated.size(); ++bits) {
      if (table.allocated[bits] != nullptr) context.deallocate(table.allocated[bits], sizeof(Bucket) << bits);
    }
  }
}

}  // namespace troth::runtime
