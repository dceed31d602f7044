// A release from before there were annexes may run in this folder again, once a backup from before the
// upgrade has been copied over it. It takes an annex for an input, and deletes it with any job of the same
// id, unless the folder notes that the file belongs to a later life. So every annex is noted under its life
// with a '~' in front, which sorts after all. Thread-safe.
#pragma once

#include "control/loop.hpp"

namespace troth::keeper {

class AnnexNotes {
 public:
  explicit AnnexNotes(fs::path dir) : dir_(std::move(dir)) {}

  // It does not wait for the disk.
  void add(const std::string& job, const std::string& life, const std::string& hash, const fs::path& copy);

 private:
  struct Unwritten {
    Names hashes;
    fs::path last_copy;
  };

  void write();

  const fs::path dir_;
  std::mutex mutex_;
  std::map<std::pair<std::string, std::string>, Unwritten> unwritten_;  // by job and life; guarded by mutex_
  SerialQueue writer_;
};

}  // namespace troth::keeper
