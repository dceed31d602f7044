#include "cli/commands/unlisted.hpp"

#include <algorithm>
#include <set>

namespace troth::cli {

Names add_unlisted(Client& client, Json& machines) {
  const std::string answered = machines.at(0).at("address");
  const std::string cluster = keeper::Connection(client.tls(), answered).call("ping").value("cluster", "");
  std::set<std::string> seen;
  std::set<std::string> listed;
  for (const Json& machine : machines) listed.insert(machine.at("name").get<std::string>());
  std::set<std::string> found;
  for (const Json& machine : machines) found.insert(machine.at("address").get<std::string>());
  std::ranges::copy(keeper::read_addresses(client.dir() / keeper::peers_file),
                    std::inserter(found, found.end()));
  Names unanswered;
  for (std::mutex mutex; !found.empty();) {
    Json unasked = Json::array();
    for (const std::string& address : std::exchange(found, {})) {
      if (seen.insert(address).second)
        unasked.push_back({{"name", address}, {"address", address}, {"state", "unknown"}});
    }
    const auto failures =
        client.for_each_machine(unasked, [&](const std::string& address, keeper::Connection& keeper) {
          const Json answer = keeper.call("ping", {{"wants_peers", true}});
          // An old address may be another cluster's by now.
          if (const std::string theirs = answer.value("cluster", ""); !theirs.empty() && theirs != cluster)
            return;
          const std::lock_guard lock(mutex);
          std::ranges::copy(answer.value("peers", Names()), std::inserter(found, found.end()));
          if (listed.insert(answer.at("name").get<std::string>()).second)
            machines.push_back({{"name", answer.at("name")}, {"address", address}, {"state", "up"}});
        });
    for (const auto& [address, failure] : failures) unanswered.push_back(address);
  }
  return unanswered;
}

Json every_machine(Client& client, const Json& status) {
  Json machines = status.at("machines");
  if (!status.contains("again")) return machines;
  for (const std::string& address : add_unlisted(client, machines)) {
    const auto is_there = [&](const Json& machine) { return machine.at("address") == address; };
    if (const auto listed = std::find_if(machines.begin(), machines.end(), is_there);
        listed != machines.end()) {
      (*listed)["state"] = "down";
    } else {
      machines.push_back({{"name", address}, {"address", address}, {"state", "down"}});
    }
  }
  return machines;
}

}  // namespace troth::cli
