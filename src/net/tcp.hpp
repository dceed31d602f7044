// The transport between real machines: batched TCP, dialled on demand.
#pragma once

#include <memory>
#include <string>

#include "net/transport.hpp"

namespace troth::net {

struct TcpOptions {
  Peer self = 0;
  std::vector<std::string> addresses;  // "a.b.c.d:port" of every peer, by index
  int listener = -1;                   // bound to addresses[self] and listening; the transport closes it
  std::string key;                     // the attempt's secret, which both ends of a connection prove
  std::string identity;                // build and numerical fingerprint; a peer with another is refused
  std::span<std::byte> region;         // the memory that peers may address
  std::size_t max_connections = 0;     // 0 means half of the process's limit on descriptors
};

// Throws if an address is malformed or the listener is unusable.
std::unique_ptr<Transport> make_tcp_transport(TcpOptions options, ReceiveBuffers& buffers,
                                              const Clock& clock);

}  // namespace troth::net
