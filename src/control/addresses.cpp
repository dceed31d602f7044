#include "control/addresses.hpp"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/network_v6.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <charconv>

#include "control/connection.hpp"

namespace troth::keeper {

namespace ip = boost::asio::ip;

namespace {

std::uint16_t parse_port(std::string_view text) {
  std::uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  if (error != std::errc() || end != text.end()) {
    throw std::invalid_argument(fmt::format("'{}' is not a port number", text));
  }
  return port;
}

[[noreturn]] void cannot_listen(const std::string& host, Ports ports, int cause) {
  throw std::system_error(
      cause, std::generic_category(),
      ports.first == ports.last
          ? fmt::format("cannot listen on {}", join_port(host, ports.first))
          : fmt::format("cannot listen on {}-{}", join_port(host, ports.first), ports.last));
}

// Gives nothing if the port is in use. A socket that is only bound, or lingers, counts unless
// `despite_bound`.
std::optional<Listener> try_listen(const std::string& host, Ports range, unsigned port, bool despite_bound) {
  ip::tcp::endpoint endpoint(ip::make_address(host), static_cast<std::uint16_t>(port));
  Descriptor socket(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (socket.get() < 0) throw_errno("cannot make a socket");
  const auto share = [&](int on) {
    return ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  };
  auto size = static_cast<socklen_t>(endpoint.size());
  share(despite_bound ? 1 : 0);
  // It is shared in any case, so that the port can be had again while its connections linger.
  if (::bind(socket.get(), endpoint.data(), size) == 0 && share(1) == 0 &&
      ::listen(socket.get(), SOMAXCONN) == 0 && ::getsockname(socket.get(), endpoint.data(), &size) == 0) {
    return Listener{std::move(socket), endpoint.port()};
  }
  if (errno != EADDRINUSE) cannot_listen(host, range, errno);
  return std::nullopt;
}

// Of the interfaces that have all these flags.
std::vector<ip::address> addresses_with(unsigned flags) {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) throw_errno("cannot list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(first, ::freeifaddrs);
  std::vector<ip::address> addresses;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr == nullptr ? AF_UNSPEC : each->ifa_addr->sa_family;
    if ((family != AF_INET && family != AF_INET6) || (each->ifa_flags & flags) != flags) continue;
    ip::tcp::endpoint endpoint(family == AF_INET ? ip::tcp::v4() : ip::tcp::v6(), 0);
    std::memcpy(endpoint.data(), each->ifa_addr, endpoint.size());
    // An address of one link means nothing to another machine without the name of its own interface.
    if (family == AF_INET || !endpoint.address().to_v6().is_link_local())
      addresses.push_back(endpoint.address());
  }
  return addresses;
}

// Throws boost::system::system_error if it is no subnet.
bool is_in_subnet(const ip::address& address, const std::string& subnet) {
  const auto has = []<class Network>(const Network& network, const auto& member) {
    return Network(member, network.prefix_length()).canonical() == network.canonical();
  };
  if (is_ipv6(subnet)) return address.is_v6() && has(ip::make_network_v6(subnet), address.to_v6());
  return address.is_v4() && has(ip::make_network_v4(subnet), address.to_v4());
}

}  // namespace

Endpoint parse_endpoint(const std::string& text) {
  const HostAndPort parts = split_port(text);
  return {parts.host, parse_port(parts.port)};
}

Ports parse_ports(const std::string& text) {
  const std::size_t dash = text.find('-');
  if (dash != std::string::npos) {
    const Ports ports{parse_port(text.substr(0, dash)), parse_port(text.substr(dash + 1))};
    if (ports.first > 0 && ports.first <= ports.last) return ports;
  }
  throw std::invalid_argument(fmt::format("'{}' is not a range of ports, such as 7000-7999", text));
}

std::string address_in_subnet(const std::string& subnet) {
  try {
    for (const ip::address& address : addresses_with(0)) {
      if (is_in_subnet(address, subnet)) return address.to_string();
    }
  } catch (const boost::system::system_error&) {
    throw std::invalid_argument(fmt::format("'{}' is not a subnet, such as 10.1.0.0/16", subnet));
  }
  throw std::invalid_argument("this machine has no address in " + subnet);
}

bool is_own_address(const std::string& host) {
  return is_loopback(host) || std::ranges::any_of(addresses_with(0), [&](const ip::address& address) {
           return address.to_string() == host;
         });
}

std::vector<std::string> outer_addresses() {
  std::vector<std::string> of_v4;
  std::vector<std::string> of_v6;
  for (const ip::address& address : addresses_with(IFF_UP)) {
    if (!address.is_loopback()) (address.is_v4() ? of_v4 : of_v6).push_back(address.to_string());
  }
  return of_v4.empty() ? of_v6 : of_v4;
}

std::string address_towards(const std::string& other) {
  constexpr std::uint16_t any_port = 9;
  try {
    boost::asio::io_context io;
    ip::udp::socket socket(io);
    socket.connect({ip::make_address(other), any_port});
    return socket.local_endpoint().address().to_string();
  } catch (const boost::system::system_error&) {
    return "";
  }
}

Endpoint resolve(const std::string& text) {
  Endpoint endpoint = parse_endpoint(text);
  boost::system::error_code error;
  const ip::address number = ip::make_address(endpoint.host, error);
  if (!error) return {number.to_string(), endpoint.port};
  boost::asio::io_context io;
  auto found = ip::tcp::resolver(io).resolve(ip::tcp::v4(), endpoint.host, "0", error);
  // A name server that did not answer has not said that there is no IPv4 address.
  if (error && error != boost::asio::error::host_not_found_try_again) {
    boost::system::error_code for_v6;
    found = ip::tcp::resolver(io).resolve(ip::tcp::v6(), endpoint.host, "0", for_v6);
    if (!for_v6) error.clear();
  }
  if (error)
    throw NetworkError(NetworkError::Cause::silent, fmt::format("{}: {}", endpoint.host, error.message()));
  endpoint.host = found.begin()->endpoint().address().to_string();
  return endpoint;
}

Listener listen_on(const std::string& host, Ports ports) {
  return std::move(listen_on_several(host, ports, 1, {}).front());
}

std::vector<Listener> listen_on_several(const std::string& host, Ports ports, std::size_t count,
                                        const std::set<std::uint16_t>& reserved) {
  std::vector<Listener> listeners;
  const auto take = [&](unsigned port, bool despite_bound) {
    if (listeners.size() == count || reserved.contains(static_cast<std::uint16_t>(port))) return;
    if (auto listener = try_listen(host, ports, port, despite_bound))
      listeners.push_back(std::move(*listener));
  };
  for (std::size_t index = 0; ports.first == 0 && index < count; ++index) take(0, false);
  for (int port = ports.first; port <= ports.last; ++port) take(port, false);
  // Downwards, since etcd's ports were among the first to be taken.
  for (int port = ports.last; port >= ports.first; --port) take(port, true);
  if (listeners.size() < count) cannot_listen(host, ports, EADDRINUSE);
  return listeners;
}

}  // namespace troth::keeper
