#include "cli/launch/local_cluster.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <set>
#include <span>

#include "catalog/handover.hpp"
#include "cli/commands/checkup.hpp"
#include "cli/commands/rekey.hpp"
#include "cli/launch/lost_machines.hpp"
#include "cli/paths.hpp"
#include "cli/receipts.hpp"
#include "cli/sides.hpp"
#include "control/job_environment.hpp"
#include "control/process.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::Config;
using keeper::now;

namespace {

constexpr const char* cluster_file = "cluster.json";
constexpr const char* opened_file = "cluster.opened";
constexpr std::size_t max_join_addresses = 4;
constexpr std::size_t folders_at_once = 32;
constexpr Duration disk_patience = 5s;

// Returns the number of machines and their common settings.
std::pair<std::uint32_t, Json> settle_shape(const fs::path& dir, const ClusterOptions& options) {
  const Json saved =
      keeper::load_versioned(dir / cluster_file)
          .value_or(Json{{"format", keeper::format_version}, {"machines", 1}, {"settings", Json::object()}});
  Json shape = saved;
  shape["settings"].update(options.settings);
  if (options.machines > 0) shape["machines"] = options.machines;
  if (shape["machines"] < saved["machines"]) {
    throw std::runtime_error(
        fmt::format("{} has {} machines, which hold its jobs; use another folder for a smaller cluster",
                    dir.string(), saved["machines"].dump()));
  }
  const auto running = [](const fs::path& folder) { return keeper::running_keeper(folder).has_value(); };
  if (shape["settings"] != saved["settings"] && std::ranges::any_of(keeper_folders(dir), running)) {
    throw std::runtime_error(fmt::format(
        "the cluster of {} is running with other options; stop it first with 'troth down'", dir.string()));
  }
  require_fit(dir, shape["settings"], shape["machines"]);
  // Options that a keeper refuses must not be saved.
  if (const std::vector<fs::path> folders = keeper_folders(dir); !folders.empty())
    (void)merge_settings(folders.front(), keeper::load_config(folders.front()), shape["settings"], 0);
  replace_whole_file(dir / cluster_file, shape.dump(2) + "\n");
  return {shape["machines"], shape["settings"]};
}

std::size_t number_of(const fs::path& stand_in) { return std::stoul(stand_in.filename().string().substr(1)); }

// A new catalog takes the first machines that come. If those are far apart, it need not move. Returns how
// many it has put in front.
std::size_t put_holders_first(std::vector<fs::path>& folders) {
  constexpr std::size_t holders = catalog::max_etcd_members;
  if (folders.size() <= holders) return 0;
  for (std::size_t place = 1; place < holders; ++place) {
    const auto holder = folders.begin() + static_cast<std::ptrdiff_t>(place * folders.size() / holders);
    std::rotate(folders.begin() + static_cast<std::ptrdiff_t>(place), holder, holder + 1);
  }
  return holders;
}

// Keepers' peers stand in for the mark if an earlier version opened the cluster, or `up` was killed.
bool has_opened(const fs::path& dir, const std::vector<fs::path>& stopped) {
  const auto has_peers = [](const fs::path& folder) { return fs::exists(folder / keeper::peers_file); };
  return fs::exists(dir / opened_file) || std::ranges::any_of(stopped, has_peers);
}

bool await_exit(const keeper::Descriptor& process, Instant deadline) {
  pollfd wanted{process.get(), POLLIN, 0};
  const auto left = std::chrono::duration_cast<std::chrono::milliseconds>(deadline - now());
  return process.get() < 0 ||
         TEMP_FAILURE_RETRY(::poll(&wanted, 1, static_cast<int>(std::max(left, 0ms).count()))) > 0;
}

// Each stand-in machine has a copy of the cluster's credentials.
void mend_credentials(const fs::path& dir) {
  const fs::path secrets = dir / keeper::credentials_folder;
  if (!security::Credentials::exist_in(secrets)) return;
  std::vector<fs::path> sources = keeper_folders(dir);
  sources.insert(sources.begin(), dir);
  for (const fs::path& source : sources) {
    try {
      security::Credentials::unpack(security::Credentials::load(source / keeper::credentials_folder).pack(),
                                    secrets);
      return;
    } catch (const std::runtime_error&) {
      continue;
    }
  }
}

}  // namespace

