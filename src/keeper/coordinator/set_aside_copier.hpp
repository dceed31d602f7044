// Gives a file that is set aside a second copy again, when one is lost or damaged. No record names the
// copies: their machines report them, as they did the first. For the loop's thread only.
#pragma once

#include "folder/set_aside.hpp"
#include "keeper/coordinator/blob_replicator.hpp"

namespace troth::keeper {

class SetAsideCopier {
 public:
  explicit SetAsideCopier(Leadership& leadership) : leadership_(leadership) {}

  // `entries` are all that is set aside now.
  void take(const std::vector<SetAside>& entries);
  // Copies a few at a time. Returns whether one has got its copies since the last call.
  [[nodiscard]] bool advance();
  // A machine's list is no check, so this has the copies checked of whatever concerns the account. Any
  // may be on the `unheard` too.
  void list_needs(const std::vector<SetAside>& entries, const Names& unheard, Account& account);

 private:
  struct Repair {
    std::unique_ptr<BlobReplicator> replicator;
    bool was_secure = false;
    bool is_in_account = false;
  };

  [[nodiscard]] bool lacks_a_copy(const KeptFile& file) const;
  Repair& repair_of(const SetAside& entry, const KeptFile& file);

  Leadership& leadership_;
  std::map<std::string, Repair> repairs_;  // by the kept file's name
};

}  // namespace troth::keeper
