// Which files in a job's `--out` it has written.
//
// A job may end again with other files, after a loss or once the catalog has gone back. The whole cluster can
// go back, memory and all, so only the folder is sure to remember the first ones, and every try asks it.
//
// Each file bears the job's life as an extended attribute. A machine that cannot set one lists the name in
// .troth-LIFE.names. An NFS 3 server sees attributes that its clients do not, so if `submit` sees none, the
// job `lists` on every machine. That is part of its submission, which all its pasts share.
//
// Invariants:
// 1. The mark or the list is synced before the file has its name.
// 2. An unlisted file counts as another's only if the job `lists`, or the file is seen to have no mark.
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

  // Unless the job `lists`, it reads the whole folder.
  [[nodiscard]] Strangers strangers() const;

 private:
  void announce(std::span<const fs::path> files);

  const fs::path folder_;
  const fs::path list_;
  const bool lists_;
  const Staging& staging_;
  std::set<fs::path> listed_;
  std::set<fs::path> announced_;
};

}  // namespace troth::keeper
