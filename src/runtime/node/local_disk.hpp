// A folder of the real file system.
#pragma once

#include <filesystem>

#include "runtime/job/host.hpp"

namespace troth::runtime {

// Maps a whole file for reading. Throws std::system_error.
std::shared_ptr<const Bytes> map_file(const std::filesystem::path& path);

class LocalDisk final : public Disk {
 public:
  // append() fails rather than leave less than `spare_bytes` free.
  explicit LocalDisk(std::filesystem::path folder, std::size_t spare_bytes = 0)
      : folder_(std::move(folder)), spare_bytes_(spare_bytes) {}

  void append(const std::string& name, Bytes bytes) override;
  std::shared_ptr<const Bytes> read(const std::string& name) override { return map_file(folder_ / name); }
  void remove(const std::string& name) override;

 private:
  std::filesystem::path folder_;
  std::size_t spare_bytes_;
};

}  // namespace troth::runtime
