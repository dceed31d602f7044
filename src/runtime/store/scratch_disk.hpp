// The disk of a direct run, which has no folder. Its files are ranges of one that has no name, so nothing is
// left however the run ends. Processes that are forked later share it.
#pragma once

#include <filesystem>

#include "memory/heap.hpp"
#include "runtime/domain/disk.hpp"

namespace troth::runtime {

class ScratchDisk final : public Disk {
 public:
  // It leaves `spare_bytes` free. If the folder takes no file, it has no room.
  ScratchDisk(const std::filesystem::path& folder, std::uint64_t spare_bytes);
  ~ScratchDisk() override;
  ScratchDisk(const ScratchDisk&) = delete;
  ScratchDisk& operator=(const ScratchDisk&) = delete;

  // Requires: one file is written at a time.
  void append(const std::string& name, Bytes bytes) override;
  std::size_t read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) override;
  void expect_read(const std::string& name, std::uint64_t offset, std::size_t bytes) noexcept override;
  void link(const std::string& name, const std::string& new_name) override;
  void remove(const std::string& name) override;
  [[nodiscard]] std::uint64_t room() const override;
  [[nodiscard]] bool is_in_memory() const override { return is_in_memory_; }
  [[nodiscard]] std::string place() const override { return folder_.string() + ", which TMPDIR chooses,"; }

 private:
  struct Range;
  struct Table;

  // An empty one if there is no such file.
  [[nodiscard]] Range range_of(const std::string& name) const;

  const std::filesystem::path folder_;
  const std::uint64_t spare_bytes_;
  const bool is_in_memory_;
  const memory::Mapping mapping_;
  Table& table_;
  int descriptor_;
};

}  // namespace troth::runtime
