#include "network.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/require.hpp"

namespace troth::net::test {

Payload pattern(std::size_t size, std::uint64_t seed) {
  Payload bytes(size);
  for (std::size_t at = 0; at < size; at += sizeof seed) {
    std::memcpy(&bytes[at], &seed, std::min(sizeof seed, size - at));
    seed = seed * 6364136223846793005U + 1442695040888963407U;
  }
  return bytes;
}

Port::Port(const std::string& host) : socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  sockaddr_in bound = parse_address(host + ":1");
  bound.sin_port = 0;
  socklen_t size = sizeof bound;
  auto* generic = reinterpret_cast<sockaddr*>(&bound);
  require(bind(socket.get(), generic, size) == 0 && getsockname(socket.get(), generic, &size) == 0,
          "bind failed");
  address = host_of(bound) + ":" + std::to_string(ntohs(bound.sin_port));
}

void Port::listen() const { require(::listen(socket.get(), SOMAXCONN) == 0, "listen failed"); }

int Port::share() const { return fcntl(socket.get(), F_DUPFD_CLOEXEC, 0); }

Descriptor connect_to(const std::string& address) {
  Descriptor result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in parsed = parse_address(address);
  require(connect(result.get(), reinterpret_cast<const sockaddr*>(&parsed), sizeof parsed) == 0,
          "connect failed");
  return result;
}

bool has_closed(const Descriptor& socket) {
  std::array<char, 4096> dropped{};
  const ssize_t size = recv(socket.get(), dropped.data(), dropped.size(), MSG_DONTWAIT);
  return size == 0 || (size < 0 && !would_block());
}

Node::Node(TcpOptions options, const Clock& clock, std::size_t region_bytes)
    : region(region_bytes / sizeof(std::uint64_t)) {
  options.region = std::as_writable_bytes(std::span(region));
  transport = make_tcp_transport(std::move(options), *this, clock);
}

void Node::send(Peer to, Bytes payload, const Delivery& delivery) const {
  post(to, {{.gather = {&payload, 1}}}, delivery);
}

std::byte* Node::take(std::size_t size) {
  Payload buffer(size);
  std::byte* data = buffer.data();
  buffers.emplace(data, std::move(buffer));
  return data;
}

void Node::poll() {
  std::vector<Event> events;
  transport->poll(events);
  for (const Event& event : events) {
    switch (event.kind) {
      case Event::Kind::received:
        received.emplace_back(event.bytes.begin(), event.bytes.end());
        require(event.owned == (event.bytes.size() > inline_bytes), "only a large send is owned");
        require(!event.owned || buffers.erase(event.bytes.data()) == 1,
                "an owned send is not in a taken buffer");
        break;
      case Event::Kind::notice:
        notices.push_back(event);
        break;
      case Event::Kind::completed:
        completed.emplace(event.cookie, event.status);
        break;
      case Event::Kind::unreachable:
        unreachable.push_back(event.peer);
        break;
    }
  }
}

Network::Network(std::size_t peers) : ports(peers) {
  for (const Port& port : ports) port.listen();
}

TcpOptions Network::options_for(Peer self) const {
  TcpOptions options{.self = self, .key = "the attempt's key", .identity = "this build"};
  for (const Port& port : ports) options.addresses.push_back(port.address);
  return options;
}

Node& Network::start(TcpOptions options, std::size_t region_size) {
  options.listener = ports[options.self].share();
  return *nodes.emplace_back(std::make_unique<Node>(std::move(options), clock, region_size));
}

void Network::poll() {
  clock.advance(step);
  for (const auto& node : nodes) node->poll();
  also();
}

bool Network::run_until(const std::function<bool()>& done) {
  const Instant limit = SteadyClock().now() + 30s;
  while (!done()) {
    if (SteadyClock().now() > limit) return false;
    poll();
  }
  return true;
}

void Network::run_for(Duration time) {
  const Instant end = clock.now() + time;
  while (clock.now() < end) poll();
}

}  // namespace troth::net::test
