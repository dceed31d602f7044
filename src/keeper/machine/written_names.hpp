// The names that a job has given to files in its `--out`, listed in that folder as .troth-LIFE.names.
//
// After the catalog has gone back, a job may end again with other files. Only the folder is sure to remember
// the first ones. A job that rests on nothing but its inputs ends alike each time, so it keeps no list.
//
// Invariant: a name is in the list, synced, before a file has it.
#pragma once

#include <set>

#include "folder/result_file.hpp"

namespace troth::keeper {

class WrittenNames {
 public:
  // `staging` must outlive this.
  WrittenNames(const fs::path& folder, const std::string& life, const Staging& staging);

  // Those are about to be files of `result`.
  void announce(const Unpacked& result, std::span<const fs::path> files);
  // The files that the job has written for another result, and not for this one.
  [[nodiscard]] Names strangers(const Unpacked& result) const;

 private:
  const fs::path folder_;
  const fs::path list_;
  const Staging& staging_;
  std::set<fs::path> listed_;
  std::set<fs::path> announced_;
};

}  // namespace troth::keeper
