// Compares the TCP transport with bare sockets with one thread at each end, over loopback or a slow link.
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <thread>

#include "base/require.hpp"
#include "network.hpp"
#include "slow_link.hpp"

namespace troth::rma::test {
namespace {

constexpr Duration trial = 1s;
constexpr std::size_t ping_bytes = 64;
const SteadyClock steady;
bool over_slow_link = false;

Listener make_port() {
  Listener port = over_slow_link ? Listener(near_host) : Listener();
  port.listen();
  if (over_slow_link) port.address = far_host + port.address.substr(port.address.find(':'));
  return port;
}

struct TwoPorts : Network {
  TwoPorts() : Network(0) {
    for (int count = 0; count < 2; ++count) ports.push_back(make_port());
  }
};

// Measures what `work` moves in one trial, which it returns in bytes.
void report_flow(const std::string& name, std::size_t size, const std::function<std::size_t(Instant)>& work) {
  const std::clock_t cpu_start = std::clock();
  const Instant start = steady.now();
  const auto bytes = static_cast<double>(work(start + trial));
  const double seconds = std::chrono::duration<double>(steady.now() - start).count();
  const double cpu_ns = 1e9 * static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC;
  const double sends = bytes / static_cast<double>(size);
  fmt::print("{:24} {:6} B {:8.0f} MB/s {:10.0f} sends/s   CPU {:6.2f} ns/B {:7.0f} ns/send\n", name, size,
             bytes / seconds / 1e6, sends / seconds, cpu_ns / bytes, cpu_ns / sends);
}

void report_round_trips(const std::string& name, const std::function<void()>& round_trip) {
  std::vector<double> times;
  for (const Instant end = steady.now() + trial; steady.now() < end;) {
    const Instant start = steady.now();
    round_trip();
    times.push_back(std::chrono::duration<double, std::micro>(steady.now() - start).count());
  }
  std::ranges::sort(times);
  fmt::print("{:33} round trip: median {:.1f} us, 99th percentile {:.1f} us\n", name, times[times.size() / 2],
             times[times.size() * 99 / 100]);
}

struct BarePair {
  BarePair() {
    near = connect_to(port.address);
    far = Descriptor(accept4(port.socket.get(), nullptr, nullptr, SOCK_CLOEXEC));
    const int on = 1;
    for (const int end : {near.get(), far.get()}) setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  }

  Listener port = make_port();
  Descriptor near;
  Descriptor far;
};

void bare_ping_pong() {
  const BarePair pair;
  const auto spin_for_ping = [](const Descriptor& socket) {
    std::array<char, ping_bytes> ping{};
    ssize_t size = -1;
    while (size < 0) size = recv(socket.get(), ping.data(), ping.size(), MSG_DONTWAIT);
    return size > 0;
  };
  const Payload ping(ping_bytes);
  const std::jthread echo([&] {
    while (spin_for_ping(pair.far)) send(pair.far.get(), ping.data(), ping.size(), 0);
  });
  report_round_trips("bare", [&] {
    send(pair.near.get(), ping.data(), ping.size(), 0);
    spin_for_ping(pair.near);
  });
  shutdown(pair.near.get(), SHUT_WR);
}

void bare_flow(std::size_t size) {
  report_flow("bare, one call a send", size, [size](Instant end) {
    const BarePair pair;
    const std::jthread sink([&] {
      Payload buffer(256 << 10);
      while (recv(pair.far.get(), buffer.data(), buffer.size(), 0) > 0) {
      }
    });
    const Payload payload(size);
    std::size_t bytes = 0;
    for (; steady.now() < end; bytes += size)
      require(send(pair.near.get(), payload.data(), size, 0) > 0, "send failed");
    shutdown(pair.near.get(), SHUT_WR);
    return bytes;
  });
}

// One end. It sleeps when idle unless it `spins`, so that CPU time counts only work.
class End final : public Allocator {
 public:
  End(const Network& network, Peer self, bool spins) : other_(1 - self), spins_(spins) {
    TcpOptions options = network.options();
    options.listener = network.ports[self].share();
    transport = make_tcp_transport({self, {}, {&port_, 1}}, options, steady);
    driver = transport->make_driver(port_, *this);
  }
  std::byte* take_buffer(std::size_t /*size*/, Need /*need*/) override { return landing_.data(); }
  void give_back_buffer(std::byte* /*buffer*/) override {}
  void* allocate(std::size_t size) override { return operator new(size); }
  void deallocate(void* memory, std::size_t /*size*/) override { operator delete(memory); }

