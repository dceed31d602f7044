#include "keeper/machine/station.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/asio/ip/address.hpp>
#include <boost/asio/ip/host_name.hpp>

#include "control/connection.hpp"

namespace troth::keeper {

namespace {

constexpr const char* any_host = "0.0.0.0";

// "" for a name that does not resolve.
std::string number_of(const std::string& address) {
  try {
    return resolve(address).host;
  } catch (const NetworkError&) {
    return "";
  }
}

// "" if every --join address is on loopback, or unknown.
std::string first_distant_join(const Config& config) {
  for (const std::string& address : config.join) {
    if (std::string host = number_of(address); !host.empty() && !is_loopback(host)) return host;
  }
  return "";
}

// Debian and Ubuntu put a host's own name on loopback, though the others know it by a real address.
bool is_own_name_on_loopback(const std::string& name) {
  const std::string number = number_of(name);
  return name != number && name != "localhost" && is_loopback(number) &&
         number == number_of(boost::asio::ip::host_name());
}

std::string address_to_advertise(const std::string& name, const Config& config) {
  if (!is_own_name_on_loopback(name)) return resolve(name).host;
  if (!config.subnet.empty()) return address_in_subnet(config.subnet);
  if (const std::string other = first_distant_join(config); !other.empty()) {
    if (std::string facing = address_towards(other); !facing.empty()) return facing;
  }
  const Names outer = outer_addresses();
  if (outer.size() == 1) return outer.front();
  if (outer.empty() || (config.join.empty() && config.founding_machines <= 1)) return resolve(name).host;
  throw std::runtime_error(
      fmt::format("{} is a loopback address on this machine, which has several others: {}; give --advertise "
                  "the one at which the other machines reach it, or give --subnet",
                  name, fmt::join(outer, ", ")));
}

}  // namespace

Station open_station(const Config& config) {
  const Endpoint wanted = config.listen.empty() ? Endpoint{} : parse_endpoint(config.listen);
  Station station{.listen_host = wanted.host.empty() ? "" : address_to_advertise(wanted.host, config)};
  if (!config.advertise.empty()) {
    station.advertised_host = address_to_advertise(config.advertise, config);
  } else if (!config.subnet.empty()) {
    station.advertised_host = address_in_subnet(config.subnet);
  } else if (is_wildcard(station.listen_host)) {
    station.advertised_host = address_to_advertise(boost::asio::ip::host_name(), config);
  } else {
    station.advertised_host = station.listen_host.empty() ? "127.0.0.1" : station.listen_host;
  }
  if (station.listen_host.empty()) station.listen_host = station.advertised_host;
  // Keepers and commands on this host still find that name on loopback.
  const std::string& name = wanted.host.empty() ? config.advertise : wanted.host;
  if (!name.empty() && is_own_name_on_loopback(name) && outer_addresses() == Names{station.listen_host})
    station.listen_host = any_host;
  if (station.listen_host == any_host && is_ipv6(station.advertised_host)) station.listen_host = "::";
  if (is_loopback(station.advertised_host) && !config.join.empty() &&
      !is_loopback(number_of(config.join.front()))) {
    throw std::runtime_error(parse_endpoint(config.join.front()).host +
                             " could not reach this keeper on loopback; give --advertise or --subnet");
  }

  const std::uint16_t preferred = wanted.port != 0 ? wanted.port : config.last_port;
  try {
    // The same port as last time lets the others find this keeper after all have restarted.
    station.listener =
        listen_on(station.listen_host, preferred != 0 ? Ports{preferred, preferred} : config.ports);
  } catch (const std::system_error&) {
    if (wanted.port != 0) throw;
    station.listener = listen_on(station.listen_host, config.ports);
  }
  return station;
}

FirstJoin find_first_join(const Config& config, const std::string& own_address) {
  if (config.join.empty()) return FirstJoin::none;
  const Endpoint first = parse_endpoint(config.join.front());
  const Endpoint own = parse_endpoint(own_address);
  if (first.port != own.port) return FirstJoin::another;
  const std::string number = number_of(first.host);
  if (number.empty()) return FirstJoin::unresolved;
  const bool is_own = number == own.host || (!is_loopback(own.host) && is_own_name_on_loopback(first.host));
  return is_own ? FirstJoin::itself : FirstJoin::another;
}

std::string loopback_clash(const std::string& own, const std::string& other) {
  const std::string host = split_port(other).host;
  boost::system::error_code not_a_number;
  const bool is_outer = !boost::asio::ip::make_address(host, not_a_number).is_loopback() && !not_a_number;
  if (!is_loopback(own) || !is_outer || std::ranges::count(outer_addresses(), host) > 0) return "";
  return fmt::format(
      "the keeper at {} gives the others a loopback address, which {} cannot reach; start it again with "
      "--advertise or --subnet",
      own, host);
}

}  // namespace troth::keeper