security::Credentials credentials_in(const fs::path& dir) {
  mend_credentials(dir);
  resume_rekey(dir);
  const fs::path secrets = dir / keeper::credentials_folder;
  if (!security::Credentials::exist_in(secrets)) return security::Credentials::create(secrets);
  security::Credentials credentials = security::Credentials::load(secrets);
  credentials.provide_for_scraper();
  return credentials;
}

Config merge_settings(const fs::path& folder, const std::optional<Json>& saved, const Json& settings,
                      std::uint32_t founding_machines) {
  Json merged = saved.value_or(Config{});
  const Config before = merged;
  merged.update(settings);
  Config config = merged;
  // While it waits for the cluster's first machines, it may be told another number.
  if (founding_machines > 0 && (!saved || before.founding_machines > 0))
    config.founding_machines = founding_machines;
  if (before.etcd_endpoints.empty() && !config.etcd_endpoints.empty() &&
      fs::exists(folder / "catalog/peers")) {
    throw std::runtime_error(
        fmt::format("the cluster of {} has a catalog of its own, which cannot move to --etcd-endpoints; use "
                    "another folder",
                    folder.string()));
  }
  return config;
}

Config prepare_keeper(const fs::path& folder, const std::string& credentials, const Json& settings,
                      std::uint32_t founding_machines) {
  keeper::make_private_folder(folder);
  Config config = merge_settings(folder, keeper::load_config(folder), settings, founding_machines);
  keeper::discard(folder / keeper::retired_file);
  security::Credentials::unpack(credentials, folder / keeper::credentials_folder);
  return config;
}

int start_keeper(const fs::path& dir, int leash) {
  keeper::discard(dir / keeper::address_file);
  const keeper::Descriptor nothing("/dev/null", O_RDONLY);
  const keeper::Descriptor log(dir / keeper::log_file, O_WRONLY | O_CREAT | O_APPEND);
  const fs::path program = fs::read_symlink("/proc/self/exe");
  keeper::Spawn request{.program = program,
                        .arguments = {program, "keeper", "--dir", dir},
                        .environment = keeper::own_environment(),
                        .directory = "/",
                        .descriptors = {leash >= 0 ? leash : nothing.get(), log.get(), log.get()},
                        .outlives_parent = true};
  if (leash >= 0) request.arguments.emplace_back("--until-stdin-closes");
  return keeper::spawn(request);
}

std::string await_keeper(const fs::path& dir, int pid) {
  for (Instant next_trial = now() + disk_patience;; std::this_thread::sleep_for(2ms)) {
    check_interrupt();
    if (const Names address = keeper::read_addresses(dir / keeper::address_file); !address.empty())
      return address.front();
    // A greeting may take long. But on a disk that takes no writes, the address would never come.
    if (now() > next_trial) {
      keeper::Draft(dir).append("\n");
      next_trial = now() + disk_patience;
    }
    if (int status = 0; ::waitpid(pid, &status, WNOHANG) == pid) {
      constexpr std::string_view prefix = "troth: ";
      const std::string words = keeper::last_line(dir / keeper::log_file);
      if (words.starts_with(prefix)) throw std::runtime_error(words.substr(prefix.size()));
      throw std::runtime_error(fmt::format("the keeper {}; see {}", keeper::describe_exit(status),
                                           (dir / keeper::log_file).string()));
    }
  }
}

void await_machines(Client& client, std::uint32_t count, Duration patience,
                    const std::function<void()>& meanwhile, Duration for_healing) {
  const Instant deadline = now() + patience;
  std::optional<Instant> all_up_at;
  for (Duration pause = 2ms;; pause = std::min<Duration>(pause * 3 / 2, 50ms)) {
    Json status;
    try {
      status = client.try_call("status", {{"jobs", false}, {"census", true}}, 1s);
    } catch (const NoCoordinator& silence) {
      status = {{"problem", silence.what()}};
    }
    const auto up = status.value("up", 0U);
    const std::string problem = status.value("problem", "");
    const bool all_up = up >= count && problem.empty();
    if (all_up && !all_up_at) all_up_at = now();
    const bool heals = all_up && status.at("catalog").value("healing", false);
    if (all_up && (!heals || now() > std::min(deadline, *all_up_at + for_healing))) {
      if (heals) remark("troth: the catalog is still healing, and may not yet be able to spare a machine\n");
      const std::string caveat = status.at("catalog").at("problem");
      if (!caveat.empty()) remark("troth: {}\n", caveat);
      return;
    }
    if (now() > deadline) {
      throw std::runtime_error(
          fmt::format("{} of {} machines have joined{}", up, count, problem.empty() ? "" : "; " + problem));
    }
    meanwhile();
    std::this_thread::sleep_for(pause);
  }
}

