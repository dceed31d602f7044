// Options that several commands share.
#pragma once

#include <CLI/CLI.hpp>

#include "base/seconds.hpp"
#include "cli/launch/local_cluster.hpp"
#include "cli/submission.hpp"

namespace troth::cli {

// A command that has already said what went wrong ends with this.
struct Exit {
  int status = 1;
};

struct ClusterAddress {
  fs::path dir;
  Names addresses;
  [[nodiscard]] Client connect() const {
    Client client = connect_directly();
    client.tls().set_doors(addresses);
    return client;
  }
  // For a command that stops keepers, and so must not go through one.
  [[nodiscard]] Client connect_directly() const { return Client(dir, addresses); }
};

// The words of this command, which main() sets before it parses them.
[[nodiscard]] Names& command_line();

void add_address_options(CLI::App& command, ClusterAddress& where);
void add_origin_options(CLI::App& command, Origin& origin);
// Each option that is given becomes the field of keeper::Config that it sets.
void add_machine_options(CLI::App& command, Json& settings);
void add_cluster_options(CLI::App& command, ClusterOptions& options);
void add_job_options(CLI::App& command, JobOptions& options);
void add_program(CLI::App& command, Names& words);

void add_cluster_commands(CLI::App& app);
void add_dashboard_command(CLI::App& app);
void add_host_commands(CLI::App& app);
void add_job_commands(CLI::App& app);
void add_link_command(CLI::App& app);
void add_rekey_command(CLI::App& app);
void add_down_command(CLI::App& app);
void add_drive_command(CLI::App& app);
void add_retire_command(CLI::App& app);
void add_run_command(CLI::App& app);

}  // namespace troth::cli
