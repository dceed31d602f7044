// The checkpoint files of one machine that have their size, and yet cannot be counted on. It deletes nothing.
//
// Linux reports a failed write to one sync only, and the page cache goes on showing bytes that the disk
// lacks. So such a failure is remembered here, by the inode, which a node may link under another name.
//
// Every method may be called from any thread.
#pragma once

#include <array>
#include <map>
#include <mutex>
#include <set>

#include "folder/blob_store.hpp"

namespace troth::keeper {

// A file that a part needs is gone, has another size, or has not reached the disk.
class DamagedFile : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class FileDoubts {
 public:
  // Blocks. Throws std::system_error if it fails, and DamagedFile whenever that file is synced again.
  void sync(const std::string& job, const fs::path& file);
  [[nodiscard]] bool has_failed_sync(const std::string& job, const fs::path& file) const;
  [[nodiscard]] bool has_failed_syncs(const std::string& job) const;
  void forget_failed_syncs(const std::string& job);

  struct Unreadable {
    std::string why;
    Instant until{};  // at the least, even if it reads right before
  };
  using UnreadableFiles = std::map<std::string, Unreadable>;  // by name

  void note_unreadable(const std::string& job, const std::string& name, Unreadable doubt);
  [[nodiscard]] UnreadableFiles unreadable(const std::string& job) const;
  // It has been read right.
  void note_read(const std::string& job, const std::string& name);
  // It has been replaced or deleted.
  void forget(const std::string& job, const std::string& name);

  void forget(const std::string& job);

 private:
  // Of two syncs of one file at once, the later would not hear of the error.
  std::array<std::mutex, 64> turns_;
  mutable std::mutex mutex_;  // guards the rest
  std::map<std::string, std::set<Fingerprint>> failed_syncs_;
  std::map<std::string, UnreadableFiles> unreadable_;
};

}  // namespace troth::keeper
