// Gives a done result that is set aside a second copy again, when it has lost one. No record names the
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

 private:
  struct Repair {
    std::unique_ptr<BlobReplicator> replicator;
    bool was_secure = false;
  };

  [[nodiscard]] bool lacks_a_copy(const KeptFile& file) const;

  Leadership& leadership_;
  std::map<std::string, Repair> repairs_;  // by the kept file's name
};

}  // namespace troth::keeper
