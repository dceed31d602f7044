// What is written when, and in which order.
#include <gtest/gtest.h>
#include <poll.h>

#include <algorithm>

#include "network.hpp"

namespace troth::rma::test {
namespace {

// Three nodes, with connections from node 0 that are open and idle.
class Scheduling : public testing::Test {
 protected:
  void SetUp() override {
    for (const Peer peer : {1, 2}) sender.add(peer, 0, peer);
    ASSERT_TRUE(network.run_until([&] { return sender.completed.size() == 2; }));
    ASSERT_TRUE(network.run_until([&] { return sender.transport->next_deadline() == Instant::max(); }));
    sender.completed.clear();
    network.step = {};
  }
  bool receive(std::size_t count) {
    return network.run_until([&] { return target.received.size() == count; });
  }
  static std::uint64_t packets(const Node& node) { return node.transport->traffic().packets_sent; }

  Network network{3};
  Node& sender = network.start(0);
  Node& target = network.start(1);
  Node& third = network.start(2);
  const Payload small = pattern(100, 1);
  const Payload large = pattern(4 << 20, 2);
};

TEST_F(Scheduling, QueuedChainsGoByPriorityInOneWrite) {
  const auto before = packets(sender);
  std::vector<Payload> payloads;
  for (std::size_t index = 0; index < 100; ++index) payloads.push_back(pattern(inline_bytes + 1, index));
  for (std::int64_t index = 0; index < 100; ++index) {
    const std::int64_t priority = index * 7 % 100;
    sender.send(1, payloads[priority], {.priority = priority});
  }
  EXPECT_EQ(packets(sender), before);
  sender.driver->flush();
  EXPECT_EQ(packets(sender), before + 1);
  ASSERT_TRUE(receive(100));
  EXPECT_EQ(target.received, payloads);
}

TEST_F(Scheduling, AnUrgentSendPassesAllButTheFirstOfAFloodOfSmallOnes) {
  const Payload urgent = pattern(100, 3);
  for (int count = 0; count < 5000; ++count) sender.send(1, small, {.priority = 9});
  sender.send(1, urgent, {.priority = 1});
  ASSERT_TRUE(receive(5001));
  EXPECT_LE(std::ranges::find(target.received, urgent) - target.received.begin(), (32 << 10) / 100);
}

TEST_F(Scheduling, ASmallSendDoesNotPassAMoreUrgentLargeOne) {
  sender.send(1, large, {.priority = 1});
  sender.send(1, small, {.priority = 2});
  ASSERT_TRUE(receive(2));
  EXPECT_EQ(target.received.back(), small);
}

TEST_F(Scheduling, AnUrgentSendPassesTransfersThatHaveBegun) {
  const Payload middling = pattern(4 << 20, 3);
  sender.send(1, large, {.priority = 9});
  ASSERT_TRUE(network.run_until([&] { return target.allocator.buffers == 1; }));
  sender.send(1, middling, {.priority = 5});
  ASSERT_TRUE(network.run_until([&] { return target.allocator.buffers == 2; }));
  sender.send(1, small, {.priority = 1});
  ASSERT_TRUE(receive(3));
  EXPECT_EQ(target.received, (std::vector{small, middling, large}));
}

TEST_F(Scheduling, AControlChainPassesHoweverManyTransfersHaveBegun) {
  for (std::int64_t priority = 0; priority > -100; --priority) {
    sender.send(1, Bytes(large).first(1 << 20), {.priority = priority});
    network.poll();
  }
  const std::size_t finished = target.received.size();
  sender.send(1, small, {.priority = control_priority});
  ASSERT_TRUE(receive(101));
  EXPECT_LE(std::ranges::find(target.received, small) - target.received.begin(), finished + 1);
}

TEST_F(Scheduling, LittleIsLeftInTheKernelWhenThePeerDoesNotRead) {
  sender.send(1, large);
  for (int round = 0; round < 100; ++round) sender.poll();
  EXPECT_GT(sender.transport->traffic().queued_bytes, large.size() * 3 / 4);
  EXPECT_GT(sender.transport->next_deadline(), network.clock.now());
  EXPECT_TRUE(receive(1));
}

TEST_F(Scheduling, AChainWaitsOutItsPatienceAndNoLonger) {
  const auto before = packets(sender);
  sender.send(1, small, {.patience = 1ms});
  sender.send(1, small, {.patience = 1h});
  sender.driver->flush();
  EXPECT_EQ(sender.transport->next_deadline(), network.clock.now() + 1ms);
  network.clock.advance(1ms - 1ns);
  sender.poll();
  EXPECT_EQ(packets(sender), before);
  network.clock.advance(1ns);
  EXPECT_TRUE(receive(2));
  EXPECT_EQ(packets(sender), before + 1);
}

TEST_F(Scheduling, APatientChainLeavesWithADueOneOrAFullFlush) {
  sender.send(1, small, {.patience = Duration::max()});
  sender.send(2, small, {.patience = 1h});
  sender.send(1, small);
  ASSERT_TRUE(receive(2));
  network.step = 10ms;
  network.run_for(10s);
  EXPECT_TRUE(third.received.empty());
  EXPECT_TRUE(sender.unreachable.empty());
  sender.driver->flush_without_patience();
  EXPECT_TRUE(network.run_until([&] { return third.received.size() == 1; }));
}

TEST_F(Scheduling, AnAckWaitsForOtherTrafficAndThenGoesAlone) {
  const auto before = packets(target);
  sender.send(1, small, {.receipt = 1});
  ASSERT_TRUE(receive(1));
  target.driver->flush_without_patience();
  EXPECT_EQ(packets(target), before);
  target.send(0, small);
  EXPECT_TRUE(network.run_until([&] { return sender.completed.contains(1); }));
  EXPECT_EQ(packets(target), before + 1);

  sender.send(1, small, {.receipt = 2});
  ASSERT_TRUE(receive(2));
  network.clock.advance(50ms);
  EXPECT_TRUE(network.run_until([&] { return sender.completed.contains(2); }));
  network.step = 10ms;
  network.run_for(1s);
  EXPECT_EQ(packets(target), before + 2);
}

TEST_F(Scheduling, MegabytesAndAtomicsAreAnsweredWithoutWaiting) {
  sender.send(1, small, {.receipt = 1});
  sender.send(1, large);
  EXPECT_TRUE(network.run_until([&] { return sender.completed.contains(1); }));
  sender.add(2, 0, 2);
  EXPECT_TRUE(network.run_until([&] { return sender.completed.contains(2); }));
}

TEST_F(Scheduling, TheRoundTripLeavesOutTheTimeThatAnAckWasHeld) {
  network.step = 1ms;
  for (std::uint64_t cookie = 1; cookie <= 50; ++cookie) {
    sender.send(1, small, {.receipt = cookie});
    ASSERT_TRUE(network.run_until([&] { return sender.completed.contains(cookie); }));
  }
  EXPECT_GT(sender.transport->traffic().round_trip, 500us);
  EXPECT_LT(sender.transport->traffic().round_trip, 10ms);
}

TEST_F(Scheduling, TheDescriptorIsReadableOnlyWhenThereIsWork) {
  pollfd wait{.fd = target.transport->descriptor(), .events = POLLIN};
  EXPECT_EQ(::poll(&wait, 1, 0), 0);
  sender.send(1, small);
  sender.driver->flush();
  EXPECT_EQ(::poll(&wait, 1, 30'000), 1);
  target.poll();
  EXPECT_EQ(::poll(&wait, 1, 0), 0);
}

TEST(ManyPeers, ThoseWithTheMostUrgentDataAreServedFirst) {
  const Peer peers = 60;
  Network network(peers);
  for (Peer self = 0; self < peers; ++self) network.start(self);
  Node& sender = *network.nodes[0];
  for (Peer to = 1; to < peers; ++to) sender.add(to, 0, to);
  ASSERT_TRUE(network.run_until([&] { return sender.completed.size() == peers - 1; }));

  // This is more than one call writes.
  const Payload payload = pattern(50'000, 1);
  for (Peer to = 1; to < peers; ++to) sender.send(to, payload, {.priority = peers - to});
  sender.driver->flush();
  EXPECT_LE(sender.transport->next_deadline(), network.clock.now());
  const auto stopped = std::move(network.nodes.front());
  network.nodes.erase(network.nodes.begin());
  EXPECT_TRUE(network.run_until([&] { return !network.nodes.back()->received.empty(); }));
  EXPECT_TRUE(network.nodes.front()->received.empty());
}

}  // namespace
}  // namespace troth::rma::test
