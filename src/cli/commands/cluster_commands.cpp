// up, status, ready, keeper, credentials and forget.
#include <fmt/format.h>

#include "cli/commands/checkup.hpp"
#include "cli/launch/remote_cluster.hpp"
#include "cli/options.hpp"
#include "cli/output.hpp"
#include "cli/paths.hpp"
#include "control/mentions.hpp"
#include "keeper/keeper.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

void add_up(CLI::App& app) {
  const auto options = std::make_shared<ClusterOptions>();
  CLI::App& command =
      *app.add_subcommand("up", "Start a cluster, or those of its machines that have stopped");
  command.add_option("--dir", options->dir, "The cluster's folder")->required();
  add_cluster_options(command, *options);
  command.callback([options] {
    catch_interrupts();
    if (is_remote(*options)) {
      const RemoteCluster started(*options, RemoteCluster::Life::lasting);
    } else if (options->disk.empty()) {
      start_cluster(*options);
    } else {
      throw std::runtime_error("--disk goes with --hosts; on this host the keepers use --dir");
    }
  });
}

void add_status(CLI::App& app) {
  struct Options {
    ClusterAddress where;
    bool json = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("status", "Show the machines and jobs, and why a job waits");
  add_address_options(command, options->where);
  command.add_flag("--json", options->json, "Print one JSON object");
  command.callback([options] {
    Client client = options->where.connect();
    Json status = status_with_jobs(client, 3s, options->json);
    status.erase("again");
    explain_catalog(client.dir(), status);
    (options->json ? print_json : print_status)(status);
  });
}

void add_ready(CLI::App& app) {
  struct Options {
    ClusterAddress where;
    std::uint32_t machines = 1;
    double timeout = 120;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("ready", "Wait until a number of machines are up");
  add_address_options(command, options->where);
  command.add_option("--machines", options->machines, "How many")->required();
  command.add_option("--timeout", options->timeout, "Seconds to wait")->capture_default_str();
  command.callback([options] {
    const Instant deadline = keeper::now() + to_duration(options->timeout);
    // The keeper that was just started in the background may not have made its folder yet.
    for (;; std::this_thread::sleep_for(50ms)) {
      if (!fs::exists(options->where.dir / keeper::credentials_folder) && keeper::now() < deadline) continue;
      try {
        Client client = options->where.connect();
        // Whoever restarts machines one by one must not stop the next before the catalog can spare it.
        const Duration left = deadline - keeper::now();
        return await_machines(
            client, options->machines, left, [] {}, left);
      } catch (const NoAnswer&) {
        if (keeper::now() > deadline) throw;
      }
    }
  });
}

struct KeeperOptions {
  fs::path dir;
  fs::path credentials;
  Json settings = Json::object();
  Names join;
  std::string name;
  std::uint32_t machines = 0;
  bool detach = false;
  Origin origin = Origin::untold;
  keeper::RunOptions run;
};

keeper::Config configure(const fs::path& dir, const KeeperOptions& options) {
  std::optional<Json> saved = keeper::load_config(dir);
  if (!saved && options.join.empty() && options.machines == 0) {
    throw std::runtime_error(
        fmt::format("{} has no keeper's settings; give --join to join a cluster, or --machines to found one",
                    dir.string()));
  }
  // The folder may have the last copy of the catalog, if a holder was lost before the retirement had ended.
  if (const fs::path mark = dir / keeper::retired_file; fs::exists(mark)) {
    throw std::runtime_error(
        fmt::format("{} is the folder of a retired machine; to use it again, delete only the file {}",
                    dir.string(), mark.string()));
  }
  if (keeper::running_keeper(dir) || keeper::is_locked_elsewhere(dir))
    throw std::runtime_error("a keeper is already running in " + dir.string());
  settle_keeper_origin(dir, options.origin, options.credentials);
  saved = keeper::load_config(dir);
  keeper::Config config = merge_settings(dir, saved, options.settings, options.machines);
  for (const std::string& address : options.join) {
    if (keeper::parse_endpoint(address).port == 0)
      throw std::runtime_error(fmt::format("--join needs HOST:PORT, not '{}'", address));
  }
  if (!options.join.empty()) config.join = options.join;
  if (!options.name.empty()) {
    if ((config.last_port != 0 || !config.copy.empty()) && config.name != options.name) {
      throw std::runtime_error(
          fmt::format("{} is the disk of machine {}, which cannot be renamed", dir.string(), config.name));
    }
    config.name = options.name;
  }

  const fs::path secrets = dir / keeper::credentials_folder;
  if (options.credentials.empty() && !security::Credentials::exist_in(secrets) && !config.join.empty()) {
    throw std::runtime_error(
        "joining needs the cluster's credentials; name a copy of their folder with --credentials");
  }
  require_fit(dir, config, options.machines > 0 ? options.machines : config.join.empty() ? 1 : 3);
  keeper::make_private_folder(dir);
  if (!options.credentials.empty()) {
    security::Credentials::unpack(security::Credentials::load(options.credentials).pack(), secrets);
  } else if (!saved && !security::Credentials::exist_in(secrets)) {
    security::Credentials::create(secrets);
  }
  return config;
}

void add_keeper(CLI::App& app) {
  const auto options = std::make_shared<KeeperOptions>();
  CLI::App& command = *app.add_subcommand("keeper", "Run one machine's keeper; --dir alone restarts it");
  command.add_option("--dir", options->dir, "This machine's folder")->required();
  command.add_option("--join", options->join, "Keepers of the cluster, as HOST:PORT")->delimiter(',');
  command.add_option("--machines", options->machines,
                     "Found a cluster of this many, unless the first --join address is another's");
  command.add_option("--credentials", options->credentials,
                     "The folder of the cluster's credentials, which is copied");
  command.add_option("--name", options->name,
                     "This machine's name; the default is the advertised name, or the host's");
  CLI::Option* detach =
      command.add_flag("--detach", options->detach, "Return once the keeper listens, and leave it running");
  command
      .add_flag("--until-stdin-closes", options->run.until_stdin_closes, "Stop at the end of standard input")
      ->excludes(detach);
  command.add_flag("--rekeyed", options->run.rekeyed)->group("");
  add_origin_options(command, options->origin);
  add_machine_options(command, options->settings);
  command.callback([options] {
    const fs::path dir = full_path(options->dir);
    const keeper::Config config = configure(dir, *options);
    if (!options->detach) keeper::run_keeper(dir, config, options->run);
    keeper::save_config(dir, config);
    fmt::print("{}\n", await_keeper(dir, start_keeper(dir)));
  });
}

void add_credentials(CLI::App& app) {
  const auto folder = std::make_shared<fs::path>();
  CLI::App& command =
      *app.add_subcommand("credentials", "Make credentials for keepers that are started one by one");
  command.add_option("folder", *folder, "A new folder")->required();
  command.callback([folder] { security::Credentials::create(fs::absolute(*folder)); });
}

// `catalog` is from the status, before it was rebuilt.
void require_known(const Names& unlisted, const Json& catalog) {
  for (const std::string& name : unlisted) {
    if (std::ranges::count(catalog.value("holders", Names()), name) == 0 &&
        !keeper::mentions(catalog.value("problem", ""), name))
      throw std::runtime_error(
          fmt::format("there is no machine {}; any other that was named is forgotten", name));
  }
}

void add_forget(CLI::App& app) {
  struct Options {
    ClusterAddress where;
    Names machines;
    bool unheard = false;
    bool force = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = *app.add_subcommand("forget", "Give up on machines whose disks will never return");
  add_address_options(command, options->where);
  command.add_option("machines", options->machines, "Their names")->required();
  command.add_flag(
      "--unheard", options->unheard,
      "Even if they have been away since the cluster was started or restored, and so may keep anything");
  command.add_flag(
      "--force", options->force,
      "Even if they have the last copies of files, or most of the catalog, which makes a new cluster");
  command.callback([options] {
    Client client = options->where.connect();
    const Instant deadline = keeper::now() + 60s;
    const Json catalog = client.poll("status", {{"jobs", false}}).value("catalog", Json::object());
    const Consent consent = options->force     ? Consent::everything
                            : options->unheard ? Consent::unheard
                                               : Consent::nothing;
    // The first try may rebuild the catalog from a copy that never had those machines.
    for (bool is_first = true;; is_first = false) {
      const Json answer =
          try_to_forget(client, options->machines, consent, deadline - keeper::now(), is_first);
      if (!answer.contains("again")) {
        drop_other_side(client, options->machines);
        return require_known(answer.value("unknown", Names()), catalog);
      }
      if (keeper::now() > deadline) throw std::runtime_error(answer["again"].get<std::string>());
    }
  });
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  for (const auto add : {add_up, add_down_command, add_status, add_ready, add_keeper, add_credentials,
                         add_forget, add_retire_command, add_rekey_command})
    add(app);
}

}  // namespace troth::cli
