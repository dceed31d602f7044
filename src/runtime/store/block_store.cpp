#include "runtime/store/block_store.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/store/damaged_file.hpp"
#include "runtime/store/saved_image.hpp"

namespace troth::runtime {
namespace {

// Evicted values take one part in this many of the disk's free space. With several domains, their own
// checkpoint and the copy of another's take about as much again each.
constexpr std::uint64_t lone_evicted_share = 2;
constexpr std::uint64_t evicted_share = 4;

constexpr std::size_t batches_in_budget = 16;
constexpr std::size_t most_batch_bytes = std::size_t{16} << 20;
constexpr std::size_t tolerated_dead_batches = 8;
constexpr std::chrono::microseconds reading_nap{50};

std::uint64_t size_of_all(std::span<Block* const> blocks) {
  std::uint64_t bytes = 0;
  for (const Block* const block : blocks) bytes += block->size;
  return bytes;
}

}  // namespace

std::size_t cold_bytes_of(Store& store, std::span<Parcel* const> parcels) {
  std::size_t bytes = 0;
  boost::unordered_flat_set<const Block*> counted;
  for (Parcel* const parcel : parcels) {
    const ParcelLock hold_parcel(*parcel);
    if (!hold_parcel.is_cold()) continue;
    bytes = std::max<std::size_t>(bytes, 1);
    const std::lock_guard hold_store(store.lock);
    visit_bulk(*parcel, [&](std::size_t /*offset*/, const Slice& slice) {
      if (is_cold(slice) && Stored::of(*slice.owner).block == nullptr && counted.insert(slice.owner).second)
        bytes += slice.owner->size;
    });
  }
  return bytes;
}

std::size_t cold_bytes_of(Store& store, Task& task) {
  if (!store.is_used.load(relaxed)) return 0;
  boost::container::small_vector<Parcel*, 8> cold;
  if (task.arguments != nullptr && is_cold(*task.arguments)) cold.push_back(task.arguments);
  for (const Waiter& waiter : task.awaited()) {
    const Cell& cell = *waiter.cell;
    if (!cell.away && cell.is_set() && is_cold(*cell.value)) cold.push_back(cell.value);
  }
  return cold_bytes_of(store, {cold.data(), cold.size()});
}

void warm_or_keep_here(ThreadContext& context, Task& task) {
  const Domain& domain = context.domain();
  Parcel& arguments = *task.arguments;
  task.spec.flags &= ~TaskSpec::leaving;
  if (task.start_domain == domain.index || !is_cold(arguments)) return;
  // They will be in memory until the other domain has room for them.
  if (domain.budget.used() <= domain.budget.limit() / 2 && BlockStore(context).pin(arguments))
    return context.release(arguments);
  // A marked task may be under way in a group, which only domain 0 can claim or stop.
  const bool may_be_out = domain.attempt.inherits_groups && is_withheld(domain, task.spec);
  if ((task.spec.flags & TaskSpec::pinned) != 0 || may_be_out) task.spec.flags |= TaskSpec::leaving;
  task.start_domain = static_cast<std::uint16_t>(domain.index);
  task.node = any_node;
}

std::size_t BlockStore::batch_bytes() const {
  return std::min(domain_.budget.limit() / batches_in_budget, most_batch_bytes);
}

void BlockStore::noting_damage(const StoreFile& file, const std::function<void(const RecordFile&)>& read) {
  const RecordFile records{stubs_.file_name(file.number), file.seed, file.bytes};
  try {
    blaming(file.is_inherited ? file.saved_name.data() : records.name, [&] { read(records); });
  } catch (const DamagedFile& damage) {
    std::unique_lock hold(store_.lock);
    if (StoreDamage& first = store_.damage; !store_.is_damaged.load()) {
      if (file.is_inherited) first.inherited_file = file.saved_name;
      std::string_view(damage.what()).copy(first.why.data(), first.why.size() - 1);
      first.is_unreadable = damage.unreadable();
      store_.is_damaged.store(true);
    }
    hold.unlock();
    domain_.signals.wake_agent();
    throw;
  }
}

// `use` gets the reader at the block's first byte, and ends the record.
void BlockStore::with_record(Block& stub, const std::function<void(RecordReader&)>& use) {
  std::unique_lock hold(store_.lock);
  StoreFile& file = *Stored::of(stub).file;
  const BlockPlace place = Stored::of(stub).place;
  ++file.users;
  hold.unlock();
  try {
    noting_damage(file, [&](const RecordFile& records) {
      RecordReader in(*domain_.attempt.disk, records, {place.offset, place.index});
      in.expect(block_head_bytes + stub.size);
      begin_block_record(in, context_.name_of(stub));
      if (in.left() != stub.size) throw Malformed("a block's size is damaged");
      use(in);
    });
  } catch (const DamagedFile&) {
    stubs_.stop_using(file);
    throw;
  }
  stubs_.stop_using(file);
}

void BlockStore::check(const StoreFile& file) {
  noting_damage(file, [&](RecordFile records) {
    records.records = file.records;
    check_records(*domain_.attempt.disk, records);
  });
}

Block& BlockStore::read(Block& stub) {
  Stored& stored = Stored::of(stub);
  std::unique_lock hold(store_.lock);
  // There may be no room for two.
  while (stored.is_being_read) {
    hold.unlock();
    domain_.clock.sleep(reading_nap);
    hold.lock();
  }
  if (stored.block != nullptr && retain_if_alive(*stored.block)) return *stored.block;
  stored.is_being_read = true;
  hold.unlock();
  Block* block = nullptr;
  try {
    with_record(
        stub, [&](RecordReader& in) { block = &read_block_contents(context_, in, context_.name_of(stub)); });
  } catch (...) {
    hold.lock();
    stored.is_being_read = false;
    throw;
  }
  block->saved = std::atomic_ref(stub.saved).load(relaxed);
  block->stub.store(ThreadContext::retain(stub), relaxed);
  hold.lock();
  stored.is_being_read = false;
  if (std::exchange(stored.block, block) == nullptr) store_.cold_bytes.fetch_sub(block->size, relaxed);
  store_.read_bytes.fetch_add(block->size, relaxed);
  hold.unlock();
  context_.count_turnover(block->size);
  if (!domain_.alone()) SharedBuffers(context_).list(*block);
  return *block;
}

void BlockStore::copy(Block& block, RecordWriter& out) {
  const BlockName name = context_.name_of(block);
  if (!is_stub(block)) return write_block_record(out, name, {block.data(), block.size});
  // A disk that refuses the copy says nothing against the original.
  std::exception_ptr refusal;
  with_record(block, [&](RecordReader& in) { refusal = out.add_from(block_head(name), in); });
  if (refusal) std::rethrow_exception(refusal);
}

bool BlockStore::pin(Parcel& parcel) {
  if (try_pin(store_, parcel)) return true;
  // From here on no more of it turns cold, but another reader may warm it.
  parcel.references.fetch_add(1);
  boost::container::small_vector<Block*, 4> stubs;
  {
    const ParcelLock hold(parcel);
    visit_bulk(parcel, [&](std::size_t /*offset*/, const Slice& slice) {
      if (is_cold(slice)) stubs.push_back(ThreadContext::retain(*slice.owner));
    });
  }
  boost::container::small_vector<Block*, 4> blocks;
  try {
    for (Block* const stub : stubs) blocks.push_back(&read(*stub));
    ParcelLock hold(parcel);
    auto next = blocks.begin();
    if (hold.is_cold()) {
      rebind_slices(parcel, [&](std::size_t /*offset*/, Slice& slice) {
        if (!is_cold(slice)) return;
        slice.data = pointer_into(**next, offset_in_block(slice));
        std::swap(slice.owner, *next++);
      });
    }
    hold.set_cold(false);
  } catch (const DamagedFile&) {
    parcel.references.fetch_sub(1);
  }
  for (Block* const block : blocks) context_.release(*block);
  for (Block* const stub : stubs) context_.release(*stub);
  note_use(store_, parcel);
  return blocks.size() == stubs.size();
}

void BlockStore::note_saved(std::uint32_t id, const RecordFile& file, std::span<const BlockPlace> places,
                            bool is_inherited) {
  if (places.empty()) return;
  StoreFile& known = *context_.create<StoreFile>();
  known.seed = file.seed;
  known.bytes = file.bytes;
  known.records = file.records;
  known.saved_id = id;
  known.is_inherited = is_inherited;
  file.name.copy(known.saved_name.data(), known.saved_name.size() - 1);
  std::ranges::copy(places, known.places.extend(context_, places.size()));
  const std::lock_guard hold(store_.lock);
  store_.saved_files.insert(known);
}

void BlockStore::forget_saved_unless(const std::function<bool(std::uint32_t)>& stays) {
  std::vector<std::uint32_t> gone;
  {
    const std::lock_guard hold(store_.lock);
    for (const StoreFile& file : store_.saved_files) {
      if (!stays(file.saved_id)) gone.push_back(file.saved_id);
    }
  }
  for (const std::uint32_t id : gone) stubs_.forget_saved(id);
}

// It has no user until its link exists, since that may fail.
StoreFile* BlockStore::use_saved(std::uint32_t id) {
  const auto find = [&] {
    const auto found = store_.saved_files.find(id);
    return found != store_.saved_files.end() ? &*found : nullptr;
  };
  std::unique_lock hold(store_.lock);
  StoreFile* file = find();
  std::uint32_t linked = 0;
  if (file != nullptr && file->users == 0) {
    const auto saved_name = file->saved_name;
    linked = ++store_.last_number;
    hold.unlock();
    domain_.attempt.disk->link(saved_name.data(), stubs_.file_name(linked));
    hold.lock();
    file = find();
  }
  if (file != nullptr && file->users++ == 0) file->number = std::exchange(linked, 0);
  hold.unlock();
  if (linked != 0) domain_.attempt.disk->remove(stubs_.file_name(linked));
  return file;
}

// Gives the block a stub, if a checkpoint's file still has it.
bool BlockStore::find_saved(Block& block) {
  const SavedAt saved = std::atomic_ref(block.saved).load(relaxed);
  StoreFile* file = nullptr;
  try {
    file = use_saved(saved.file);
  } catch (const std::exception&) {
    return false;  // the keeper has deleted an abandoned checkpoint
  }
  if (file == nullptr) return false;
  const auto places = std::ranges::equal_range(file->places.items(), saved.record, {}, &BlockPlace::index);
  const bool has_it = !places.empty();
  if (has_it) stubs_.attach(block, *file, places.front());
  stubs_.stop_using(*file);
  return has_it;
}

// Blocks get stubs in the new file, and stubs move to it.
bool BlockStore::write_file(std::span<Block* const> blocks, std::uint64_t freed_bytes) {
  Disk& disk = *domain_.attempt.disk;
  std::unique_lock hold(store_.lock);
  const std::uint32_t number = ++store_.last_number;
  hold.unlock();
  RecordWriter out(disk, RecordFile::named(stubs_.file_name(number), domain_.clock.now()));
  std::vector<BlockPlace> places;
  const std::uint64_t own = store_.own_bytes.load();
  const std::uint64_t needed = (own - std::min(own, freed_bytes) + size_of_all(blocks)) *
                               (domain_.alone() ? lone_evicted_share : evicted_share);
  try {
    if (disk.room() + own < needed)
      throw std::length_error("evicted values have had their share of the disk");
    for (Block* const block : blocks) {
      places.push_back(block_place(out.place()));
      copy(*block, out);
    }
    out.flush();
  } catch (const std::exception&) {
    disk.remove(out.file().name);
    store_.lacked_disk_bytes.store(needed);
    return false;
  }
  store_.lacked_disk_bytes.store(0);
  StoreFile& file = *context_.create<StoreFile>();
  file.seed = out.file().seed;
  file.bytes = out.file().bytes;
  file.records = out.file().records;
  file.number = number;
  file.users = 1;
  hold.lock();
  store_.own_files.push_back(file);
  store_.own_bytes.fetch_add(file.bytes, relaxed);
  store_.written_bytes.fetch_add(file.bytes, relaxed);
  hold.unlock();
  for (auto place = places.begin(); Block* const block : blocks)
    is_stub(*block) ? stubs_.move(*block, file, *place++) : stubs_.attach(*block, file, *place++);
  stubs_.stop_using(file);
  return true;
}

bool BlockStore::write(std::span<Block* const> blocks) {
  std::vector<Block*> unwritten;
  for (Block* const block : blocks) {
    if (block->stub.load(relaxed) == nullptr && !find_saved(*block)) unwritten.push_back(block);
  }
  while (!unwritten.empty() && !write_file(unwritten, 0)) {
    if (!compact()) return false;
  }
  return true;
}

bool BlockStore::is_sparse() const {
  return store_.own_bytes.load(relaxed) >
         2 * store_.own_live_bytes.load(relaxed) + tolerated_dead_batches * batch_bytes();
}

bool BlockStore::compact() {
  std::vector<StoreFile*> sparse;
  std::vector<Block*> stubs;
  std::uint64_t freed_bytes = 0;
  {
    const std::lock_guard hold(store_.lock);
    for (StoreFile& file : store_.own_files) {
      if (file.live_bytes < file.bytes / 4 * 3) sparse.push_back(&file);
    }
    std::ranges::stable_sort(sparse, {},
                             [](const StoreFile* file) { return 256 * file->live_bytes / file->bytes; });
    for (std::uint64_t moved = 0; StoreFile* const file : sparse) {
      for (Stored& stored : file->stubs) {
        if (retain_if_alive(stored.stub())) stubs.push_back(&stored.stub());
      }
      freed_bytes += file->bytes;
      moved += file->live_bytes;
      if (moved >= batch_bytes() / 2) break;
    }
  }
  const bool moved = !stubs.empty() && write_file(stubs, freed_bytes);
  for (Block* const stub : stubs) context_.release(*stub);
  return moved;
}

}  // namespace troth::runtime
