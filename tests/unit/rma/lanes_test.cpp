// The second connection that a burst gets on a long path.
#include <gtest/gtest.h>

#include <algorithm>

#include "proxy.hpp"
#include "rma/tcp/lanes.hpp"

namespace troth::rma::test {
namespace {

// Four lanes over 2 ms, each of which sends 100 kB in 1 ms.
class FourLanes : public testing::Test {
 protected:
  using Choices = std::vector<std::uint32_t>;

  FourLanes() {
    lanes.note_round_trip(2ms);
    for (const std::uint32_t index : {0, 1, 2, 3}) lanes.at(index).connected = true;
    set_rate(100'000'000);
  }
  void set_rate(std::uint64_t rate) {
    for (const std::uint32_t index : {0, 1, 2, 3}) lanes.at(index).rate = rate;
  }
  Choices post(std::size_t count, std::size_t bytes, std::int64_t priority = 5) {
    Choices choices;
    while (count-- != 0) choices.push_back(lane_of(lanes.choose_for_large(bytes, priority, now).channel));
    return choices;
  }

  Lanes lanes{1, 4};
  Instant now{1h};
};

TEST_F(FourLanes, ALightBurstSharesTheMainOnesPacket) { EXPECT_EQ(post(10, 2000), Choices(10, main_lane)); }

TEST_F(FourLanes, ALongBurstFillsOneAfterAnotherAndThenKeepsOffTheMainOne) {
  EXPECT_EQ(post(8, 32'000), Choices(8, main_lane));
  EXPECT_EQ(post(6, 32'000), (Choices{1, 1, 2, 2, 3, 3}));
  EXPECT_EQ(std::ranges::count(post(100, 32'000), main_lane), 0);
  now += 1ms;
  EXPECT_NE(post(1, 32'000), Choices{main_lane});
  now += 1s;
  EXPECT_NE(post(1, 1'000'000), Choices{main_lane});
}

TEST_F(FourLanes, FasterOnesAreFewer) {
  set_rate(400'000'000);
  post(8, 32'000);
  EXPECT_EQ(post(6, 32'000), Choices(6, 1));
}

TEST_F(FourLanes, AChainDoesNotFollowALessUrgentOne) {
  post(7, 32'000, 9);
  EXPECT_EQ(post(2, 32'000, 9), (Choices{0, 1}));
  EXPECT_EQ(post(1, 32'000, 5), Choices{2});
  EXPECT_EQ(post(1, 32'000, 1), Choices{3});
  post(100, 32'000, 9);
  now += 3ms;
  EXPECT_EQ(post(2, 32'000, 0), (Choices{0, 0}));
}

TEST(Lanes, AChainThatAsksToGoLastTakesTheLongestQueue) {
  Lanes lanes(1, 3);
  for (const std::uint32_t index : {0, 1, 2}) lanes.at(index).connected = true;
  lanes.at(1).backlog = 1 << 20;
  EXPECT_EQ(&lanes.choose_for_large(10, last_priority, {}), &lanes.at(1));
}

// As if the thread lost its core just after reading the clock.
class InterruptedClock final : public Clock {
 public:
  explicit InterruptedClock(const Clock& clock) : clock_(clock) {}
  [[nodiscard]] Instant now() const override { return clock_.now() - std::exchange(pause_, {}); }
  void pause_after_next_reading(Duration pause) { pause_ = pause; }

 private:
  const Clock& clock_;
  mutable Duration pause_{};
};

TEST(Lanes, APauseBeforeAReadDoesNotMakeAPathSeemShort) {
  Network network(2);
  InterruptedClock clock(network.clock);
  TcpOptions options = network.options();
  options.listener = network.ports[0].share();
  Node sender(0, options, clock);
  network.start(1);
  network.step = 1ms;
  network.also = [&] {
    clock.pause_after_next_reading(900us);
    sender.poll();
  };
  // The clock moves on a step between each request and its answer.
  for (std::uint64_t cookie = 1; cookie <= 100; ++cookie) {
    sender.add(1, 0, cookie);
    sender.driver->flush_without_patience();
    ASSERT_TRUE(network.run_until([&] { return sender.completed.contains(cookie); }));
  }
  EXPECT_GE(sender.transport->traffic().least_round_trip, 1ms);
}

// Node 0 reaches node 1 through a proxy that limits each connection, as a long path does.
class LongPath : public testing::Test {
 protected:
  void connect(Duration step, std::size_t max_connections = 0, std::uint32_t threads = 2) {
    TcpOptions options = network.options();
    options.addresses[1] = proxy.address();
    options.max_connections = max_connections;
    options.threads = threads;
    sender = &network.start(0, options);
    target = &network.start(1);
    network.also = [this] { proxy.step(); };
    network.step = step;
    sender->add(1, 0, 1);
    ASSERT_TRUE(network.run_until([&] { return sender->completed.contains(1); }));
    ASSERT_TRUE(burst_arrives());
  }
  void post_burst() {
    target->received.clear();
    for (std::size_t count = 0; count < burst; ++count) sender->send(1, bulk, {.priority = 9});
  }
  bool burst_arrives() {
    post_burst();
    return network.run_until([&] { return target->received.size() == burst; });
  }

  static constexpr std::size_t burst = 100;
  const Payload bulk = pattern(30'000, 1);
  Network network{2};
  Proxy proxy{network.ports[1].address, 1};
  Node* sender = nullptr;
  Node* target = nullptr;
};

TEST_F(LongPath, ABurstOpensASecondConnectionAndBothCarryIt) {
  connect(1ms);
  EXPECT_EQ(proxy.accepted, 2);
  ASSERT_TRUE(burst_arrives());
  EXPECT_EQ(std::ranges::count(target->received, bulk), burst);
  EXPECT_EQ(sender->transport->traffic().queued_bytes, 0);
  EXPECT_TRUE(network.run_until([&] { return sender->transport->next_deadline() == Instant::max(); }));
}

TEST_F(LongPath, AShortOneGetsNoSecondConnection) {
  connect(1us, 0, 1);
  EXPECT_EQ(proxy.accepted, 1);
  EXPECT_LE(sender->transport->traffic().least_round_trip, long_round_trip);
}

TEST_F(LongPath, AShortOneGetsMoreIfItHasABacklogAndThreadsToDriveMore) {
  connect(1us, 0, 3);
  for (int round = 0; round < 3; ++round) ASSERT_TRUE(burst_arrives());
  EXPECT_EQ(proxy.accepted, 3);
}

TEST_F(LongPath, ALoneThreadGetsNone) {
  connect(1ms, 0, 1);
  EXPECT_EQ(proxy.accepted, 1);
}

TEST_F(LongPath, ANodeThatIsShortOfDescriptorsGetsNone) {
  connect(1ms, 2);
  EXPECT_EQ(proxy.accepted, 1);
}

TEST_F(LongPath, UrgentSendsPassBulkThatIsAlreadyInTheNetwork) {
  connect(1ms);
  network.run_for(100ms);
  // With the clock stopped, the main lane takes no more than its first share.
  network.step = {};
  proxy.step_bytes = 2000;
  post_burst();
  for (int round = 0; round < 10; ++round) sender->poll();
  const Payload small = pattern(100, 2);
  const Payload large = pattern(30'000, 3);
  sender->send(1, small, {.priority = 1});
  sender->send(1, large, {.priority = 1});
  ASSERT_TRUE(network.run_until([&] { return target->received.size() == burst + 2; }));
  for (const Payload& urgent : {small, large})
    EXPECT_LE(std::ranges::find(target->received, urgent) - target->received.begin(), 20);
}

TEST_F(LongPath, AnAckWaitsLongerUnlessAReceiptNeedsIt) {
  connect(1ms);
  network.run_for(1s);
  const auto acks_within = [&](Duration time) {
    const auto before = target->transport->traffic().packets_sent;
    network.run_for(time);
    return target->transport->traffic().packets_sent - before;
  };
  const auto deliver = [&](const Delivery& delivery) {
    target->received.clear();
    sender->send(1, Bytes(bulk).first(100), delivery);
    return network.run_until([&] { return !target->received.empty(); });
  };
  ASSERT_TRUE(deliver({}));
  EXPECT_EQ(acks_within(200ms), 0);
  EXPECT_EQ(acks_within(100ms), 1);
  ASSERT_TRUE(deliver({.receipt = 2}));
  EXPECT_EQ(acks_within(50ms), 1);
}

TEST_F(LongPath, ALargeChainWaitsOutItsPatience) {
  connect(1ms);
  network.run_for(1s);
  network.step = {};
  target->received.clear();
  const auto before = sender->transport->traffic().packets_sent;
  sender->send(1, bulk, {.patience = 1ms});
  sender->poll();
  EXPECT_EQ(sender->transport->traffic().packets_sent, before);
  EXPECT_EQ(sender->transport->next_deadline(), network.clock.now() + 1ms);
  network.clock.advance(1ms);
  EXPECT_TRUE(network.run_until([&] { return target->received.size() == 1; }));
}

}  // namespace
}  // namespace troth::rma::test
