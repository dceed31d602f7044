#include "runtime/checkpoint/disk_blocks.hpp"

#include <bit>
#include <ranges>
#include "runtime/store/block_store.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t least_sweep_bytes = std::size_t{1} << 20;
constexpr std::size_t hashed_bytes = std::size_t{256} << 10;  // at a time
constexpr std::chrono::microseconds nap{200};

}  // namespace

void DiskBlocks::add(ThreadContext& context, const BlockName& name, std::uint32_t id, const DataFile& file,
                     RecordPlace place, std::size_t bytes) {
  while (files_.size() <= id) *files_.extend(context) = {};
  if (File& own = files_.items()[id]; own.records == 0) {
    own = {.seed = file.seed, .bytes = file.bytes, .records = file.records, .spill = file.spill};
    file.name.copy(own.name.data(), own.name.size() - 1);
  }
  *entries_.at(run_of(name)).extend(context) = {.name = name,
                                                .offset = place.offset,
                                                .bytes = static_cast<std::uint32_t>(bytes),
                                                .index = place.index,
                                                .file = id};
}

void DiskBlocks::sort_spills(ThreadContext& context) {
  for (File& file : files_.items()) {
    if (file.spill.serial != 0) *spills_.extend(context) = &file;
  }
  std::ranges::stable_sort(spills_.items(), {}, &File::spill);
}

void DiskBlocks::sort(std::size_t run, const std::function<Block*(const BlockName&)>& in_memory) {
  SharedVector<Entry>& entries = entries_.at(run);
  // A data file's copy comes first, since the next checkpoint can keep that.
  std::ranges::sort(entries.items(), {}, [&](const Entry& entry) {
    return std::tuple(entry.name, is_spilled(entry), std::uint32_t{entry.file});
  });
  entries.truncate(entries.size() - std::ranges::unique(entries.items(), {}, &Entry::name).size());
  for (Entry& entry : entries.items()) entry.block = in_memory(entry.name);
}

// Reads the rest of the block's record, without keeping it.
Block* DiskBlocks::find_made(ThreadContext& context, RecordReader& in, const BlockName& name) {
  const std::size_t bytes = in.left();
  XXH3_state_t hash{};
  XXH3_128bits_reset(&hash);
  for (std::vector<std::byte> some(std::min(bytes, hashed_bytes)); in.left() != 0;) {
    some.resize(std::min(some.size(), in.left()));
    in.read(some);
    XXH3_128bits_update(&hash, some.data(), some.size());
  }
  in.end();
  return SharedBuffers(context).adopt_made(XXH3_128bits_digest(&hash), bytes, name);
}

Block& DiskBlocks::make_stub(ThreadContext& context, const Entry& entry) {
  StoreFile*& used = files_.items()[entry.file].used;
  std::unique_lock hold(lock_);
  if (used == nullptr) used = BlockStore(context).use_saved(entry.file);
  hold.unlock();
  return Stubs(context).create(entry.name, entry.bytes, *used, block_place({entry.offset, entry.index}));
}

Block& DiskBlocks::read(ThreadContext& context, const Entry& entry, bool may_be_cold) {
  const File& file = files_.items()[entry.file];
  const RecordFile records = file.record_file();
  const auto open = [&] {
    RecordReader in(*context.domain().attempt.disk, records, {entry.offset, entry.index});
    in.expect(block_head_bytes + entry.bytes);
    begin_block_record(in, entry.name);
    return in;
  };
  Block& block = *blaming(records.name, [&] {
    if (prefers_made_ && SharedBuffers(context).may_have_made(std::bit_width(entry.bytes))) {
      RecordReader in = open();
      if (Block* const made = find_made(context, in, entry.name)) return made;
    }
    if (may_be_cold && !is_spilled(entry)) return &make_stub(context, entry);
    RecordReader in = open();
    return &read_block_contents(context, in, entry.name);
  });
  if (file.adopted != nullptr) block.spilled_in.store(file.adopted->number, std::memory_order_relaxed);
  if (!is_spilled(entry)) block.saved = {entry.file, entry.index};
  if (!context.domain().alone()) SharedBuffers(context).list(block);
  return block;
}

DiskBlocks::Entry& DiskBlocks::entry_of(const BlockName& name) const {
  const std::span<Entry> run = entries_.at(run_of(name)).items();
  const auto found = std::ranges::lower_bound(run, name, {}, &Entry::name);
  if (found == run.end() || found->name != name) throw Malformed("it names a block that no file has");
  return *found;
}

