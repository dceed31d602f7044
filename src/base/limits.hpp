// How much of its machine this process may use.
#pragma once

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <system_error>
#include <vector>

#include "base/affinity.hpp"
#include "base/environment.hpp"

namespace troth {

// The limits of a process's control groups, of either version, and of every group above them.
class ControlGroups {
 public:
  explicit ControlGroups(std::filesystem::path membership = "/proc/self/cgroup",
                         std::filesystem::path mount = "/sys/fs/cgroup")
      : membership_(std::move(membership)), mount_(std::move(mount)) {}

  [[nodiscard]] std::uint64_t memory_bytes() const {
    std::uint64_t least = UINT64_MAX;
    for (const std::filesystem::path& group : folders("memory")) {
      for (const char* const name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
        if (std::uint64_t bytes = 0; std::ifstream(group / name) >> bytes) least = std::min(least, bytes);
      }
    }
    return least;
  }

  // Its line "oom_kill COUNT" counts the processes that the kernel has killed for lack of memory: those of
  // the nearest group that has a count, or else of the machine.
  [[nodiscard]] std::filesystem::path file_of_kills() const {
    for (const std::filesystem::path& group : folders("memory")) {
      for (const char* const name : {"memory.events", "memory.oom_control"}) {
        if (std::ifstream(group / name)) return group / name;
      }
    }
    return "/proc/vmstat";
  }

  // The CPU quota, rounded up.
  [[nodiscard]] std::uint32_t cores() const {
    std::int64_t least = UINT32_MAX;
    for (const std::filesystem::path& group : folders("cpu")) {
      std::int64_t quota = 0;
      std::int64_t period = 0;
      if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
        std::ifstream(group / "cpu.cfs_quota_us") >> quota;
        std::ifstream(group / "cpu.cfs_period_us") >> period;
      }
      if (quota > 0 && period > 0) least = std::min(least, (quota + period - 1) / period);
    }
    return static_cast<std::uint32_t>(least);
  }

 private:
  // Each line of the membership is "number:controllers:path", and version 2 names no controllers.
  [[nodiscard]] std::vector<std::filesystem::path> folders(const std::string& controller) const {
    std::vector<std::filesystem::path> found;
    std::ifstream lines(membership_);
    for (std::string number, controllers, path;
         std::getline(std::getline(std::getline(lines, number, ':'), controllers, ':'), path);) {
      if (!controllers.empty() && (',' + controllers + ',').find(',' + controller + ',') == std::string::npos)
        continue;
      for (std::filesystem::path group = path;; group = group.parent_path()) {
        found.push_back(mount_ / controllers / group.relative_path());
        if (!group.has_relative_path()) break;
      }
    }
    return found;
  }

  std::filesystem::path membership_;
  std::filesystem::path mount_;
};

// What Slurm has allotted on this node, which a site without control groups does not enforce.
struct SlurmAllotment {
  static std::uint64_t cores() { return std::min(number("CPUS_PER_TASK"), number("CPUS_ON_NODE")); }

  static std::uint64_t memory_bytes() {
    const std::uint64_t mebibytes = number("MEM_PER_NODE") != none
                                        ? number("MEM_PER_NODE")
                                        : std::min(none, number("MEM_PER_CPU") * cores());
    return mebibytes << 20;
  }

 private:
  static constexpr std::uint64_t none = UINT32_MAX;

  // 0, as in --mem=0, also means no limit.
  static std::uint64_t number(std::string name) {
    const char* const text =
        variable("SLURMD_NODENAME") != nullptr ? variable(name.insert(0, "SLURM_")) : nullptr;
    const std::uint64_t value = text != nullptr ? std::strtoull(text, nullptr, 10) : 0;
    return value != 0 ? std::min(value, none) : none;
  }
};

[[nodiscard]] inline AffinityMask allowed_cpus() {
  AffinityMask allowed;
  if (!allowed.read())
    throw std::system_error(errno, std::generic_category(), "cannot read the affinity mask");
  return allowed;
}

[[nodiscard]] inline std::uint32_t usable_cores() {
  return std::min(
      {allowed_cpus().count(), ControlGroups().cores(), static_cast<std::uint32_t>(SlurmAllotment::cores())});
}

[[nodiscard]] inline std::uint64_t usable_memory_bytes() {
  return std::min({static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE)),
                   ControlGroups().memory_bytes(), SlurmAllotment::memory_bytes()});
}

// Whether the files in a folder take memory that the kernel cannot free.
[[nodiscard]] inline bool lies_in_memory(const std::filesystem::path& folder) {
  struct statfs found {};
  return statfs(folder.c_str(), &found) == 0 && (found.f_type == TMPFS_MAGIC || found.f_type == RAMFS_MAGIC);
}

// The rest is for the kernel, the keeper, and the pages of checkpoints on their way to disk.
[[nodiscard]] inline std::uint64_t default_budget(std::uint64_t memory_bytes) {
  return memory_bytes / 10 * 8;
}

}  // namespace troth
