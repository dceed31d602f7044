#include "runtime/store/spill.hpp"

#include <fmt/format.h>

#include "launch/copies.hpp"
#include "launch/launch.hpp"

namespace troth::runtime {
namespace {

// Half of a disk is for what tasks write, and for other jobs. With several domains, half of the rest is for
// the copies of another's histories.
constexpr std::uint64_t lone_share_of_disk = 2;
constexpr std::uint64_t share_of_disk = 4;
// A checkpoint keeps a history's files until the next has been written beside them. For that, histories leave
// this many budgets free, or one part in this many of the room if that is less.
constexpr std::uint64_t spared_budgets = 2;
constexpr std::uint64_t spared_share = 4;
// A file stays for as long as any history that has a block in it, so those that are shared are kept small.
constexpr std::uint64_t shared_file_bytes = std::uint64_t{1} << 20;
// Spills in memory take at most this share of the budget, and only while under half of it is in use.
constexpr std::size_t unwritten_share = 4;
constexpr std::chrono::microseconds nap{200};
constexpr const char* no_room = "the disk has no room for the histories of coroutines";

std::size_t bytes_of(std::span<Block* const> blocks) {
  std::size_t bytes = 0;
  for (const Block* const block : blocks) bytes += block->size;
  return bytes;
}

std::uint64_t room_for_histories(const Domain& domain) {
  return domain.attempt.disk->room() + domain.histories.spilled_bytes.load();
}

bool disk_has_room(const Domain& domain, std::uint64_t bytes) {
  const std::uint64_t room = domain.attempt.disk->room();
  const std::uint64_t spilled = domain.histories.spilled_bytes.load();
  const std::uint64_t spared =
      std::min(spared_budgets * domain.budget.limit(), (room + spilled) / spared_share);
  // In a large attempt a disk has the copies of three or four others, and must still have a share left.
  const std::uint64_t share =
      std::max(share_of_disk, launch::partners_wanted(domain.attempt.topology.domains()) + 2);
  return bytes + spared <= room && spilled + bytes <= (launch::spare_disk_bytes + room + spilled) /
                                                          (domain.alone() ? lone_share_of_disk : share);
}

}  // namespace

// Room that other histories have left does not count, since they would take it again.
bool missing_histories_would_fit(const Domain& domain) {
  const std::uint64_t missing = domain.histories.missing_bytes.load();
  try {
    return missing != 0 && room_for_histories(domain) >= domain.histories.refusing_bytes.load() + missing &&
           disk_has_room(domain, 2 * missing);
  } catch (const std::exception&) {
    return false;
  }
}

std::string Spills::file_name(std::uint32_t number) const {
  return fmt::format("{:08x}-{}.spill", context_.domain().space, number);
}

Spill& Spills::add(const BlockName& name) {
  Spill& spill = *context_.create<Spill>();
  spill.name = name;
  const std::lock_guard hold(all_.lock);
  spill.number = ++all_.last_spill;
  all_.spills.push_back(spill);
  return spill;
}

Spill& Spills::begin_writing(bool shares) {
  if (shares) {
    const std::lock_guard hold(all_.lock);
    for (Spill* const spill : all_.open) {
      if (spill == nullptr || spill->number <= all_.last_sealed || spill->is_being_written) continue;
      spill->is_being_written = true;
      ++spill->references;
      return *spill;
    }
  }
  // No cut can have it until its first write has ended.
  return add(context_.new_name());
}

void Spills::end_writing(Spill& spill, bool takes_more) {
  const std::lock_guard hold(all_.lock);
  spill.is_being_written = false;
  std::ranges::replace(all_.open, &spill, nullptr);
  const auto vacant = std::ranges::find(all_.open, nullptr);
  if (takes_more && spill.number > all_.last_sealed && vacant != all_.open.end()) *vacant = &spill;
}

void Spills::seal() {
  write_unwritten();
  std::unique_lock hold(all_.lock);
  all_.last_sealed = all_.last_spill;
  for (Spill*& spill : all_.open) {
    while (spill != nullptr && spill->number <= all_.last_sealed && spill->is_being_written) {
      hold.unlock();
      context_.domain().clock.sleep(nap);
      hold.lock();
    }
    if (spill != nullptr && spill->number <= all_.last_sealed) spill = nullptr;
  }
}

void Spills::note_refusal() { all_.refusing_bytes.store(room_for_histories(context_.domain())); }

bool Spills::is_memory_wanted() const {
  const Domain& domain = context_.domain();
  return domain.budget.firm() > domain.budget.limit() / 2 ||
         domain.budget.held_tasks() + domain.uplink.deferred() != 0;
}

void Spills::append(Spill& spill, std::span<Block* const> blocks) {
  const Domain& domain = context_.domain();
  const std::string name = file_name(spill.number);
  if (spill.records == 0) spill.seed = RecordFile::named(name, domain.clock.now()).seed;
  RecordWriter out(*domain.attempt.disk, {name, spill.seed, spill.bytes, spill.records});
  for (Block* const block : blocks)
    write_block_record(out, context_.name_of(*block), {block->data(), block->size});
  out.flush();
  all_.spilled_bytes.fetch_add(out.file().bytes - std::exchange(spill.bytes, out.file().bytes));
  spill.records = out.file().records;
}

Spill& Spills::write(std::span<Block* const> blocks) {
  const bool shares = bytes_of(blocks) < shared_file_bytes / 4;
  const bool has_room = disk_has_room(context_.domain(), bytes_of(blocks));
  if (!has_room) note_refusal();
  Spill& spill = has_room ? begin_writing(shares) : keep_in_memory(blocks);
  if (has_room) {
    try {
      append(spill, blocks);
    } catch (...) {
      // Nobody reads past the earlier records.
      end_writing(spill, false);
      release(spill);
      note_refusal();
      throw;
    }
    end_writing(spill, shares && spill.bytes < shared_file_bytes);
  }
  for (Block* const block : blocks) block->spilled_in.store(spill.number, std::memory_order_relaxed);
  return spill;
}

Spill& Spills::keep_in_memory(std::span<Block* const> blocks) {
  const std::size_t bytes = bytes_of(blocks);
  if (all_.unwritten_bytes.load() + bytes > context_.domain().budget.limit() / unwritten_share ||
      is_memory_wanted())
    throw std::length_error(no_room);
  SharedVector<Block*> kept;
  for (Block* const block : blocks) *kept.extend(context_) = ThreadContext::retain(*block);
  Spill& spill = add(context_.new_name());
  all_.unwritten_bytes.fetch_add(bytes);
  const std::lock_guard hold(all_.lock);
  spill.unwritten = kept;
  spill.state = Spill::State::in_memory;
  return spill;
}

Spill* Spills::take_unwritten(std::uint32_t number) {
  if (all_.unwritten_bytes.load() == 0) return nullptr;
  const std::lock_guard hold(all_.lock);
  const auto found = std::find_if(all_.spills.upper_bound(number), all_.spills.end(), [](const Spill& spill) {
    return spill.state == Spill::State::in_memory && !spill.is_being_written;
  });
  if (found == all_.spills.end()) return nullptr;
  found->is_being_written = true;
  ++found->references;
  return &*found;
}

void Spills::free_unwritten(SharedVector<Block*> blocks) {
  if (blocks.empty()) return;
  all_.unwritten_bytes.fetch_sub(bytes_of(blocks.items()));
  for (Block* const block : blocks.items()) context_.release(*block);
  blocks.free(context_);
}

// Ends what take_unwritten() began.
void Spills::leave_memory(Spill& spill, Spill::State state) {
  if (state == Spill::State::lost) {
    spill.lost_bytes = bytes_of(spill.unwritten.items());
    all_.missing_bytes.fetch_add(spill.lost_bytes);
    context_.domain().cut.unsavable.fetch_add(1);
  }
  std::unique_lock hold(all_.lock);
  spill.state = state;
  spill.is_being_written = false;
  const SharedVector<Block*> blocks = std::exchange(spill.unwritten, {});
  hold.unlock();
  free_unwritten(blocks);
  release(spill);
}

void Spills::write_unwritten() {
  for (std::uint32_t number = 0; Spill* const spill = take_unwritten(number);) {
    number = spill->number;
    try {
      if (!disk_has_room(context_.domain(), bytes_of(spill->unwritten.items())))
        throw std::length_error(no_room);
      append(*spill, spill->unwritten.items());
    } catch (...) {
      context_.domain().attempt.disk->remove(file_name(number));
      end_writing(*spill, false);
      release(*spill);
      throw;
    }
    leave_memory(*spill, Spill::State::on_disk);
  }
}

void Spills::give_up_if_in_the_way() {
  if (all_.unwritten_bytes.load() == 0 || !is_memory_wanted()) return;
  for (std::uint32_t number = 0; Spill* const spill = take_unwritten(number);) {
    number = spill->number;
    leave_memory(*spill, Spill::State::lost);
  }
  context_.trim();
}

bool Spills::is_any_lost(std::span<Spill* const> spills) const {
  if (context_.domain().cut.unsavable.load() == 0) return false;
  const std::lock_guard hold(all_.lock);
  return std::ranges::count(spills, Spill::State::lost, &Spill::state) != 0;
}

bool Spills::is_on_disk(const Spill& spill) const {
  const std::lock_guard hold(all_.lock);
  return spill.state == Spill::State::on_disk;
}

Spill& Spills::adopt(const BlockName& name, const RecordFile& file) {
  Spill& spill = add(name);
  spill.seed = file.seed;
  spill.bytes = file.bytes;
  spill.records = file.records;
  all_.spilled_bytes.fetch_add(file.bytes);
  context_.domain().attempt.disk->link(file.name, file_name(spill.number));
  return spill;
}

Spill* Spills::holding(const Block& block) {
  const std::uint32_t number = block.spilled_in.load(std::memory_order_relaxed);
  if (number == 0) return nullptr;
  const std::lock_guard hold(all_.lock);
  const auto spill = all_.spills.find(number);
  if (spill == all_.spills.end() || spill->state == Spill::State::lost) return nullptr;
  ++spill->references;
  return &*spill;
}

Spill& Spills::retain(Spill& spill) {
  const std::lock_guard hold(all_.lock);
  ++spill.references;
  return spill;
}

void Spills::release(Spill& spill) {
  {
    const std::lock_guard hold(all_.lock);
    if (--spill.references != 0) return;
    all_.spills.erase(all_.spills.iterator_to(spill));
    std::ranges::replace(all_.open, &spill, nullptr);
  }
  context_.domain().attempt.disk->remove(file_name(spill.number));
  all_.spilled_bytes.fetch_sub(spill.bytes);
  all_.missing_bytes.fetch_sub(spill.lost_bytes);
  free_unwritten(spill.unwritten);
  if (spill.state == Spill::State::lost) context_.domain().cut.unsavable.fetch_sub(1);
  context_.deallocate(&spill, sizeof spill);
}

}  // namespace troth::runtime
