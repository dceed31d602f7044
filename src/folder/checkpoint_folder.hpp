// Where a keeper has its checkpoints. They follow it when its own folder moves, or it is given another
// --checkpoint-dir.
#pragma once

#include "folder/config.hpp"
#include "security/credentials.hpp"

namespace troth::keeper {

class CheckpointFolder {
 public:
  // Makes the folder. `config` says where the keeper in `dir` last ran.
  CheckpointFolder(const fs::path& dir, const Config& config, const security::Credentials& credentials);

  [[nodiscard]] const fs::path& path() const { return path_; }
  // Moves the checkpoints here, and may be repeated after a crash. Throws if they do not fit, or if
  // another account could have changed them. Any other failure is only logged, since the old disk may be
  // broken. Requires: no other keeper of this name and cluster runs.
  void bring_along() const;

 private:
  fs::path path_;
  std::vector<fs::path> earlier_;
};

}  // namespace troth::keeper
