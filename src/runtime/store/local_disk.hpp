// A folder of the real file system.
#pragma once

#include <filesystem>
#include <memory>

#include "runtime/domain/disk.hpp"

namespace troth::runtime {

enum class Pages { at_once, on_demand };

// Maps a whole file for reading. Throws std::system_error.
std::shared_ptr<const Bytes> map_file(const std::filesystem::path& path, Pages pages = Pages::at_once);

// As Disk::read(). The path is for the error.
std::size_t read_at(int descriptor, std::uint64_t offset, std::span<std::byte> into,
                    const std::filesystem::path& path);

class LocalDisk : public Disk {
 public:
  // append() fails rather than leave less than `spare_bytes` free.
  explicit LocalDisk(std::filesystem::path folder, std::size_t spare_bytes = 0)
      : folder_(std::move(folder)), spare_bytes_(spare_bytes) {}

  void append(const std::string& name, Bytes bytes) override;
  std::size_t read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) override;
  Reader reader_of(const std::string& name) override;
  void expect_read(const std::string& name, std::uint64_t offset, std::size_t bytes) noexcept override;
  void link(const std::string& name, const std::string& new_name) override;
  void remove(const std::string& name) override;
  [[nodiscard]] std::string place() const override { return folder_; }
  [[nodiscard]] std::uint64_t room() const override {
    return std::max<std::uint64_t>(std::filesystem::space(folder_).available, spare_bytes_) - spare_bytes_;
  }

 private:
  std::filesystem::path folder_;
  std::size_t spare_bytes_;
};

}  // namespace troth::runtime
