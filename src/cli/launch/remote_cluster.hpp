// A cluster whose keepers are started over ssh.
//
//   here: DIR/credentials, DIR/hosts.json, DIR/peers      on each host: DISK/hosts/NAME/, where DISK is DIR
//
// A session has three rounds. The host says what it has; it starts its keeper; and it is told that the whole
// cluster came up. If the session ends before that, the host undoes what it did. A keeper that joins a
// cluster which has run before may hold its jobs at once, so there nothing is undone.
#pragma once

#include "cli/launch/local_cluster.hpp"
#include "cli/launch/ssh.hpp"

namespace troth::cli {

// Whether the options, or an earlier `up` of their folder, name hosts.
[[nodiscard]] bool is_remote(const ClusterOptions& options);

// The hosts that `up` starts from that folder.
[[nodiscard]] Names hosts_of(const fs::path& dir);

// Whether it is a copy of the folder from which hosts were started.
[[nodiscard]] bool is_copied_launcher(const fs::path& dir, const keeper::Tls& tls,
                                      const std::string& keeper_address);

// Has a later `up` of the folder leave this host out.
void drop_host(const fs::path& dir, const std::string& name);
// If forgetting those hosts has split the cluster, has the client's folder lead only to the new one.
void drop_other_side(Client& client, const Names& forgotten);

class RemoteCluster {
 public:
  enum class Life {
    lasting,    // until `troth down`
    leased,     // until this object or its process ends
    temporary,  // the same, and then the hosts' folders are removed
  };

  // Starts the hosts that are not running, and returns when they have joined. A new cluster needs them all.
  // One that has run before comes up without those that fail, and then this throws.
  RemoteCluster(const ClusterOptions& options, Life life);

  // Call it often while a job runs. A host whose session has ended stops its keeper for good.
  [[nodiscard]] const Names& lost_hosts();
  // For a temporary cluster. Tries to start a new keeper on the next of those.
  void recall_lost_host();
  // Whether a host that is out of reach may yet return.
  [[nodiscard]] bool awaits_silent_host();

  // Keeps only these files when the folders are removed, where it would keep every result.
  void spare_only(const Names& files);
  void note_delivered();

 private:
  fs::path dir_;
  std::optional<SshSessions> sessions_;
  Names lost_;
  Json greeting_;
};

// The hosts' side.
void serve_launch(const Json& greeting);

// The address that ssh came to, or "".
[[nodiscard]] std::string ssh_hint();

}  // namespace troth::cli
