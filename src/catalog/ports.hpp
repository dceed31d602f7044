// Choosing TCP ports.
#pragma once

#include <string>

#include "base/host_and_port.hpp"
#include "catalog/service.hpp"

namespace troth::catalog {

// A bound socket, which keeps its port from being given to anyone else.
class BoundPort {
 public:
  // Takes `wanted` if that is free and in the range. Throws std::runtime_error if no port is.
  explicit BoundPort(const Options& options, std::uint16_t wanted = 0);
  ~BoundPort();
  BoundPort(const BoundPort&) = delete;
  BoundPort& operator=(const BoundPort&) = delete;

  [[nodiscard]] std::uint16_t port() const { return port_; }
  // As other machines reach it.
  [[nodiscard]] std::string endpoint() const { return join_port(address_, port_); }

  // Lets a child process listen there. The port stays bound, so no outgoing connection can take it first.
  void lend() const;

  // Listens, and gives the socket away.
  [[nodiscard]] int listen();

 private:
  bool try_bind(const std::string& host, std::uint16_t port, bool despite_lingering);

  std::string address_;
  std::uint16_t port_ = 0;
  int socket_ = -1;
};

}  // namespace troth::catalog
