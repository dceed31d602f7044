// Starting this host's keeper as one machine of several, whether ssh or Slurm brought us here.
#pragma once

#include "cli/launch/copied_folder.hpp"

namespace troth::cli {

// The address that other hosts should use. Each host's `hint` is the address by which its launcher reached
// it, which is loopback on the launcher's own host. The user's settings come first.
[[nodiscard]] std::string choose_address(const Json& settings, const std::string& hint,
                                         const Names& all_hints);

struct HostOrder {
  std::string name;
  std::string credentials;  // packed
  Json settings = Json::object();
  Names hints;
  Names join;
  std::uint32_t founding_machines = 0;
  Origin origin = Origin::untold;
};
TROTH_JSON(HostOrder, name, credentials, settings, hints, join, founding_machines, origin)

// Returns the keeper's address once it listens.
[[nodiscard]] std::string start_host(const fs::path& folder, HostOrder order, const std::string& hint,
                                     int leash);

// Throws if the settings name one address, which cannot be right for every host.
void require_settings_for_many(const Json& settings);

// Lets a Client find these keepers from `dir`.
void write_peers(const fs::path& dir, const Names& addresses);

}  // namespace troth::cli
