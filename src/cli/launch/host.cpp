#include "cli/launch/host.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/asio/ip/host_name.hpp>

#include "cli/commands/checkup.hpp"
#include "cli/launch/local_cluster.hpp"

namespace troth::cli {

namespace ip = boost::asio::ip;

std::string choose_address(const Json& settings, const std::string& hint, const Names& all_hints) {
  if (const std::string subnet = settings.value("subnet", ""); !subnet.empty())
    return keeper::address_in_subnet(subnet);
  const auto routable = [](const std::string& address) {
    return !address.empty() && !keeper::is_loopback(address);
  };
  if (routable(hint)) return hint;
  const auto other = std::ranges::find_if(all_hints, routable);
  const std::string address = other == all_hints.end() ? hint : keeper::address_towards(*other);
  return address.empty() ? keeper::resolve(ip::host_name()).host : address;
}

std::string start_host(const fs::path& folder, HostOrder order, const std::string& hint, int leash) {
  require_fit(folder, order.settings, order.hints.size());
  order.settings["advertise"] = choose_address(order.settings, hint, order.hints);
  declare_origin(folder, order.origin, order.credentials);
  keeper::Config config = prepare_keeper(folder, order.credentials, order.settings, order.founding_machines);
  config.name = order.name;
  config.join = order.join;
  config.launched = true;
  keeper::save_config(folder, config);
  return await_keeper(folder, start_keeper(folder, leash));
}

void require_settings_for_many(const Json& settings) {
  const std::string listen = keeper::parse_endpoint(settings.value("listen", "")).host;
  if (settings.contains("advertise") || !(listen.empty() || keeper::is_wildcard(listen))) {
    throw std::runtime_error("each host has its own address; choose the network with --subnet");
  }
}

void write_peers(const fs::path& dir, const Names& addresses) {
  replace_whole_file(dir / keeper::peers_file, fmt::format("{}\n", fmt::join(addresses, "\n")));
}

}  // namespace troth::cli
