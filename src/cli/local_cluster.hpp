// Starting and stopping keepers on this host.
//
//   DIR/credentials     DIR/cluster.json     DIR/machines/NAME/   one keeper's folder
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

struct ClusterOptions {
  fs::path dir;
  std::uint32_t machines = 0;      // 0 means as many as last time, or one
  Json settings = Json::object();  // the fields of keeper::Config that the user gave
};

// Starts whichever of the cluster's machines are not running, and returns when all have joined. If that
// fails, it stops the ones that it started. With a `leash`, they stop when that descriptor reads end-of-file.
void start_cluster(const ClusterOptions& options, int leash = -1);

// Starts the keeper whose settings are saved in `dir`, in the background, and returns its process id.
[[nodiscard]] int start_keeper(const fs::path& dir, int leash = -1);
// Returns its address once it listens. Throws its last words if it exits.
std::string await_keeper(const fs::path& dir, int pid);

void await_machines(Client& client, std::uint32_t count, Duration patience);

// Ends the keepers that run in these folders, by force if they do not stop when asked.
void stop_keepers(const std::vector<fs::path>& folders);

}  // namespace troth::cli
