// What `run` does for a machine that stops, however it was started. No operator is there to do it.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// Starts a leased keeper again when it has been killed, since the others may be unable to go on without it.
class KeeperReviver {
 public:
  // Requires: the keeper of `folder` is a child of this process.
  KeeperReviver(const fs::path& folder, std::string name, int leash, int pid = 0);

  // Returns false once the keeper has gone for good. One that was told to stop stays so.
  [[nodiscard]] bool keep_alive();
  [[nodiscard]] const std::string& name() const { return name_; }

 private:
  fs::path folder_;
  std::string name_;
  int leash_;
  int pid_;
  unsigned revivals_ = 0;
};

// A catalog without a majority, as of two machines or without etcd, waits for its holders. If the cluster
// misses any of its `machines` that will never return, this forgets them with all that they hold. `is_lost`
// takes an index. No failure is reported, so call it again from time to time. A result needs two machines. So
// unless it `may_leave_one`, it never does so, and returns those that it has spared for that reason.
[[nodiscard]] Names forget_lost(const fs::path& dir, const Names& machines, bool may_leave_one,
                                const std::function<bool(std::uint32_t)>& is_lost);
[[nodiscard]] std::string describe_last_machine(const Names& spared);

// Keeps a job from waiting for ever for machines that have stopped for good.
class LossWatch {
 public:
  // `recall` tries to bring back one of the hosts that are lost. Stand-ins have none.
  LossWatch(const fs::path& dir, bool is_temporary, std::string job, std::function<void()> recall);

  // Call it often. A temporary cluster forgets those that are `lost`, while two hosts remain. Any other has
  // more jobs on their disks. This throws if the job cannot go on.
  void look(const Names& lost);

 private:
  [[nodiscard]] bool is_stuck() const;

  fs::path dir_;
  bool is_temporary_;
  std::string job_;
  std::function<void()> recall_;
  Instant next_look_;
  std::optional<Instant> stuck_since_;
};

}  // namespace troth::cli
