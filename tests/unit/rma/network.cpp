#include "network.hpp"

#include <fcntl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "base/require.hpp"

namespace troth::rma::test {

Payload pattern(std::size_t size, std::uint64_t seed) {
  Payload bytes(size);
  for (std::size_t at = 0; at < size; at += sizeof seed) {
    std::memcpy(&bytes[at], &seed, std::min(sizeof seed, size - at));
    seed = seed * 6364136223846793005U + 1442695040888963407U;
  }
  return bytes;
}

Listener::Listener(const std::string& host) : socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)) {
  sockaddr_in bound = parse_address(host + ":1").v4;
  bound.sin_port = 0;
  socklen_t size = sizeof bound;
  auto* generic = reinterpret_cast<sockaddr*>(&bound);
  require(bind(socket.get(), generic, size) == 0 && getsockname(socket.get(), generic, &size) == 0,
          "bind failed");
  address = host + ":" + std::to_string(ntohs(bound.sin_port));
}

void Listener::listen() const { require(::listen(socket.get(), SOMAXCONN) == 0, "listen failed"); }

int Listener::share() const { return fcntl(socket.get(), F_DUPFD_CLOEXEC, 0); }

Descriptor connect_to(const std::string& address) {
  Descriptor result(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const sockaddr_in parsed = parse_address(address).v4;
  require(connect(result.get(), reinterpret_cast<const sockaddr*>(&parsed), sizeof parsed) == 0,
          "connect failed");
  return result;
}

bool has_closed(const Descriptor& socket) {
  std::array<char, 4096> dropped{};
  const ssize_t size = recv(socket.get(), dropped.data(), dropped.size(), MSG_DONTWAIT);
  return size == 0 || (size < 0 && !would_block());
}

HeapAllocator::~HeapAllocator() {
  while (!taken_.empty()) HeapAllocator::give_back_buffer(*taken_.begin());
}

std::byte* HeapAllocator::take_buffer(std::size_t size, Need need) {
  if (is_full || (need == Need::optional && size > optional_limit)) return nullptr;
  ++buffers;
  const std::lock_guard hold(lock_);
  return *taken_.insert(static_cast<std::byte*>(operator new(size, std::align_val_t{piece_alignment}))).first;
}

void HeapAllocator::give_back_buffer(std::byte* buffer) {
  --buffers;
  const std::lock_guard hold(lock_);
  require(taken_.erase(buffer) == 1, "a buffer was given back twice");
  operator delete(buffer, std::align_val_t{piece_alignment});
}

Tables tables_over(std::span<std::uint64_t> region, std::uint64_t& value) {
  return {Table{std::as_writable_bytes(region).data(),
                8,
                static_cast<std::uint32_t>(region.size()),
                {allow::fetch - 1}},
          Table{reinterpret_cast<std::byte*>(&value), 8, 1, {allow::get | allow::swap | allow::fetch}, 8}};
}

Value::Value(Bytes front, const std::vector<Bytes>& pieces)
    : bytes(front.begin(), front.end()), memory_(2 + (front.size() + 7) / 8 + 3 * pieces.size()) {
  auto* const source = new (&memory_[1])
      Source{static_cast<std::uint32_t>(front.size()), static_cast<std::uint32_t>(pieces.size())};
  std::ranges::copy(front, reinterpret_cast<std::byte*>(source + 1));
  auto* next = reinterpret_cast<Piece*>(memory_.data() + memory_.size()) - pieces.size();
  for (const Bytes piece : pieces) {
    new (next++) Piece{nullptr, piece.data(), piece.size()};
    bytes.resize((bytes.size() + piece_alignment - 1) / piece_alignment * piece_alignment);
    bytes.insert(bytes.end(), piece.begin(), piece.end());
  }
}

Node::Node(Peer self, const TcpOptions& options, const Clock& clock)
    : region(Network::words),
      transport(make_tcp_transport({self, tables_over(region, value), {&port, 1}}, options, clock)),
      driver(transport->make_driver(port, allocator)) {}

void Node::send(Peer to, Bytes payload, const Delivery& delivery) {
  Chain chain;
  chain.deliver({}, {&payload, 1});
  post(to, chain, delivery);
}

void Node::add(Peer to, std::uint64_t amount, std::uint64_t tag, const Delivery& delivery) {
  Chain chain;
  chain.fetch_add(word(0), amount);
  if (tag != 0) chain.answer({tag});
  post(to, chain, delivery);
}

void Node::poll() {
  for (const Completion& completion : driver->poll()) {
    Payload payload(completion.bytes.begin(), completion.bytes.end());
    if (completion.owned) allocator.give_back_buffer(completion.bytes.data());
    if (completion.kind == Completion::Kind::unreachable) {
      unreachable.push_back(completion.peer);
    } else if (completion.kind == Completion::Kind::notice && completion.tag == 0) {
      received.push_back(std::move(payload));
    } else {
      seen.push_back({completion, std::move(payload)});
      completed.insert(completion.tag);
    }
  }
  driver->finish();
}

Network::Network(std::size_t peers) : ports(peers) {
  for (const Listener& port : ports) port.listen();
}

TcpOptions Network::options() const {
  TcpOptions options{.key = "the attempt's key", .identity = "this build"};
  for (const Listener& port : ports) options.addresses.push_back(port.address);
  return options;
}

Node& Network::start(Peer self, TcpOptions options) {
  options.listener = ports[self].share();
  return *nodes.emplace_back(std::make_unique<Node>(self, options, clock));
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

}  // namespace troth::rma::test
