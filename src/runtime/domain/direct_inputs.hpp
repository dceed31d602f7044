// The files that a direct run has taken as inputs, in any of its processes, whatever their names.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <filesystem>

#include "memory/heap.hpp"

namespace troth::runtime {

// A set of hashes of device and inode. Any thread may use it. It errs only towards "is an input".
class DirectInputs {
 public:
  // A path that leads nowhere is passed over.
  void add(const std::filesystem::path& path) {
    const std::uint64_t key = key_of(path);
    for (std::size_t probe = 0; key != 0 && probe < most_probes; ++probe) {
      std::uint64_t found = 0;
      if (slot(key, probe).compare_exchange_strong(found, key) || found == key) return;
    }
  }

  [[nodiscard]] bool contains(const std::filesystem::path& path) const {
    const std::uint64_t key = key_of(path);
    if (key == 0) return false;
    for (std::size_t probe = 0; probe < most_probes; ++probe) {
      const std::uint64_t found = slot(key, probe).load();
      if (found == key || found == 0) return found == key;
    }
    return true;  // add() may have found no room for it
  }

 private:
  static constexpr std::size_t slots = std::size_t{1} << 22;  // only the pages that are used take memory
  static constexpr std::size_t most_probes = 512;

  static std::uint64_t key_of(const std::filesystem::path& path) {
    struct stat status {};
    if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return 0;
    constexpr std::uint64_t odd = 0x9E3779B97F4A7C15;
    return std::max<std::uint64_t>(1, (status.st_dev * odd + status.st_ino) * odd);
  }

  [[nodiscard]] std::atomic<std::uint64_t>& slot(std::uint64_t key, std::size_t probe) const {
    return reinterpret_cast<std::atomic<std::uint64_t>*>(
        mapping_.bytes().data())[((key >> 32) + probe) % slots];
  }

  memory::Mapping mapping_{slots * sizeof(std::uint64_t), true};
};

}  // namespace troth::runtime
