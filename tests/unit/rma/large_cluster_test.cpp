// What one transport needs, and how patient it is, among thousands of peers.
#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <algorithm>
#include <iostream>

#include "network.hpp"

namespace troth::rma::test {
namespace {

constexpr Peer peers = 2000;
constexpr std::size_t sends_each = 100;
constexpr Duration longest_sanitized_wait = 30s;  // for one peer, as in run_until()

std::size_t allocated_bytes() {
  const auto heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

Duration cpu_time(clockid_t clock) {
  timespec time{};
  EXPECT_EQ(clock_gettime(clock, &time), 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Runs in a child process with 1,024 descriptors. Sends 100 kB to every peer, twice over.
[[noreturn]] void send_to_all(Network& network, std::size_t tls_bytes) {
  const TcpOptions options = network.options();
  network.ports.resize(1);
  const rlimit usual{1024, 1024};
  setrlimit(RLIMIT_NOFILE, &usual);
  const Payload payload = pattern(1000, 1);
  const std::size_t before = allocated_bytes();
  Node& sender = network.start(0, options);
  network.step = 1us;
  for (int round = 0; round < 2; ++round) {
    for (Peer to = 1; to < peers; ++to) {
      for (std::size_t count = 0; count < sends_each; ++count) sender.send(to, payload);
      sender.add(to, 1, to, {.priority = 1});
    }
    // One wait for each, so that a slow machine is not taken for a stall.
    for (std::size_t count = 1; count < peers; ++count) {
      if (!network.run_until([&] { return sender.completed.size() >= count; })) _exit(1);
    }
    sender.completed.clear();
    sender.seen = std::vector<Seen>();
  }
  if (!sender.unreachable.empty()) _exit(2);
  network.step = 10ms;
  network.run_for(1s);
  const std::size_t kept = allocated_bytes() - before;
  if (kept >= (4 << 20) + tls_bytes) {
    std::cerr << "it keeps too much: " << kept << " bytes\n";
    _exit(3);
  }
  _exit(0);
}

void serve_all(std::size_t tls_bytes) {
  // This process plays every other peer.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_max < rlim_t{5} * peers) GTEST_SKIP() << "it needs 10,000 descriptors";
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  Network network(peers);
  const pid_t child = fork();
  if (child == 0) send_to_all(network, tls_bytes);
  for (Peer self = 1; self < peers; ++self) network.start(self);
  std::vector<std::size_t> received(peers - 1);
  std::size_t arrivals = 0;
  network.also = [&] {
    arrivals = 0;
    for (std::size_t index = 0; index < received.size(); ++index) {
      received[index] += std::exchange(network.nodes[index]->received, {}).size();
      arrivals += received[index] + network.nodes[index]->region[0];
    }
  };
  clockid_t childs_clock{};
  ASSERT_EQ(clock_getcpuclockid(child, &childs_clock), 0);
  for (const std::uint64_t round : {1, 2}) {
    for (const auto& node : network.nodes) {
      if (TROTH_SANITIZED == 0) {
        ASSERT_TRUE(network.run_until([&] { return node->region[0] >= round; }));
        continue;
      }
      // A peer's turn may come last, and a round takes 20 s under ThreadSanitizer. Both processes spin, so
      // only the time in which both ran counts against it.
      const Duration own = cpu_time(CLOCK_PROCESS_CPUTIME_ID);
      const Duration childs = cpu_time(childs_clock);
      while (node->region[0] < round) {
        ASSERT_LT(std::min(cpu_time(CLOCK_PROCESS_CPUTIME_ID) - own, cpu_time(childs_clock) - childs),
                  longest_sanitized_wait);
        ASSERT_TRUE(network.run_until([&, before = arrivals] { return arrivals > before; }));
      }
    }
  }
  int status = -1;
  ASSERT_TRUE(network.run_until([&] { return waitpid(child, &status, WNOHANG) == child; }));
  EXPECT_EQ(status, 0);
  EXPECT_EQ(std::ranges::count(received, 2 * sends_each), peers - 1);
  EXPECT_TRUE(std::ranges::all_of(network.nodes, [](const auto& node) { return node->region[0] == 2; }));
}

// Three eighths of the descriptors are dialled connections, and each has two ciphers.
TEST(LargeCluster, TwoThousandPeersNeedFewDescriptorsAndLeaveLittleMemory) { serve_all(384 * (4 << 10)); }

// The bound from before connections were encrypted. tests/open runs it.
TEST(LargeCluster, DISABLED_TwoThousandPeersLeaveFourMebibytes) { serve_all(0); }

// Two peers of a large cluster. The target runs only when a test lets it.
class FirstContact : public testing::Test {
 protected:
  Node& start(Peer self) {
    TcpOptions options = network.options();
    options.addresses.resize(peers, options.addresses.back());
    return network.start(self, options);
  }
  void run_alone(Node& node, Duration time) {
    for (; time > 0s; time -= 100ms) {
      network.clock.advance(100ms);
      node.poll();
    }
  }
  void send_and_stall(Duration time) {
    sender.send(1, {}, {.receipt = ++cookie});
    run_alone(sender, time);
  }
  bool complete() {
    return network.run_until([&] { return sender.completed.contains(cookie); });
  }

  Network network{2};
  Node& sender = start(0);
  Node& target = start(1);
  std::uint64_t cookie = 0;
};

TEST_F(FirstContact, MayTakeManySecondsAndMayAgainAfterALongSilence) {
  for (int round = 0; round < 2; ++round) {
    send_and_stall(19s);
    ASSERT_TRUE(complete());
    run_alone(sender, 30s);
  }
  EXPECT_TRUE(sender.unreachable.empty());
  EXPECT_EQ(target.received.size(), 2);
}

TEST_F(FirstContact, ThatNeverComesIsReported) {
  send_and_stall(22s);
  EXPECT_EQ(sender.unreachable, std::vector<Peer>{1});
}

TEST_F(FirstContact, ExcusesNoPeerThatSpokeLately) {
  send_and_stall(0s);
  ASSERT_TRUE(complete());
  run_alone(sender, 5s);
  send_and_stall(3500ms);
  EXPECT_EQ(sender.unreachable, std::vector<Peer>{1});
}

TEST_F(FirstContact, LeavesACallerTimeToProveTheKey) {
  const Descriptor caller = connect_to(network.ports[1].address);
  run_alone(target, 25s);
  EXPECT_FALSE(has_closed(caller));
  testing::internal::CaptureStderr();
  run_alone(target, 6s);
  EXPECT_NE(testing::internal::GetCapturedStderr().find("in time"), std::string::npos);
}

}  // namespace
}  // namespace troth::rma::test
