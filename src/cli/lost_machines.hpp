// What `run` does for a machine that stops, however it was started. No operator is there to do it.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// Starts a leased keeper again when it has been killed, since the others may be unable to go on without it.
class KeeperReviver {
 public:
  // Requires: the keeper of `folder` is a child of this process.
  KeeperReviver(const fs::path& folder, std::string name, int leash);

  // Returns false once the keeper has gone for good. One that was told to stop stays so.
  [[nodiscard]] bool keep_alive();

 private:
  fs::path folder_;
  std::string name_;
  int leash_;
  int pid_;
  unsigned revivals_ = 0;
};

// A catalog without a majority, as of two machines or without etcd, waits for its holders. If the cluster
// misses any of `machines` that will never return, this forgets them with all that they hold. `is_lost` takes
// an index. Nothing is reported, so call it again from time to time.
void forget_lost(const fs::path& dir, const Names& machines,
                 const std::function<bool(std::uint32_t)>& is_lost);

}  // namespace troth::cli
