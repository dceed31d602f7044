#include "runtime/task/spill.hpp"

#include <fmt/format.h>

namespace troth::runtime {

std::string Spills::file_name(std::uint32_t number) const {
  return fmt::format("{:08x}-{}.spill", context_.domain().space, number);
}

Spill& Spills::add(std::uint32_t number, const BlockName& name, const RecordFile& file) {
  Spill& spill = *context_.create<Spill>();
  spill = {name, file.seed, file.bytes, file.records, number};
  const std::lock_guard hold(all_.lock);
  spill.older = std::exchange(all_.newest_spill, &spill);
  return spill;
}

Spill& Spills::write(std::span<Block* const> blocks) {
  Disk& disk = *context_.domain().attempt.disk;
  const std::uint32_t number = ++all_.last_spill;
  RecordWriter out(disk, RecordFile::named(file_name(number)));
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
  context_.deallocate(&spill, sizeof spill);
}

}  // namespace troth::runtime