void start_cluster(const ClusterOptions& options, int leash) {
  const fs::path dir = full_path(options.dir);
  keeper::make_private_folder(dir);
  if (fs::exists(dir / keeper::config_file)) {
    throw std::runtime_error(fmt::format("{} is one keeper's folder; start it with 'troth keeper --dir {}'",
                                         dir.string(), dir.string()));
  }
  refuse_if_elsewhere(dir);
  const keeper::Descriptor lock = keeper::lock_folder(dir);
  keeper::make_private_folder(dir / "machines");
  const auto [machines, settings] = settle_shape(dir, options);
  std::vector<FolderFacts> facts;
  for (const fs::path& folder : keeper_folders(dir)) {
    if (!fs::exists(folder / keeper::retired_file)) facts.push_back(facts_of(folder));
    if (options.origin == Origin::untold && keeper::is_borrowed(folder, dir))
      keeper::refuse_borrowed(folder, dir);
  }
  if (options.origin == Origin::copy) mend_credentials(dir);
  settle_cluster_origin(dir, options.origin, facts);
  const std::string credentials = credentials_in(dir).pack();

  // Retired ones too, which are never prepared.
  for (const fs::path& folder : keeper_folders(dir)) {
    if (options.origin == Origin::restored && keeper::is_borrowed(folder, dir) &&
        !keeper::running_keeper(folder))
      keeper::note_launcher(folder, keeper::home_of(dir));
  }

  std::vector<fs::path> stopped;
  Names addresses;
  std::uint32_t retired = 0;
  const Sides sides = sides_in(dir);
  if (!sides.left.empty()) remark("troth: {}\n", sides.advice());
  for (std::uint32_t index = 0; index < machines; ++index) {
    const fs::path folder = dir / "machines" / fmt::format("m{}", index);
    if (fs::exists(folder / keeper::retired_file) || std::ranges::count(sides.left, folder) > 0) {
      ++retired;
    } else if (!keeper::running_keeper(folder)) {
      stopped.push_back(folder);
    } else if (addresses.size() < max_join_addresses) {
      std::ranges::copy(keeper::read_addresses(folder / keeper::address_file), std::back_inserter(addresses));
    }
  }
  // One that remembers the cluster goes first, so that those with empty disks join it.
  std::ranges::stable_partition(
      stopped, [](const fs::path& folder) { return fs::exists(folder / keeper::config_file); });

  const bool has_run = has_opened(dir, stopped);
  const std::size_t founders = has_run ? 0 : put_holders_first(stopped);
  bool all_tried = false;
  std::vector<int> pids;
  try {
    const auto prepare = [&, &machines = machines, &settings = settings](const fs::path& folder) {
      declare_origin(folder, options.origin, credentials);
      Config config = prepare_keeper(folder, credentials, settings, addresses.empty() ? machines : 0);
      config.name = folder.filename();
      config.machines_on_host = machines;
      if (const auto racks = settings.value("failure_domains", 0U); racks > 0)
        config.failure_domain =
            fmt::format("rack{}", number_of(folder) * std::min(racks, machines) / machines);
      config.join = addresses;
      if (config.name != "m0")
        config.listen = keeper::parse_endpoint(config.listen).host;  // a port is for the first
      keeper::save_config(folder, config);
      if (keeper::is_linked(folder, dir)) keeper::note_launcher(folder, keeper::home_of(dir));
    };
    // A cluster that has run before goes on without the machines that cannot start, as it does over ssh.
    std::set<std::string> failures;
    const auto tolerate = [&](const fs::path& folder, const std::function<void()>& step) {
      try {
        step();
      } catch (const Interrupted&) {
        throw;
      } catch (const std::runtime_error& error) {
        if (!has_run || leash >= 0) throw;
        failures.insert(fmt::format("{}: {}", folder.filename().string(), error.what()));
      }
    };
    std::map<fs::path, int> starting;
    std::vector<KeeperReviver> revivers;
    const auto await_starting = [&] {
      for (const auto& each : std::exchange(starting, {}))
        tolerate(each.first, [&] { await_keeper(each.first, each.second); });
    };
    // Preparing a folder is mostly waiting for the disk, so many do it at once. A founder goes alone.
    for (std::span<const fs::path> left = stopped; !left.empty();) {
      const std::size_t begun = stopped.size() - left.size();
      const std::size_t most = addresses.empty() ? 1 : begun < founders ? founders - begun : folders_at_once;
      const auto batch = left.first(std::min(left.size(), most));
      left = left.subspan(batch.size());
      // An empty disk must not found a second cluster.
      if (addresses.empty() && !failures.empty() && !fs::exists(batch.front() / keeper::config_file)) break;
      std::vector<std::future<void>> prepared;
      for (const fs::path& folder : batch)
        prepared.push_back(std::async(std::launch::async, prepare, folder));
      for (const std::future<void>& each : prepared) each.wait();
      if (begun == founders) await_starting();
      for (auto next = prepared.begin(); const fs::path& folder : batch) {
        tolerate(folder, [&] {
          next++->get();
          const int pid = pids.emplace_back(start_keeper(folder, leash));
          if (leash >= 0) revivers.emplace_back(folder, folder.filename(), leash, pid);
          if (addresses.empty()) return addresses.push_back(await_keeper(folder, pid));
          starting[folder] = pid;
        });
      }
    }
    await_starting();
    all_tried = true;
    if (!failures.empty()) throw std::runtime_error(fmt::format("{}", fmt::join(failures, "\ntroth: ")));
    Client client(dir);
    await_machines(client, machines - retired, 60s, [&] {
      for (KeeperReviver& keeper : revivers) (void)keeper.keep_alive();
    });
    if (leash < 0 && !fs::exists(dir / opened_file)) replace_whole_file(dir / opened_file, "");
  } catch (const std::exception& failure) {
    // A cluster that has run before stays up, since it may be waiting for `troth forget`.
    if (all_tried && has_run && leash < 0 && dynamic_cast<const Interrupted*>(&failure) == nullptr) throw;
    stop_keepers(stopped);
    for (const int pid : pids) {
      if (::waitpid(pid, nullptr, WNOHANG) != 0) continue;
      // It had not yet taken its folder, but may have since, and the next command must find that free.
      ::kill(pid, SIGKILL);
      TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0));
    }
    throw;
  }
}

