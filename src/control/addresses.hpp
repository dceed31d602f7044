// IP addresses and listening sockets.
#pragma once

#include <set>

#include "base/host_and_port.hpp"
#include "control/files.hpp"

namespace troth::keeper {

struct Endpoint {
  std::string host;
  std::uint16_t port = 0;
  [[nodiscard]] std::string text() const { return join_port(host, port); }
};

// Both ends are included. Zeros mean any free port.
struct Ports {
  std::uint16_t first = 0;
  std::uint16_t last = 0;
};
TROTH_JSON(Ports, first, last)

// These throw std::invalid_argument.
[[nodiscard]] Endpoint parse_endpoint(const std::string& text);  // HOST or HOST:PORT
[[nodiscard]] Ports parse_ports(const std::string& text);        // LO-HI
[[nodiscard]] std::string address_in_subnet(const std::string& subnet);

[[nodiscard]] inline bool is_loopback(const std::string& address) {
  return address.starts_with("127.") || split_port(address).host == "::1";
}
// To listen there is to listen on every interface.
[[nodiscard]] inline bool is_wildcard(const std::string& host) { return host == "0.0.0.0" || host == "::"; }
// Whether one of this machine's interfaces has it. One that a router translates is on none.
[[nodiscard]] bool is_own_address(const std::string& host);
// This machine's, other than loopback. They are its IPv4 ones, unless it has none.
[[nodiscard]] std::vector<std::string> outer_addresses();
// This machine's address on the route to another, or "" if it has no route. It sends nothing.
[[nodiscard]] std::string address_towards(const std::string& other);

// Turns the host's name into a number, of IPv4 if it has both kinds. Throws NetworkError.
[[nodiscard]] Endpoint resolve(const std::string& text);

struct Listener {
  Descriptor socket;
  std::uint16_t port = 0;
};

// Takes one port of the range, as below.
[[nodiscard]] Listener listen_on(const std::string& host, Ports ports);

// Takes `count` ports that are not `reserved`. One to which any socket is still bound comes last, since
// another keeper on the host may be holding it for an etcd that is restarting. Throws std::system_error.
[[nodiscard]] std::vector<Listener> listen_on_several(const std::string& host, Ports ports, std::size_t count,
                                                      const std::set<std::uint16_t>& reserved);

}  // namespace troth::keeper
