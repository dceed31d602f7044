#include "runtime/store/memory_disk.hpp"

#include <fmt/format.h>

#include "launch/memory_room.hpp"

namespace troth::runtime {

void MemoryDisk::follow_heap(std::size_t resident_bytes, bool may_delete) {
  const std::uint64_t step = share_bytes_ / 128 + 1;
  const std::uint64_t left = (share_bytes_ - std::min(share_bytes_, resident_bytes)) / step * step;
  if (const std::pair now(left, may_delete); std::exchange(followed_, now) == now) return;
  launch::mark_memory_room(place(), domain_, left);
  if (!may_delete || launch::memory_room(place()) >= 0) return;
  std::error_code ignored;
  for (const auto& file : std::filesystem::directory_iterator(place(), ignored)) {
    if (file.path().extension() == ".data") remove(file.path().filename());
  }
}

void MemoryDisk::require_memory_for(std::uint64_t bytes) const {
  if (const std::int64_t room = launch::memory_room(place()); std::cmp_less(room, bytes)) {
    throw std::runtime_error(fmt::format(
        "{} is in memory, of which the job leaves it {} MiB too little; give a --checkpoint-dir on a disk",
        place(), ((static_cast<std::int64_t>(bytes) - room) >> 20) + 1));
  }
}

}  // namespace troth::runtime
