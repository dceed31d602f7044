#include "runtime/task/spill.hpp"

#include <fmt/format.h>

namespace troth::runtime {
namespace {

// A checkpoint keeps a history's files until the next has been written beside them. For that, histories leave
// this many budgets free, or one part in this many of the room if that is less.
constexpr std::uint64_t spared_budgets = 2;
constexpr std::uint64_t spared_share = 4;
// A file stays for as long as any history that has a block in it, so those that are shared are kept small.
constexpr std::uint64_t shared_file_bytes = std::uint64_t{1} << 20;
constexpr std::chrono::microseconds nap{200};

}  // namespace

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

Spill& Spills::write(std::span<Block* const> blocks) {
  Disk& disk = *context_.domain().attempt.disk;
  const std::uint64_t room = disk.room();
  const std::uint64_t spared = std::min(spared_budgets * context_.domain().budget.limit(),
                                        (room + all_.spilled_bytes.load()) / spared_share);
  std::uint64_t bytes = 0;
  for (const Block* const block : blocks) bytes += block->size;
  if (bytes + spared > room) throw std::length_error("the disk has no room for histories");

  const bool shares = bytes < shared_file_bytes / 4;
  Spill& spill = begin_writing(shares);
  const std::string name = file_name(spill.number);
  if (spill.records == 0) spill.seed = RecordFile::named(name, context_.domain().clock.now()).seed;
  RecordWriter out(disk, {name, spill.seed, spill.bytes, spill.records});
  try {
    for (Block* const block : blocks)
      write_block_record(out, context_.name_of(*block), {block->data(), block->size});
    out.flush();
  } catch (...) {
    // Nobody reads past the earlier records.
    end_writing(spill, false);
    release(spill);
    throw;
  }
  all_.spilled_bytes.fetch_add(out.file().bytes - std::exchange(spill.bytes, out.file().bytes));
  spill.records = out.file().records;
  end_writing(spill, shares && spill.bytes < shared_file_bytes);
  for (Block* const block : blocks) block->spilled_in.store(spill.number, std::memory_order_relaxed);
  return spill;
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
  if (spill == all_.spills.end()) return nullptr;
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
  context_.deallocate(&spill, sizeof spill);
}

}  // namespace troth::runtime
