// The file that `--hosts` names: one [USER@]HOST a line, with an optional slots=N and failure-domain=LABEL.
#pragma once

#include "folder/config.hpp"

namespace troth::cli {

struct HostEntry {
  std::string name;  // of letters, digits, '.', '_' and '-', so it is safe as an argument and a folder's name
  std::string user;
  std::uint32_t slots = 0;  // 0 fills the machine
  std::string failure_domain;
};
TROTH_JSON(HostEntry, name, user, slots, failure_domain)

// A host that is listed several times, as in a batch system's node file, has a slot for each.
// Throws std::runtime_error, naming the line.
[[nodiscard]] std::vector<HostEntry> read_host_file(const std::filesystem::path& file);

// Fills in whichever of "nodes" and "workers" the user left out, so that they use the host's slots. Adds its
// failure domain.
[[nodiscard]] keeper::Json settings_for(const HostEntry& host, keeper::Json settings);

}  // namespace troth::cli
