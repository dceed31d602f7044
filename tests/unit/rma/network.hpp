// Transports joined by real loopback sockets and driven from the test's own thread.
#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "rma/tcp/socket.hpp"
#include "rma/tcp/tcp.hpp"

namespace troth::rma::test {

using namespace std::chrono_literals;
using Payload = std::vector<std::byte>;

// `size` bytes that depend on `seed` and on their place.
Payload pattern(std::size_t size, std::uint64_t seed);

// A port, which refuses connections until listen().
struct Listener {
  explicit Listener(const std::string& host);
  Listener() : Listener("127.0.0.1") {}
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

// For any thread. As with a domain's heap, buffers that were not given back go with it.
class HeapAllocator final : public Allocator {
 public:
  HeapAllocator() = default;
  HeapAllocator(const HeapAllocator&) = delete;
  HeapAllocator& operator=(const HeapAllocator&) = delete;
  ~HeapAllocator() override;

  std::byte* take_buffer(std::size_t size, Need need) override;
  void give_back_buffer(std::byte* buffer) override;
  void* allocate(std::size_t size) override { return is_full ? nullptr : operator new(size); }
  void deallocate(void* memory, std::size_t /*size*/) override { operator delete(memory); }

  std::atomic<std::size_t> buffers{0};  // taken and not given back
  std::size_t optional_limit = SIZE_MAX;
  bool is_full = false;

 private:
  std::mutex lock_;
  std::set<std::byte*> taken_;  // guarded by lock_
};

// Peers may do anything but fetch to the words of a region, and only fetch through one more.
constexpr Word word(std::uint32_t slot) { return {0, 0, slot}; }
inline constexpr Word value_word{1, 0, 0};
Tables tables_over(std::span<std::uint64_t> region, std::uint64_t& value);

// A Source, and what a reader of it should get. The pieces are not copied.
class Value {
 public:
  Value(Bytes front, const std::vector<Bytes>& pieces);
  [[nodiscard]] std::uint64_t address() const { return reinterpret_cast<std::uintptr_t>(memory_.data()); }
  [[nodiscard]] const Source& source() const { return *reinterpret_cast<const Source*>(memory_.data() + 1); }

  Payload bytes;

 private:
  std::vector<std::uint64_t> memory_;
};

struct Seen : Completion {
  Payload payload;
};

// One transport, and a record of all that it has reported.
class Node {
 public:
  Node(Peer self, const TcpOptions& options, const Clock& clock);

  void post(Peer to, const Chain& chain, const Delivery& delivery = {}) {
    port.post(allocator, to, chain, delivery);
  }
  void send(Peer to, Bytes payload, const Delivery& delivery = {});
  // Adds to the peer's first word. If `tag` is not 0, it is answered with that.
  void add(Peer to, std::uint64_t amount, std::uint64_t tag, const Delivery& delivery = {});
  void poll();

  std::vector<std::uint64_t> region;
  std::uint64_t value = 0;
  Port port;
  HeapAllocator allocator;
  std::unique_ptr<Transport> transport;
  std::unique_ptr<Driver> driver;

  std::vector<Payload> received;  // notices with no tag
  std::vector<Peer> unreachable;
  std::vector<Seen> seen;                  // all else
  std::multiset<std::uint64_t> completed;  // their tags
};

class Network {
 public:
  static constexpr std::uint32_t words = 8;

  // Every port is listening.
  explicit Network(std::size_t peers);
  [[nodiscard]] TcpOptions options() const;
  Node& start(Peer self, TcpOptions options);
  Node& start(Peer self) { return start(self, options()); }

  // Advances the clock by `step`, polls every node, and calls `also`.
  void poll();
  // Polls until `done`. Returns false after half a minute of real time.
  bool run_until(const std::function<bool()>& done);
  void run_for(Duration time);

  ManualClock clock;
  Duration step = 100us;
  std::function<void()> also = [] {};
  std::vector<Listener> ports;
  std::vector<std::unique_ptr<Node>> nodes;
};

}  // namespace troth::rma::test
