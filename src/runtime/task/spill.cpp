#include "runtime/task/spill.hpp"

#include <fmt/format.h>

namespace troth::runtime {
namespace {

// A coroutine may run for days, and its history is copied to other machines too. So histories get half as
// much disk as the budget has memory, or this if it is more, and never over a quarter of the room.
constexpr std::uint64_t least_disk_bytes = std::uint64_t{3} << 29;
constexpr std::uint64_t share_of_room = 4;

}  // namespace

std::string Spills::file_name(std::uint32_t number) const {
  return fmt::format("{:08x}-{}.spill", context_.domain().space, number);
}

Spill& Spills::add(std::uint32_t number, const BlockName& name, const RecordFile& file) {
  Spill& spill = *context_.create<Spill>();
  spill = {name, file.seed, file.bytes, file.records, number};
  all_.spilled_bytes.fetch_add(file.bytes);
  const std::lock_guard hold(all_.lock);
  spill.older = std::exchange(all_.newest_spill, &spill);
  return spill;
}

Spill& Spills::write(std::span<Block* const> blocks) {
  Disk& disk = *context_.domain().attempt.disk;
  const std::uint64_t spilled = all_.spilled_bytes.load();
  std::uint64_t wanted = spilled;
  for (const Block* const block : blocks) wanted += block->size;
  if (wanted > std::max(context_.domain().budget.limit() / 2, least_disk_bytes) ||
      wanted > (disk.free_bytes() + spilled) / share_of_room) {
    throw std::length_error("histories have had their share of the disk");
  }
  const std::uint32_t number = ++all_.last_spill;
  RecordWriter out(disk, RecordFile::named(file_name(number), context_.domain().clock.now()));
  try {
    for (Block* const block : blocks)
      write_block_record(out, context_.name_of(*block), {block->data(), block->size});
    out.flush();
  } catch (...) {
    disk.remove(out.file().name);
    throw;
  }
  Spill& spill = add(number, context_.new_name(), out.file());
  for (Block* const block : blocks) block->spilled_in.store(number, std::memory_order_relaxed);
  return spill;
}

Spill& Spills::adopt(const BlockName& name, const RecordFile& file) {
  const std::uint32_t number = ++all_.last_spill;
  context_.domain().attempt.disk->link(file.name, file_name(number));
  return add(number, name, file);
}

Spill* Spills::holding(const Block& block) {
  const std::uint32_t number = block.spilled_in.load(std::memory_order_relaxed);
  if (number == 0) return nullptr;
  const std::lock_guard hold(all_.lock);
  Spill* spill = all_.newest_spill;
  while (spill != nullptr && spill->number != number) spill = spill->older;
  if (spill != nullptr) ++spill->references;
  return spill;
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
    Spill** link = &all_.newest_spill;
    while (*link != &spill) link = &(*link)->older;
    *link = spill.older;
  }
  context_.domain().attempt.disk->remove(file_name(spill.number));
  all_.spilled_bytes.fetch_sub(spill.bytes);
  context_.deallocate(&spill, sizeof spill);
}

}  // namespace troth::runtime
