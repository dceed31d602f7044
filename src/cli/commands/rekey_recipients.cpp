#include "cli/commands/rekey_recipients.hpp"

#include <fmt/ranges.h>

#include <mutex>
#include <set>

#include "cli/launch/local_cluster.hpp"
#include "cli/launch/remote_cluster.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

struct OwnKeeper {
  fs::path folder;
  std::string name;
  std::string address;  // where it listens, or last did
  bool runs;
};

std::vector<OwnKeeper> own_keepers(const fs::path& dir) {
  std::vector<OwnKeeper> keepers;
  for (const fs::path& folder : keeper_folders(dir)) {
    const Json config =
        Json::parse(keeper::read_text(folder / keeper::config_file).value_or(""), nullptr, false);
    const Names address = keeper::read_addresses(folder / keeper::address_file);
    keepers.push_back({folder, config.is_object() ? config.value("name", "") : "",
                       address.empty() ? "" : address.front(),
                       keeper::running_keeper(folder) || keeper::is_locked_elsewhere(folder)});
  }
  return keepers;
}

std::string stated_address(const std::vector<OwnKeeper>& keepers, const std::string& entry) {
  if (const auto own = std::ranges::find(keepers, entry, &OwnKeeper::name); own != keepers.end())
    return own->address;
  if (keeper::parse_endpoint(entry).port == 0) {
    throw std::runtime_error(
        fmt::format("--to needs HOST:PORT for '{}', since any machine can take a name", entry));
  }
  return keeper::resolve(entry).text();
}

std::set<std::string> names_of(const keeper::Tls& tls, const Json& machines) {
  std::mutex mutex;
  std::set<std::string> names;
  (void)for_each_machine(tls, machines, [&](const std::string&, keeper::Connection& keeper) {
    std::string name = keeper.call("ping").at("name");
    const std::lock_guard lock(mutex);
    names.insert(std::move(name));
  });
  return names;
}

}  // namespace

Json stated_recipients(const fs::path& dir, const Names& stated) {
  const std::vector<OwnKeeper> keepers = own_keepers(dir);
  Json machines = Json::array();
  std::set<std::string> addresses;
  for (const std::string& entry : stated) {
    const std::string address = stated_address(keepers, entry);
    if (address.empty() || addresses.insert(address).second)
      machines.push_back({{"name", entry}, {"address", address}, {"state", address.empty() ? "down" : "up"}});
  }
  if (!keepers.empty() && keepers.back().folder == dir && !addresses.contains(keepers.back().address)) {
    throw std::runtime_error(fmt::format(
        "{0} will hold the new credentials, so add its machine {1} to --to, or give another --dir",
        dir.string(), keepers.back().name));
  }
  return machines;
}

Json not_started_from(const fs::path& dir, const Json& machines) {
  std::set<std::string> own;
  for (const OwnKeeper& each : own_keepers(dir)) {
    if (each.runs && !fs::exists(each.folder / keeper::retired_file)) own.insert(each.address);
  }
  // Those are what the hosts said over ssh. In any other folder the file has whoever has joined.
  if (!hosts_of(dir).empty()) {
    for (const std::string& address : keeper::read_addresses(dir / keeper::peers_file)) own.insert(address);
  }
  Json others = Json::array();
  std::ranges::copy_if(machines, std::back_inserter(others),
                       [&](const Json& machine) { return !own.contains(machine.at("address")); });
  return others;
}

void refuse_strangers(const Json& strangers, const Json& machines) {
  if (strangers.empty()) return;
  std::string table;
  for (const Json& machine : machines) {
    const bool is_stranger = std::find(strangers.begin(), strangers.end(), machine) != strangers.end();
    // A name is a stranger's own text, which must not redraw the list.
    const auto quoted = [&](const char* key) { return machine.at(key).dump(-1, ' ', true); };
    table += fmt::format("\n  {} at {}{}", quoted("name"), quoted("address"),
                         is_stranger ? ", not started from this folder" : "");
  }
  throw std::runtime_error(
      "say who gets the new credentials: give --to HOST:PORT,... with every machine that you trust. Any "
      "other "
      "is left out. Nothing was changed. The cluster says that it has" +
      table);
}

Json without_vacated(const fs::path& dir, Json machines) {
  const std::vector<OwnKeeper> keepers = own_keepers(dir);
  for (Json& machine : machines) {
    const auto is_there = [&](const OwnKeeper& own) { return machine.at("address") == own.address; };
    const auto is_meant = [&](const OwnKeeper& own) {
      return is_there(own) || machine.at("name") == own.name;
    };
    if (std::ranges::any_of(keepers, is_meant) &&
        std::ranges::none_of(keepers, [&](const OwnKeeper& own) { return own.runs && is_there(own); }))
      machine["state"] = "down";
  }
  return machines;
}

void disown_all_but(const fs::path& dir, const keeper::Tls& tls, const Json& recipients) {
  for (const OwnKeeper& own : own_keepers(dir)) {
    const auto is_it = [&](const Json& machine) {
      return machine.at("name") == own.name || machine.at("address") == own.address;
    };
    if (std::ranges::none_of(recipients, is_it)) replace_whole_file(own.folder / keeper::retired_file, "");
  }
  const std::set<std::string> names = names_of(tls, recipients);
  for (const std::string& host : hosts_of(dir)) {
    if (!names.contains(host)) drop_host(dir, host);
  }
}

void open_catalog_among(Client& client, const Json& recipients) {
  const std::set<std::string> names = names_of(client.tls(), recipients);
  Names awaited;  // The catalog opens first, and only then can its coordinator forget them.
  for (const Instant deadline = keeper::now() + 60s;;) {
    Json answer = Json::object();
    if (awaited.empty()) {
      answer = client.try_call("status", {{"jobs", false}, {"current", true}}, 1s);
      if (!answer.contains("again")) return;
      awaited = answer.value("/catalog/holders"_json_pointer, Names());
      std::erase_if(awaited, [&](const std::string& name) { return names.contains(name); });
    }
    std::string obstacle;
    // One holder is never a majority. Several may be, and be going on with the old credentials.
    if (awaited.size() > 1) {
      obstacle = fmt::format("the catalog waits for those that are left out; run troth forget --unheard {}",
                             fmt::join(awaited, " "));
    } else if (!awaited.empty()) {
      try {
        answer = try_to_forget(client, awaited, Consent::unheard, 10s, false);
        if (!answer.contains("again"))
          remark("troth: {} held the catalog, and is forgotten\n", std::exchange(awaited, {}).front());
      } catch (const keeper::Refusal& refusal) {
        obstacle = fmt::format("the catalog waits for troth forget {}: {}", awaited.front(), refusal.what());
      }
    }
    if (keeper::now() > deadline && obstacle.empty()) obstacle = answer.value("again", "");
    if (!obstacle.empty()) throw std::runtime_error("the new credentials are in use, but " + obstacle);
  }
}

}  // namespace troth::cli
