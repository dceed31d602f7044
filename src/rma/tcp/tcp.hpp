// The transport between real machines: batched TCP under TLS, dialled on demand.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "rma/transport.hpp"

namespace troth::rma {

struct TcpOptions {
  std::vector<std::string> addresses;  // "a.b.c.d:port" of every peer, by index
  int listener = -1;                   // bound to our own address and listening; the transport closes it
  std::string key;                     // the attempt's secret, which both ends of a connection prove
  std::string identity;                // build and numerical fingerprint; a peer with another is refused
  std::size_t max_connections = 0;     // 0 means half of the process's limit on descriptors
  std::uint32_t threads = 1;           // that can drive at once, and so how many lanes a peer may be given
  // Connect to every later peer at once. A first contact takes three round trips and a millisecond of CPU.
  bool dials_ahead = false;
};

// Throws if an address is malformed or the listener is unusable.
std::unique_ptr<Transport> make_tcp_transport(const Endpoint& endpoint, const TcpOptions& options,
                                              const Clock& clock);

}  // namespace troth::rma
