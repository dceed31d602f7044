// Which cluster a keeper belongs to.
//
// Credentials say who may connect, but a site may use one set for many clusters, one after another on the
// same hosts. A keeper that took another's coordinator for its own would delete every file that the other's
// catalog does not list. So a founder draws an id, and a new machine takes that of the first keeper that
// answers its hello.
//
// Invariant: the id is on the disk before the keeper takes part in anything, and then never changes.
// (succession.hpp and lineage.hpp have the exceptions, and the latter the clusters that no founder named.)
#pragma once

#include <condition_variable>
#include <mutex>

#include "control/connection.hpp"
#include "folder/config.hpp"

namespace troth::keeper {

// The cluster will not have this keeper, which must stop.
class Expelled : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Thread-safe.
class ClusterIdentity {
 public:
  // `config` is what keeper.json is to hold.
  ClusterIdentity(fs::path dir, Config config, Tls tls);

  // "" until this keeper has founded a cluster or joined one.
  [[nodiscard]] std::string id() const { return tls_.cluster(); }
  // The same, but waits up to `patience` for there to be one.
  [[nodiscard]] std::string await(Timeout patience);

  // Takes `id` if this keeper has none, and returns whether it is now of that cluster.
  bool adopt(const std::string& id);
  // Replaces the id with the one that the rest of the cluster inherited, or took in a split.
  void catch_up(const std::string& id);

  // A founder draws the id only when it must, since until then a cluster that it has forgotten may call.
  // It does nothing until that cluster has had time to.
  void draw();
  // Whether this keeper has an id, and is still to make that cluster's catalog.
  [[nodiscard]] bool is_founding() const { return founding_ && !id().empty(); }
  // Saves the settings, and whether this keeper may go on to found a cluster, now or after a restart.
  void note_started(bool founder);
  // The catalog exists, so this keeper must never make one.
  void note_founded();

 private:
  void take(const std::string& id, std::uint32_t founding_machines);  // with mutex_ held

  const fs::path dir_;
  const Tls tls_;
  const std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  std::mutex mutex_;
  std::condition_variable adopted_;
  Config config_;  // guarded by mutex_
  std::atomic<bool> founding_ = false;
};

// Whether a keeper of this cluster answers at `address` to `name`, with another boot than `boot`.
[[nodiscard]] bool has_namesake_at(const Tls& tls, const std::string& address, const std::string& name,
                                   const std::string& boot);

// Throws Expelled if the keeper that `dir` was copied from runs at the last address in `config`. The copy has
// its name, and would answer for files and votes that it does not have.
void refuse_clone(const Tls& tls, const fs::path& dir, const Config& config);

}  // namespace troth::keeper
