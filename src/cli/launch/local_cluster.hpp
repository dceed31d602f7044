// Starting and stopping keepers on this host.
//
//   DIR/credentials     DIR/cluster.json     DIR/cluster.opened     DIR/machines/NAME/   one keeper's folder
#pragma once

#include "cli/launch/copied_folder.hpp"

namespace troth::cli {

// How the other hosts are reached.
struct SshOptions {
  std::string config;   // for ssh -F; "" is the user's own
  std::string program;  // troth on the hosts; "" is the same path as here
};
TROTH_JSON(SshOptions, config, program)

struct ClusterOptions {
  fs::path dir;
  std::uint32_t machines = 0;      // 0 means as many as last time, or one
  Json settings = Json::object();  // the fields of keeper::Config that the user gave
  fs::path hosts;                  // a file that lists real machines
  SshOptions ssh;
  std::string disk;  // where each host keeps its keeper's folder
  Origin origin = Origin::untold;
};

// Starts whichever of the cluster's machines are not running, and returns when all have joined. If that
// fails, it stops the ones that it started, unless they all run and the cluster is not new.
// With a `leash`, they stop when that descriptor reads end-of-file.
void start_cluster(const ClusterOptions& options, int leash = -1);

// Makes them if `dir` has none. A change of them that was left unfinished is finished first, as far as it can
// be.
security::Credentials credentials_in(const fs::path& dir);

// The `saved` settings of a keeper's folder, if any, with `settings` on top. Throws if they cannot apply to
// it.
[[nodiscard]] keeper::Config merge_settings(const fs::path& folder, const std::optional<Json>& saved,
                                            const Json& settings, std::uint32_t founding_machines);

// Makes a keeper's folder, with the packed credentials. Returns its saved settings with `settings` on top.
[[nodiscard]] keeper::Config prepare_keeper(const fs::path& folder, const std::string& credentials,
                                            const Json& settings, std::uint32_t founding_machines);

// Starts the keeper whose settings are saved in `dir`, in the background, and returns its process id.
[[nodiscard]] int start_keeper(const fs::path& dir, int leash = -1);
// Returns its address once it listens. Throws its last words if it exits.
std::string await_keeper(const fs::path& dir, int pid);

// `meanwhile` may throw to end the wait. A catalog that is healing gets `for_healing` of the patience.
void await_machines(
    Client& client, std::uint32_t count, Duration patience, const std::function<void()>& meanwhile = [] {},
    Duration for_healing = std::chrono::seconds(10));

// Whether some keeper shows, within about `patience`, that it coordinates with a working catalog.
[[nodiscard]] bool has_current_coordinator(Client& client, Duration patience);

// What the user lets `forget` give up, each with those before it.
enum class Consent { nothing, unheard, everything };

// Asks the cluster to forget the machines, and returns as Client::try_call() does. A catalog is rebuilt
// without them only if no keeper has one that works. With `checks_names`, a working catalog refuses a name
// that it has never had.
[[nodiscard]] Json try_to_forget(Client& client, const Names& machines, Consent consent, Duration patience,
                                 bool checks_names = false);

// Ends the keepers that run in these folders, by force if they do not stop when asked.
void stop_keepers(const std::vector<fs::path>& folders);
// Gives them notice, so that their jobs make a final cut, and waits for as long as their grace lasts.
void drain_keepers(const std::vector<fs::path>& folders);

}  // namespace troth::cli
