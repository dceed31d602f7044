// Finds out whether two keepers' folders lie on one file system, where a result's two copies would be lost
// together. One keeper makes a file of a random name, and the other seeks it on its own file system.
//
// A file that shows proves that they share. One that does not proves nothing, and nothing could. But two
// folders may look as if they shared, and then only the user can say that they do not.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "control/caller.hpp"
#include "control/files.hpp"

namespace troth::keeper {

// Keepers under one kernel are one machine standing in for several, unless a launcher was given them as hosts
// and found other names on them. Such a cluster has one disk by the user's choice.
class HostCensus {
 public:
  void add(const Member& member);
  [[nodiscard]] bool has_one_kernel() const { return kernels_.size() < 2; }
  [[nodiscard]] bool is_one_machine() const { return has_one_kernel() && hosts_.size() < 2; }

 private:
  std::set<std::string> kernels_;
  std::set<std::string> hosts_;
};

// Remembers each answer for as long as both keepers run. Thread-safe.
class DiskPairs {
 public:
  enum class Kinship : std::uint8_t { none, likely, proven };

  // Blocks. Throws if the test cannot be made in either direction.
  [[nodiscard]] Kinship compare(const Caller& caller, const Member& one, const Member& other);
  [[nodiscard]] bool share(const Caller& caller, const Member& one, const Member& other) {
    return compare(caller, one, other) == Kinship::proven;
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Kinship> known_;  // by their boots
};

// The seeking keeper's side: whether the file system of `dir` has the file that another knows as `file`.
[[nodiscard]] bool is_on_disk_of(const fs::path& dir, const fs::path& file);

// The file server that has a keeper's folder, or else the kernel and the device. Others may have the same.
[[nodiscard]] std::string volume_of(const Member& self);

// What is wrong if `one` and `other` share, and what to do about it.
[[nodiscard]] std::string describe_sharing(const Member& one, const Member& other,
                                           DiskPairs::Kinship kinship = DiskPairs::Kinship::proven);

}  // namespace troth::keeper
