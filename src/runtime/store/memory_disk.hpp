// A folder of checkpoints that is itself in memory. Checkpoints only save time, so they get what the heap
// leaves of the domain's share of the machine; see launch/memory_room.hpp.
#pragma once

#include "launch/launch.hpp"
#include "runtime/store/local_disk.hpp"

namespace troth::runtime {

class MemoryDisk final : public LocalDisk {
 public:
  explicit MemoryDisk(const launch::Launch& launch)
      : LocalDisk(launch.checkpoint_dir, launch::spare_disk_bytes),
        domain_(launch.domain),
        share_bytes_(launch.share_bytes != 0 ? launch.share_bytes : launch.memory_bytes) {}

  [[nodiscard]] bool is_in_memory() const override { return true; }
  void follow_heap(std::size_t resident_bytes, bool may_delete) override;
  void require_memory_for(std::uint64_t bytes) const override;

 private:
  const std::uint32_t domain_;
  const std::uint64_t share_bytes_;
  std::pair<std::uint64_t, bool> followed_{UINT64_MAX, false};
};

}  // namespace troth::runtime
