// IPv4 addresses and listening sockets.
#pragma once

#include <set>

#include "control/files.hpp"

namespace troth::keeper {

struct Endpoint {
  std::string host;
  std::uint16_t port = 0;
  [[nodiscard]] std::string text() const { return host + ":" + std::to_string(port); }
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

[[nodiscard]] inline bool is_loopback(const std::string& address) { return address.starts_with("127."); }
// This machine's, other than loopback.
[[nodiscard]] std::vector<std::string> outer_addresses();
// This machine's address on the route to another, or "" if it has no route. It sends nothing.
[[nodiscard]] std::string address_towards(const std::string& other);

// Turns the host's name into a number. Throws NetworkError.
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
