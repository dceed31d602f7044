// Several threads post, drive and apply at once.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <random>
#include <thread>

#include "network.hpp"

namespace troth::rma::test {
namespace {

constexpr std::size_t threads = 3;
constexpr std::uint64_t chains_each = 6000;

// One end of a pair. Its last port has a thread that only posts, as one of another node would.
struct Side {
  Side(const Network& network, Peer self, const Clock& clock, std::size_t max_connections) {
    TcpOptions options = network.options();
    options.listener = network.ports[self].share();
    options.threads = threads;
    options.max_connections = max_connections;
    transport = make_tcp_transport({self, tables_over(region, value), ports}, options, clock);
  }

  std::vector<std::uint64_t> region = std::vector<std::uint64_t>(1);
  std::uint64_t value = 0;
  std::vector<Port> ports = std::vector<Port>(threads + 1);
  HeapAllocator allocator;
  std::unique_ptr<Transport> transport;
  std::vector<std::atomic<int>> turns = std::vector<std::atomic<int>>((threads + 1) * chains_each);
  std::atomic<std::size_t> answers{0};
  std::atomic<std::size_t> deliveries{0};
};

class Threads : public testing::TestWithParam<std::size_t> {
 protected:
  // Each chain takes a turn, delivers some of `source` and fetches some of it back.
  void post(Side& side, Peer to, Port& port, std::mt19937& random) const {
    const std::size_t size = random() % (random() % 20 == 0 ? source.size() : 200);
    const std::size_t offset = random() % (source.size() - size);
    const Bytes part = Bytes(source).subspan(offset, size);
    Chain chain;
    const Result turn = chain.fetch_add(word(0), 1);
    chain.deliver({1, {offset, size}}, {&part, 1});
    chain.fetch(chain.get(value_word), {2, {offset, size, turn}}, {offset, size});
    port.post(side.allocator, to, chain, {.priority = static_cast<std::int64_t>(random() % 4)});
  }

  void handle(Side& side, const Completion& completion) const {
    ASSERT_EQ(completion.kind, Completion::Kind::notice);
    EXPECT_TRUE(std::ranges::equal(completion.bytes,
                                   Bytes(source).subspan(completion.words[0], completion.words[1])));
    if (completion.owned) side.allocator.give_back_buffer(completion.bytes.data());
    if (completion.tag == 2) ++side.turns.at(completion.words[2]);
    ++(completion.tag == 2 ? side.answers : side.deliveries);
  }

  const Payload source = pattern(100'000, 1);
  const Value value{{}, {source}};
};

// With two connections at most, they are closed for room while other threads use them.
INSTANTIATE_TEST_SUITE_P(MaxConnections, Threads, testing::Values(0, 2));

TEST_P(Threads, ApplyEachChainOnceAndCountThemAll) {
  const Network network(2);
  const SteadyClock clock;
  std::array<Side, 2> sides{{{network, 0, clock, GetParam()}, {network, 1, clock, GetParam()}}};
  for (Side& side : sides) side.value = value.address();
  constexpr std::size_t total = (threads + 1) * chains_each;
  const Instant limit = clock.now() + 2min;
  const auto is_over = [&] {
    return sides[0].answers + sides[1].answers == 2 * total || clock.now() > limit;
  };

  const auto work = [&](Peer self, std::size_t thread) {
    Side& side = sides[self];
    Port& port = side.ports[thread];
    std::mt19937 random(self * 10 + thread);
    const auto driver = thread < threads ? side.transport->make_driver(port, side.allocator) : nullptr;
    for (std::uint64_t posted = 0; !is_over(); std::this_thread::yield()) {
      for (auto burst = random() % 40; burst != 0 && posted < chains_each; --burst, ++posted)
        post(side, 1 - self, port, random);
      if (!driver) {
        if (posted == chains_each) return;
        continue;
      }
      random() % 4 == 0 ? driver->flush_all() : driver->flush();
      for (const Completion& completion : driver->poll()) {
        if (completion.kind != Completion::Kind::unreachable) handle(side, completion);
      }
      driver->finish();
    }
  };
  {
    std::vector<std::jthread> workers;
    for (std::size_t index = 0; index < 2 * (threads + 1); ++index)
      workers.emplace_back(work, index % 2, index / 2);
  }
  std::uint64_t posted = 0;
  std::uint64_t finished = 0;
  for (const Side& side : sides) {
    EXPECT_EQ(side.deliveries, total);
    EXPECT_EQ(std::count(side.turns.begin(), side.turns.end(), 1), total);
    for (const Port& port : side.ports) {
      posted += port.posted.get();
      finished += port.finished.get();
    }
  }
  EXPECT_EQ(posted, 4 * total);
  EXPECT_EQ(finished, posted);
}

TEST(Ports, AnotherProcessPostsThroughSharedMemory) {
  void* const shared =
      mmap(nullptr, 2 * sizeof(Port), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const std::span ports(static_cast<Port*>(shared), 2);
  std::uninitialized_default_construct(ports.begin(), ports.end());
  Network network(2);
  const Node& target = network.start(1);
  HeapAllocator allocator;
  constexpr std::uint64_t chains = 20'000;
  const pid_t child = fork();
  if (child == 0) {
    Chain chain;
    chain.fetch_add(word(0), 1);
    for (std::uint64_t count = 0; count < chains; ++count) {
      // This allocator's memory is not shared, so nothing may spill.
      while (count % 100 == 0 && ports[1].has_posts()) std::this_thread::yield();
      ports[1].post(allocator, 1, chain);
    }
    _exit(0);
  }
  TcpOptions options = network.options();
  options.listener = network.ports[0].share();
  const auto transport = make_tcp_transport({0, {}, ports}, options, network.clock);
  const auto driver = transport->make_driver(ports[0], allocator);
  network.step = {};
  network.also = [&] {
    driver->flush_all();
    driver->poll();
    driver->finish();
  };
  EXPECT_TRUE(network.run_until([&] { return target.region[0] == chains; }));
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
  munmap(shared, 2 * sizeof(Port));
}

}  // namespace
}  // namespace troth::rma::test
