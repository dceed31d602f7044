// A keeper's settings and its folder. The settings are saved there, so the folder alone restarts it.
#pragma once

#include "control/addresses.hpp"

namespace troth::keeper {

inline constexpr std::uint32_t max_nodes_per_machine = 2000;

// Tells a folder from its copies, and stays the same when it is renamed or mounted again.
struct Home {
  std::uint64_t inode = 0;
  std::int64_t born = 0;  // in nanoseconds, or 0 if the file system does not say
};
TROTH_JSON(Home, inode, born)

// Of keeper.json. It reads as format 1 does, which is all that the releases take that delete every kept file
// which their catalog does not list.
inline constexpr int config_format = 2;

struct Config {
  std::string name;  // "" takes the advertised name, or else the host's
  Names join;
  std::string cluster;                  // see ClusterIdentity
  std::uint32_t founding_machines = 0;  // above 0 only until the cluster of that many has a catalog

  std::string listen;  // HOST[:PORT]
  std::string advertise;
  std::string subnet;
  Ports ports;
  std::uint16_t last_port = 0;
  std::string last_address;  // where this folder's keeper last listened
  std::string last_dir;      // and where the folder then was
  Home home;
  std::string copy;  // names the keys that it got from --copy

  std::uint32_t nodes = 0;  // 0 fills the machine, here and in the next two
  std::uint32_t workers = 0;
  std::uint64_t memory_bytes = 0;
  bool tcp = false;
  std::uint32_t machines_on_host = 1;
  bool launched = false;  // as one of several hosts, by ssh or Slurm
  bool one_disk = false;
  std::string failure_domain;
  std::string checkpoint_dir;
  std::string last_checkpoint_dir;   // with which its keeper last ran
  bool leaves_checkpoints = false;   // there, even when its cluster ends for good
  bool outlives_lease = false;       // its folder stays when the command that it lasts for ends
  std::uint32_t grace_seconds = 30;  // from SIGTERM until it has stopped

  std::string etcd_program = "etcd";
  Names etcd_endpoints;
  std::string etcd_authority;
  std::string etcd_certificate;
  std::string etcd_key;
  std::string etcd_user;
  std::string etcd_password_file;
};
TROTH_JSON(Config, name, failure_domain, join, cluster, founding_machines, listen, advertise, subnet, ports,
           last_port, last_address, last_dir, nodes, workers, memory_bytes, tcp, machines_on_host,
           checkpoint_dir, leaves_checkpoints, outlives_lease, etcd_program, etcd_endpoints, etcd_authority,
           etcd_certificate, etcd_key, etcd_user, etcd_password_file, home, copy, launched, one_disk,
           grace_seconds, last_checkpoint_dir)

// A value of Config::cluster, and how it begins in a cluster that 0.1.0 or 0.2.0 founded (see lineage.hpp).
inline constexpr const char* not_yet_joined = "none";
inline constexpr const char* inherited_prefix = "era-";

// The files of a keeper's folder that clients also use.
inline constexpr const char* config_file = "keeper.json";
inline constexpr const char* address_file = "address";  // written once the keeper listens
inline constexpr const char* peers_file = "peers";      // a few other keepers' addresses, one a line
inline constexpr const char* stop_file = "stop";        // makes the keeper stop
inline constexpr const char* retired_file = "retired";
inline constexpr const char* lock_file = "keeper.lock";
inline constexpr const char* log_file = "keeper.log";
inline constexpr const char* credentials_folder = "credentials";
inline constexpr const char* catalog_folder = "catalog";
inline constexpr const char* kept_folder = "kept";

// Returns nothing if the file is missing. Throws if it is damaged, another account's, or of a later format.
[[nodiscard]] std::optional<Json> load_versioned(const fs::path& file, int latest = format_version);
// The settings in a keeper's folder, or nothing if no keeper has used it. Throws if it holds files that a
// keeper did not make and would delete.
[[nodiscard]] std::optional<Json> load_config(const fs::path& dir);
void save_config(const fs::path& dir, const Config& config);
[[nodiscard]] Names read_addresses(const fs::path& file);

// Makes a folder that only its owner can enter, unless it exists. Throws if it is another account's.
void make_private_folder(const fs::path& dir);

// Held by the folder's keeper until it exits. Throws if another has it.
[[nodiscard]] Descriptor lock_folder(const fs::path& dir);
// Whether the folder's keeper is running on another host, which shares it.
[[nodiscard]] bool is_locked_elsewhere(const fs::path& dir);
// The process id of the folder's keeper, if it is running.
[[nodiscard]] std::optional<int> running_keeper(const fs::path& dir);

// What a machine gives each attempt.
struct Shape {
  std::uint32_t cores = 1;  // of the host
  std::uint32_t nodes = 1;
  std::uint32_t workers = 1;
  std::uint32_t domains = 1;
  std::uint64_t domain_memory_bytes = 0;
  std::uint64_t domain_share_bytes = 0;  // as Launch::share_bytes
  bool crowded = false;
};

[[nodiscard]] Shape shape_of(const Config& config, std::uint32_t cores, std::uint64_t memory_bytes);

}  // namespace troth::keeper
