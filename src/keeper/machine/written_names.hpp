// Which files in a job's `--out` it has written.
//
// A job may end again with other files, after a loss or once the catalog has gone back. Only the folder is
// sure to remember the first ones. So each bears the job's life as an extended attribute. Where the file
// system has none, the names are listed in .troth-LIFE.names.
//
// Invariant: the mark or the list is synced before the file has its name.
#pragma once

#include <set>

#include "folder/result_file.hpp"

namespace troth::keeper {

class WrittenNames {
 public:
  // Sets the `mark` and `announce` of `staging`, whose folder of drafts must exist.
  WrittenNames(const fs::path& folder, const std::string& life, Staging& staging);

  // The files that the job has written for another result, and not for this one. It reads the whole folder.
  [[nodiscard]] Names strangers(const Unpacked& result) const;

 private:
  void announce(std::span<const fs::path> files);

  const fs::path folder_;
  const fs::path list_;
  const Staging& staging_;
  std::set<fs::path> listed_;
  std::set<fs::path> announced_;
};

}  // namespace troth::keeper
