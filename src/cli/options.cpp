#include "cli/options.hpp"

#include "control/failure_domains.hpp"

namespace troth::cli {

namespace {

constexpr std::uint32_t max_workers = 1024;
constexpr std::uint32_t max_stand_in_machines = 1000;
constexpr std::uint32_t max_grace_seconds = 86400;

template <typename Value>
CLI::Option* add_setting(CLI::App& command, Json& settings, const std::string& flag, const char* field,
                         const std::string& help) {
  return command.add_option_function<Value>(
      flag, [&settings, field](const Value& value) { settings[field] = value; }, help);
}

// A keeper in the background does not share the command's folder.
CLI::Option* add_path_setting(CLI::App& command, Json& settings, const std::string& flag, const char* field,
                              const std::string& help) {
  return command
      .add_option_function<std::string>(
          flag, [&settings, field](const std::string& path) { settings[field] = fs::absolute(path); }, help)
      ->type_name("PATH");
}

}  // namespace

Names& command_line() {
  static Names words;
  return words;
}

void add_address_options(CLI::App& command, ClusterAddress& where) {
  command.add_option("--dir", where.dir, "The cluster's folder, or any of its keepers'")->required();
  command.add_option("--connect", where.addresses, "Keepers to try first, as HOST:PORT")
      ->delimiter(',')
      ->allow_extra_args(false);
}

void add_origin_options(CLI::App& command, Origin& origin) {
  CLI::Option* restored = command.add_flag_callback(
      "--restored", [&origin] { origin = Origin::restored; },
      "The folder is a copy that replaces its original");
  command
      .add_flag_callback(
          "--copy", [&origin] { origin = Origin::copy; },
          "The folder is a copy that becomes another cluster, with the same jobs")
      ->excludes(restored);
}

void add_machine_options(CLI::App& command, Json& settings) {
  add_setting<std::uint32_t>(command, settings, "--nodes", "nodes", "Nodes on each machine")
      ->check(CLI::Range(1U, keeper::max_nodes_per_machine));
  add_setting<std::uint32_t>(command, settings, "--workers", "workers",
                             "Workers in each node; the default fills the machine")
      ->check(CLI::Range(1U, max_workers));
  command
      .add_option_function<std::string>(
          "--transport", [&settings](const std::string& name) { settings["tcp"] = name == "tcp"; },
          "What joins the nodes of one machine")
      ->check(CLI::IsMember({"shm", "tcp"}));
  add_setting<std::uint64_t>(command, settings, "--memory", "memory_bytes",
                             "Memory for a job on each machine, such as 24G")
      ->transform(CLI::AsSizeValue(false));
  add_path_setting(command, settings, "--checkpoint-dir", "checkpoint_dir",
                   "Where checkpoints go, if not in the keeper's folder");
  command.add_flag_callback(
      "--one-disk", [&settings] { settings["one_disk"] = true; },
      "Let both copies of a result lie on a file system that the hosts share");
  command
      .add_option_function<std::string>(
          "--failure-domain",
          [&settings](const std::string& label) {
            settings["failure_domain"] = keeper::checked_failure_domain(label);
          },
          "The rack or zone with which this machine may fail")
      ->type_name("LABEL");
  add_setting<std::uint32_t>(command, settings, "--grace", "grace_seconds",
                             "Seconds that a keeper may take after SIGTERM to move everything off (30)")
      ->check(CLI::Range(0U, max_grace_seconds));
  add_setting<std::string>(command, settings, "--listen", "listen",
                           "HOST[:PORT] to listen on; the default is loopback and any port");
  add_setting<std::string>(command, settings, "--advertise", "advertise",
                           "The host name or address by which other machines reach this one");
  add_setting<std::string>(command, settings, "--subnet", "subnet",
                           "Use this machine's address in a subnet, such as 10.1.0.0/16");
  command.add_option_function<std::string>(
      "--ports", [&settings](const std::string& range) { settings["ports"] = keeper::parse_ports(range); },
      "LO-HI: the ports that keepers, nodes and etcd may listen on");
  add_path_setting(command, settings, "--etcd", "etcd_program", "The etcd program, if it is not on PATH")
      ->check(CLI::ExistingFile);
  add_setting<Names>(command, settings, "--etcd-endpoints", "etcd_endpoints",
                     "Keep the catalog in the site's etcd")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_path_setting(command, settings, "--etcd-ca", "etcd_authority", "That etcd's certificate authority");
  add_path_setting(command, settings, "--etcd-cert", "etcd_certificate", "A client certificate for it");
  add_path_setting(command, settings, "--etcd-key", "etcd_key", "That certificate's key");
  add_setting<std::string>(command, settings, "--etcd-user", "etcd_user",
                           "A user of that etcd, if it has its roles on");
  add_path_setting(command, settings, "--etcd-password-file", "etcd_password_file",
                   "A file with that user's password");
}

void add_cluster_options(CLI::App& command, ClusterOptions& options) {
  CLI::Option* machines =
      command.add_option("--machines", options.machines, "Stand-in machines to start on this host")
          ->check(CLI::Range(1U, max_stand_in_machines));
  command.add_option("--hosts", options.hosts, "A file of hosts to reach by ssh, one a line")
      ->excludes(machines);
  command.add_option("--ssh-config", options.ssh.config, "A configuration file for ssh")
      ->check(CLI::ExistingFile);
  command.add_option("--remote-troth", options.ssh.program,
                     "The troth program on the hosts, if not at this one's path");
  command
      .add_option_function<std::string>(
          "--disk", [&options](const std::string& path) { options.disk = fs::absolute(path); },
          "A folder on each host's own disk, for its keeper")
      ->excludes(machines);
  add_origin_options(command, options.origin);
  add_machine_options(command, options.settings);
  add_setting<std::uint32_t>(command, options.settings, "--failure-domains", "failure_domains",
                             "Put the stand-in machines in this many racks")
      ->check(CLI::Range(1U, max_stand_in_machines))
      ->needs(machines)
      ->excludes("--failure-domain");
}

void add_job_options(CLI::App& command, JobOptions& options) {
  command
      .add_option("--input", options.inputs,
                  "A file that tasks read with troth::input, or NAME=@JOB/FILE for one of a result")
      ->allow_extra_args(false);
  command
      .add_option("--shared-input", options.shared_inputs,
                  "A file or folder that every machine sees, and reads in place")
      ->allow_extra_args(false);
  command
      .add_option("--env", options.environment, "NAME=VALUE for the program, or NAME to pass on this one's")
      ->allow_extra_args(false);
  command
      .add_option("--keeper-env", options.keeper_variables,
                  "A variable that each node takes from its keeper, and that cannot change the result")
      ->allow_extra_args(false);
  command.add_flag("--stdin", options.reads_standard_input,
                   "Read the standard input to its end for the program, even if it is not a file");
  command.add_flag("--no-checkpoints", options.no_checkpoints, "Restart from the root after a failure");
  command.add_flag("--trace", options.trace, "Record a trace for 'troth trace'");
  add_program(command, options.command);
}

void add_program(CLI::App& command, Names& words) {
  // The parser takes [a,b] for two values, so it only counts these words, and they are taken as given.
  const auto take_words = [&command, &words](const Names& /*parsed*/) {
    const auto count = std::ranges::count(command.parse_order(), command.get_option("program"));
    words.assign(command_line().end() - count, command_line().end());
  };
  command.add_option_function<Names>("program", take_words, "After --, the program and its arguments")
      ->required();
  command.positionals_at_end();
}

}  // namespace troth::cli
