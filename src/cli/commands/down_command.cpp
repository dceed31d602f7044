// down: stops every keeper of a cluster, whether or not it has a coordinator.
#include <fmt/ranges.h>

#include <csignal>
#include <future>

#include "cli/commands/unlisted.hpp"
#include "cli/options.hpp"
#include "folder/families.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

// Otherwise its host says that no keeper is there.
bool is_silent(const keeper::Tls& tls, const std::string& address) {
  try {
    keeper::Connection(tls, address, 1s).call("ping");
    return false;
  } catch (const keeper::NetworkError& error) {
    return error.cause() == keeper::NetworkError::Cause::silent;
  }
}

// What running jobs have spent lately is only in the keepers' memory.
void record_spending(Client& client) {
  try {
    (void)client.try_call("status", {{"jobs", false}, {"current", true}, {"records", true}}, 0s);
  } catch (const std::runtime_error& error) {
    remark("troth: the running jobs' latest figures were not recorded: {}\n", error.what());
  }
}

// Returns the machines that may be running and did not answer.
Names stop_remote_keepers(const ClusterAddress& where) {
  Client client = where.connect_directly();
  client.insist_on_original();
  const Json status = client.try_call("status", {{"jobs", false}, {"stopping", true}}, 0s);
  Json machines = status.at("machines");
  const Names unanswered = status.contains("again") ? add_unlisted(client, machines) : Names();
  // Only a coordinator with a majority behind it knows which machines are really down.
  const auto is_up = [](const Json& machine) { return machine.at("state") == "up"; };
  const bool is_sure = !status.contains("again") && status.value("problem", "").empty() &&
                       (std::ranges::all_of(machines, is_up) || has_current_coordinator(client, 0s));
  const auto works = [](const Json& machine) { return !machine.value("jobs", Names()).empty(); };
  if (is_sure && std::ranges::any_of(machines, works)) record_spending(client);
  Names running;
  std::set<std::string> surely_down;
  for (Json& machine : machines) {
    const std::string name = machine.at("name");
    if (is_up(machine)) running.push_back(name);
    // One with a fault is listed as down although it reports.
    if (is_sure && machine.at("state") == "down" && machine.value("fault", "").empty())
      surely_down.insert(name);
    machine["state"] = "unknown";  // one that is cut off may still hear us
  }
  const auto failures = client.for_each_machine(
      machines, [](const std::string&, keeper::Connection& keeper) { stop_keeper(keeper); });
  for (const auto& [machine, failure] : failures) remark("troth: {} was not reached: {}\n", machine, failure);
  std::erase_if(running, [&](const std::string& name) { return !failures.contains(name); });
  std::map<std::string, std::future<bool>> silences;  // by name, or else by address
  std::set<std::string> asked;
  const auto ask = [&](const std::string& name, const std::string& address) {
    if (asked.insert(address).second)
      silences[name] = std::async(std::launch::async, is_silent, std::cref(client.tls()), address);
  };
  for (const Json& machine : machines) {
    const std::string name = machine.at("name");
    if (failures.contains(name) && !surely_down.contains(name) && std::ranges::count(running, name) == 0)
      ask(name, machine.at("address"));
  }
  for (const std::string& address : unanswered) ask(address, address);
  for (auto& [name, silence] : silences) {
    if (silence.get()) running.push_back(name);
  }
  return running;
}

// Those that a keeper's folder knows of, unless their hosts say that nothing listens there.
Names peers_that_may_run(const fs::path& dir) {
  Names peers = keeper::read_addresses(dir / keeper::peers_file);
  if (peers.empty()) return {};
  const Client client(dir);
  std::erase_if(peers, [&](const std::string& address) {
    try {
      keeper::Connection(client.tls(), address, 1s).call("ping");
      return false;
    } catch (const keeper::NetworkError& error) {
      return error.refused() || error.cause() == keeper::NetworkError::Cause::foreign;
    }
  });
  return peers;
}

// One that listens on another host's loopback cannot be called, but it shares its folder with this host.
void stop_keepers_elsewhere(std::vector<fs::path> folders) {
  const auto has_stopped = [](const fs::path& folder) { return !keeper::is_locked_elsewhere(folder); };
  std::erase_if(folders, has_stopped);
  for (const fs::path& folder : folders) keeper::replace_file(folder / keeper::stop_file, "");
  for (const Instant deadline = keeper::now() + 60s; !folders.empty(); std::this_thread::sleep_for(50ms)) {
    if (keeper::now() > deadline) {
      throw std::runtime_error(fmt::format(
          "the keeper of {} still runs on another host; run troth down there", folders.front().string()));
    }
    std::erase_if(folders, has_stopped);
  }
}

void down(const ClusterAddress& where) {
  const std::vector<fs::path> folders = keeper_folders(where.dir);
  for (const fs::path& folder : folders) {
    if (const std::optional<int> pid = keeper::running_keeper(folder)) ::kill(*pid, SIGCONT);
  }
  Names left;
  bool reached = true;
  try {
    left = stop_remote_keepers(where);
  } catch (const NotRunning& error) {
    if (folders.empty() && !where.addresses.empty() &&
        keeper::read_addresses(where.dir / keeper::peers_file).empty()) {
      throw std::runtime_error(
          fmt::format("no keeper listens at {}, and the cluster's others may still be running; give one of "
                      "those as --connect",
                      fmt::join(where.addresses, ", ")));
    }
    if (folders.empty()) remark("troth: {}\n", error.what());
  } catch (const MayBeCopy&) {
    throw;
  } catch (const std::exception&) {
    if (folders.empty()) throw;  // the keepers in this folder can be stopped without calling them
    reached = false;
  }
  stop_keepers(folders);
  keeper::end_orphaned_families(folders);
  stop_keepers_elsewhere(folders);
  if (!reached) left = peers_that_may_run(where.dir);
  for (const fs::path& folder : folders) std::erase(left, folder.filename().string());
  if (!left.empty()) throw std::runtime_error(fmt::format("{} may still be running", fmt::join(left, ", ")));
}

}  // namespace

void add_down_command(CLI::App& app) {
  const auto where = std::make_shared<ClusterAddress>();
  CLI::App& command =
      *app.add_subcommand("down", "Stop every machine of a cluster; its jobs and results stay on disk");
  add_address_options(command, *where);
  command.callback([where] { down(*where); });
}

}  // namespace troth::cli