  void send(std::size_t size, std::int64_t priority) {
    const Bytes payload = Bytes(source_).first(size);
    Chain chain;
    chain.deliver({}, {&payload, 1});
    port_.post(*this, other_, chain, {.priority = priority});
  }

  // Returns whether a ping came.
  bool poll(bool may_sleep = true) {
    if (may_sleep && !spins_ && transport->next_deadline() > steady.now()) {
      pollfd wait{.fd = transport->descriptor(), .events = POLLIN};
      ::poll(&wait, 1, 1);
    }
    bool pinged = false;
    for (const Completion& completion : driver->poll()) {
      bytes += completion.bytes.size();
      pinged |= completion.bytes.size() == ping_bytes;
    }
    driver->finish();
    return pinged;
  }

  void ping() {
    send(ping_bytes, 0);
    driver->flush();
  }

  std::size_t bytes = 0;

 private:
  Peer other_;
  bool spins_;
  Payload source_{1 << 20};
  Payload landing_{1 << 20};
  Port port_;

 public:
  std::unique_ptr<Transport> transport;
  std::unique_ptr<Driver> driver;
};

// The far end answers pings and drops the rest. The near end keeps sends of `bulk_size` queued, if not 0.
class Pair {
 public:
  Pair(bool spins, std::size_t bulk_size)
      : near_(network_, 0, spins),
        far_(network_, 1, spins),
        bulk_size_(bulk_size),
        echo_([this](const std::stop_token& stop) {
          while (!stop.stop_requested()) {
            if (far_.poll()) far_.ping();
          }
        }) {}

  bool step() {
    if (bulk_size_ != 0 && near_.transport->traffic().queued_bytes < 1 << 20) {
      for (std::size_t count = std::min<std::size_t>(150, (256 << 10) / bulk_size_); count != 0; --count)
        near_.send(bulk_size_, 1);
      near_.driver->flush();
      return near_.poll(false);
    }
    return near_.poll();
  }
  void round_trip() {
    near_.ping();
    while (!step()) {
    }
  }
  std::size_t finish() {
    echo_ = {};
    return far_.bytes;
  }

 private:
  TwoPorts network_;
  End near_;
  End far_;
  std::size_t bulk_size_;
  std::jthread echo_;
};

void transport_ping_pong(const std::string& name, std::size_t bulk_size) {
  Pair pair(true, bulk_size);
  report_round_trips(name, [&] { pair.round_trip(); });
}

void transport_flow(std::size_t size) {
  report_flow("transport", size, [size](Instant end) {
    Pair pair(false, size);
    while (steady.now() < end) pair.step();
    return pair.finish();
  });
}

void empty_poll() {
  const TwoPorts network;
  End end(network, 0, true);
  const int polls = 1'000'000;
  const Instant start = steady.now();
  for (int count = 0; count < polls; ++count) end.poll();
  fmt::print("empty poll {} ns\n", (steady.now() - start).count() / polls);
}

}  // namespace
}  // namespace troth::rma::test

int main(int argc, char** argv) {
  using namespace troth::rma::test;
  CLI::App app("Compares the TCP transport with bare sockets.");
  unsigned round_trip_us = 0;
  double megabytes_per_second = 250;
  auto* delay = app.add_option("--round-trip-us", round_trip_us,
                               "Use a slow link with this delay, in place of loopback");
  app.add_option("--mb-s", megabytes_per_second, "The slow link's rate for each connection")
      ->needs(delay)
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  over_slow_link = round_trip_us != 0;
  if (over_slow_link) enter_slow_link(round_trip_us * 1us, megabytes_per_second * 1e6);
  empty_poll();
  bare_ping_pong();
  transport_ping_pong("transport", 0);
  transport_ping_pong("transport, urgent beside bulk", 100'000);
  for (const std::size_t size : {100, 2000, 32'000, 100'000}) {
    bare_flow(size);
    transport_flow(size);
  }
}
