// Gives a file that is set aside a second copy again, when one is lost or damaged. No record names the
// copies: their machines report them, as they did the first. For the loop's thread only.
#pragma once

#include "folder/set_aside.hpp"
#include "keeper/coordinator/files/blob_replicator.hpp"

namespace troth::keeper {

class SetAsideCopier {
 public:
  // With `keeps_marks` it is for files that are marked as provisional. Their new copies are marked too, and
  // are made only for the account.
  SetAsideCopier(Leadership& leadership, bool keeps_marks)
      : leadership_(leadership), keeps_marks_(keeps_marks) {}

  // `entries` are all that is set aside now.
  void take(const std::vector<SetAside>& entries);
  // Copies a few at a time. Returns whether one has got its copies since the last call.
  [[nodiscard]] bool advance();
  // A machine's list is no check, so this has the copies checked of whatever concerns the account. Any
  // may be on the `unheard` too.
  void list_needs(const std::vector<SetAside>& entries, const Names& unheard, Account& account);

 private:
  // Of small files that have the same holders, or of one other.
  struct Repair {
    std::unique_ptr<BlobReplicator> replicator;
    std::size_t files = 1;
    bool is_void = false;  // its files are to get others
    bool was_secure = false;
    bool is_in_account = false;
  };

  [[nodiscard]] bool lacks_a_copy(const KeptFile& file) const;
  // For those that have none.
  void begin_repairs(const SetAside& entry, const std::vector<KeptFile>& files);
  [[nodiscard]] Repair& repair_of(const SetAside& entry, const KeptFile& file) const {
    return *repair_by_name_.at(kept_name(entry.id, file.blobs.front()));
  }

  Leadership& leadership_;
  const bool keeps_marks_;
  std::map<std::string, std::shared_ptr<Repair>> repair_by_name_;  // jobs may share a program or an input
  std::vector<std::shared_ptr<Repair>> repairs_;                   // the same, each once
  std::set<std::string> missed_;  // the hashes of files that have held up a batch
};

}  // namespace troth::keeper