bool has_current_coordinator(Client& client, Duration patience) {
  return !client.try_call("status", {{"jobs", false}, {"current", true}}, patience).contains("again");
}

Json try_to_forget(Client& client, const Names& machines, Consent consent, Duration patience,
                   bool checks_names) {
  // A keeper that is cut off sees a stalled catalog where the others have one that works.
  const bool stalled = !has_current_coordinator(client, 1s);
  return client.try_call("forget",
                         {{"machines", machines},
                          {"force", consent == Consent::everything},
                          {"unheard", consent >= Consent::unheard},
                          {"may_rebuild", stalled},
                          {"accepted", all_receipts(client.dir())},
                          {"checks_names", checks_names && !stalled}},
                         stalled ? patience : std::min<Duration>(patience, 2s));
}

static void end_keepers(const std::vector<fs::path>& folders, int signal, Duration patience) {
  std::vector<std::pair<int, keeper::Descriptor>> keepers;
  for (const fs::path& folder : folders) {
    if (const std::optional<int> pid = keeper::running_keeper(folder)) {
      keepers.emplace_back(*pid, keeper::watch_exit(*pid));
      ::kill(*pid, signal);
      ::kill(*pid, SIGCONT);
    }
  }
  const Instant deadline = now() + patience + 20s;
  for (const auto& [pid, process] : keepers) {
    if (!await_exit(process, deadline)) ::kill(pid, SIGKILL);
    await_exit(process, deadline + 10s);
    ::waitpid(pid, nullptr, WNOHANG);  // in case it is this process's child
  }
}

void stop_keepers(const std::vector<fs::path>& folders) { end_keepers(folders, SIGINT, 0s); }

void drain_keepers(const std::vector<fs::path>& folders) {
  if (folders.empty()) return;
  const Config config = keeper::load_config(folders.front()).value_or(Config{});
  end_keepers(folders, SIGTERM, std::chrono::seconds(config.grace_seconds));
}

}  // namespace troth::cli