Block& DiskBlocks::find_or_stub(ThreadContext& context, const BlockName& name) {
  // A stub would keep its file, and so take memory twice.
  return find(context, name, !context.domain().attempt.disk->is_in_memory());
}

Block& DiskBlocks::find(ThreadContext& context, const BlockName& name) {
  Block& found = find(context, name, false);
  if (!is_stub(found)) return found;
  context.release(found);  // its entry still holds it
  return BlockStore(context).read(found);
}

Block& DiskBlocks::find(ThreadContext& context, const BlockName& name, bool may_be_cold) {
  Entry& entry = entry_of(name);
  std::unique_lock hold(lock_);
  // There may be no room for two.
  while (entry.is_being_read != 0) {
    hold.unlock();
    context.domain().clock.sleep(nap);
    hold.lock();
  }
  if (entry.block != nullptr) return *ThreadContext::retain(*entry.block);

  sweep_before(context, std::size_t{1} << std::bit_width(entry.bytes));
  entry.is_being_read = 1;
  const Entry wanted = entry;
  hold.unlock();
  Block* block = nullptr;
  std::exception_ptr problem;
  try {
    block = &read(context, wanted, may_be_cold);
  } catch (...) {
    problem = std::current_exception();
  }
  hold.lock();
  entry.is_being_read = 0;
  if (problem) std::rethrow_exception(problem);
  entry.block = ThreadContext::retain(*block);
  if (!is_spilled(entry)) return *block;
  // Other replays may want the same block for as long as this one keeps it.
  *borrowed_.extend(context) = &entry;
  borrowed_bytes_ += block->size;
  return *block;
}

void DiskBlocks::sweep_before(ThreadContext& context, std::size_t bytes) {
  const bool is_due = borrowed_bytes_ + bytes >= next_sweep_bytes_;
  if (!is_due && !spares_any_) return;
  const Budget& budget = context.domain().budget;
  const bool has_room = budget.used() + bytes <= budget.tight();
  if (!is_due && has_room) return;
  spares_any_ = false;
  const auto dropped = std::ranges::remove_if(borrowed_.items(), [&](Entry* entry) {
    if (entry->block->references.load() != 1) return false;
    if (has_room && entry->was_swept != 0) {
      spares_any_ = true;
      return false;
    }
    entry->was_swept = 1;
    borrowed_bytes_ -= entry->block->size;
    context.release(*std::exchange(entry->block, nullptr));
    return true;
  });
  borrowed_.truncate(borrowed_.size() - dropped.size());
  next_sweep_bytes_ = borrowed_bytes_ + std::max(least_sweep_bytes, borrowed_bytes_ / 16);
}

void DiskBlocks::sweep(ThreadContext& context, std::size_t bytes) {
  const std::lock_guard hold(lock_);
  sweep_before(context, bytes);
}

void DiskBlocks::uncache(ThreadContext& context, Block& block) {
  const std::lock_guard hold(lock_);
  if (block.references.load() != 2) return;
  const auto newest_first = std::views::reverse(borrowed_.items());
  const auto found = std::ranges::find(newest_first, &block, &Entry::block);
  if (found == newest_first.end()) return;
  std::exchange(*found, newest_first.front())->block = nullptr;
  borrowed_.truncate(borrowed_.size() - 1);
  borrowed_bytes_ -= block.size;
  next_sweep_bytes_ -= std::min(next_sweep_bytes_, block.size);
  context.release(block);
}

Spill& DiskBlocks::spill(ThreadContext& context, const BlockName& name) {
  const std::lock_guard hold(lock_);
  const auto named = std::ranges::equal_range(spills_.items(), name, {}, &File::spill);
  if (named.empty()) throw Malformed("it names a history that no file has");
  File* const found = named.front();
  Spills all(context);
  if (found->adopted != nullptr) return all.retain(*found->adopted);
  const RecordFile records = found->record_file();
  found->adopted = blaming(records.name, [&] { return &all.adopt(name, records); });
  found->adopted->saved_file = static_cast<std::uint32_t>(found - files_.items().data());
  return *found->adopted;
}

void DiskBlocks::release(ThreadContext& context, std::size_t run) {
  for (const Entry& entry : entries_.at(run).items()) {
    if (entry.block != nullptr) context.release(*entry.block);
  }
  entries_.at(run).free(context);
}

void DiskBlocks::clear(ThreadContext& context) {
  for (const File& file : files_.items()) {
    if (file.used != nullptr) Stubs(context).stop_using(*file.used);
  }
  files_.free(context);
  spills_.free(context);
  borrowed_.free(context);
}

}  // namespace troth::runtime
