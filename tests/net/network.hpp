// Transports joined by real loopback sockets and driven from the test's own thread.
#pragma once

#include <functional>
#include <map>

#include "net/socket.hpp"
#include "net/tcp.hpp"

namespace troth::net::test {

using namespace std::chrono_literals;
using Payload = std::vector<std::byte>;

// `size` bytes that depend on `seed` and on their place.
Payload pattern(std::size_t size, std::uint64_t seed);

// A port, which refuses connections until listen().
struct Port {
  explicit Port(const std::string& host);
  Port() : Port("127.0.0.1") {}
  void listen() const;
  // A new descriptor for a transport to own.
  [[nodiscard]] int share() const;

  Descriptor socket;
  std::string address;
};

// A blocking connection.
Descriptor connect_to(const std::string& address);
// Reads and drops what has come, and says whether the other end has closed.
bool has_closed(const Descriptor& socket);

// Moves only when a test moves it, so that no result depends on the machine's load.
class ManualClock final : public Clock {
 public:
  [[nodiscard]] Instant now() const override { return now_; }
  void advance(Duration time) { now_ += time; }

 private:
  Instant now_{1h};
};

// One transport, and a record of all that it has reported.
class Node final : public ReceiveBuffers {
 public:
  Node(TcpOptions options, const Clock& clock, std::size_t region_bytes);
  ~Node() override { transport.reset(); }

  void post(Peer to, const std::vector<Operation>& chain, const Delivery& delivery) const {
    transport->post(to, chain, delivery);
  }
  void send(Peer to, Bytes payload, const Delivery& delivery = {}) const;
  void poll();
  std::byte* take(std::size_t size) override;
  void give_back(std::byte* buffer) override { buffers.erase(buffer); }

  std::vector<std::uint64_t> region;
  std::map<std::byte*, Payload> buffers;
  std::unique_ptr<Transport> transport;
  std::vector<Payload> received;
  std::vector<Event> notices;
  std::multimap<std::uint64_t, Status> completed;
  std::vector<Peer> unreachable;
};

class Network {
 public:
  static constexpr std::size_t region_bytes = 2 * max_transfer_bytes;

  // Every port is listening.
  explicit Network(std::size_t peers);
  [[nodiscard]] TcpOptions options_for(Peer self) const;
  Node& start(TcpOptions options, std::size_t region_size = region_bytes);
  Node& start(Peer self) { return start(options_for(self)); }

  // Advances the clock by `step`, polls every node, and calls `also`.
  void poll();
  // Polls until `done`. Returns false after half a minute of real time.
  bool run_until(const std::function<bool()>& done);
  void run_for(Duration time);

  ManualClock clock;
  Duration step = 100us;
  std::function<void()> also = [] {};
  std::vector<Port> ports;
  std::vector<std::unique_ptr<Node>> nodes;
};

}  // namespace troth::net::test
