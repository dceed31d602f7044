// Which files in a job's `--out` it has written.
//
// A job may end again with other files, after a loss or once the catalog has gone back. Only the folder is
// sure to remember the first ones. So each bears the job's life as an extended attribute. Where the file
// system has none, the names are listed in .troth-LIFE.names.
//
// An NFS 3 server sees attributes that its clients do not. So if `submit` sees none, every machine lists.
// Otherwise a machine that sees none cannot tell whose the folder's other files are.
//
// Invariant: the mark or the list is synced before the file has its name.
#pragma once

#include <set>

#include "folder/result_file.hpp"

namespace troth::keeper {

struct Strangers {
  Names known;     // the job has written them for another result, and not for this one
  Names possible;  // they may have marks that this machine cannot see
};

class WrittenNames {
 public:
  // Sets the `mark` and `announce` of `staging`, whose folder of drafts must exist.
  WrittenNames(const fs::path& folder, const std::string& life, bool lists, Staging& staging);

  // It reads the whole folder.
  [[nodiscard]] Strangers strangers(const Unpacked& result, bool may_be_marked) const;

 private:
  void announce(std::span<const fs::path> files);

  const fs::path folder_;
  const fs::path list_;
  const Staging& staging_;
  std::set<fs::path> listed_;
  std::set<fs::path> announced_;
};

}  // namespace troth::keeper
