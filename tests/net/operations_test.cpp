// What each verb and each chain does at the target, and what its sender hears.
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "network.hpp"

namespace troth::net::test {
namespace {

std::span<std::byte> bytes_of(std::uint64_t& word) { return std::as_writable_bytes(std::span(&word, 1)); }

class Operations : public testing::Test {
 protected:
  // Runs a chain from `sender` to its end.
  Status run(const std::vector<Operation>& chain) {
    sender.post(1, chain, {.cookie = ++cookie});
    EXPECT_TRUE(network.run_until([&] { return sender.completed.contains(cookie); }));
    return sender.completed.find(cookie)->second;
  }
  [[nodiscard]] Payload region_at(std::size_t offset, std::size_t size) const {
    const auto range = std::as_bytes(std::span(target.region)).subspan(offset, size);
    return {range.begin(), range.end()};
  }

  Network network{2};
  Node& sender = network.start(0);
  Node& target = network.start(1);
  std::uint64_t cookie = 0;
};

class Transfers : public Operations, public testing::WithParamInterface<std::size_t> {
 protected:
  const Payload payload = pattern(GetParam(), 7);
  const Bytes whole = payload;
  const std::size_t third = GetParam() / 3;
  const std::vector<Bytes> pieces{
      whole.first(third), {}, whole.subspan(third, third), whole.subspan(2 * third)};
};

INSTANTIATE_TEST_SUITE_P(Sizes, Transfers,
                         testing::Values(0, 1, 8, inline_bytes, inline_bytes + 1, 3000, 100'000,
                                         max_transfer_bytes));

TEST_P(Transfers, AGatheredSendArrivesAsOneRange) {
  EXPECT_EQ(run({{.gather = pieces}}), Status::ok);
  EXPECT_EQ(target.received, std::vector<Payload>{payload});
  EXPECT_EQ(sender.transport->traffic().queued_bytes, 0);
  EXPECT_GT(sender.transport->traffic().bytes_sent, payload.size());
}

TEST_P(Transfers, AGetReadsWhatAPutWrote) {
  EXPECT_EQ(run({{.verb = Verb::put, .offset = 16, .gather = pieces}}), Status::ok);
  EXPECT_EQ(region_at(16, payload.size()), payload);
  EXPECT_TRUE(target.notices.empty());
  Payload copy(payload.size());
  EXPECT_EQ(run({{.verb = Verb::get, .offset = 16, .into = copy}}), Status::ok);
  EXPECT_EQ(copy, payload);
}

TEST_P(Transfers, ANoticeSaysWhereAPutLanded) {
  EXPECT_EQ(run({{.verb = Verb::put_notice, .offset = 5, .gather = pieces}}), Status::ok);
  ASSERT_EQ(target.notices.size(), 1);
  EXPECT_EQ(target.notices[0].peer, 0);
  EXPECT_EQ(target.notices[0].bytes.data(), std::as_bytes(std::span(target.region)).data() + 5);
  EXPECT_TRUE(std::ranges::equal(target.notices[0].bytes, payload));
}

TEST_P(Transfers, AnAddressOutOfRangeStopsTheChainAndChangesNothing) {
  Payload copy(payload.size());
  for (const std::uint64_t offset : {Network::region_bytes - payload.size() + 1, UINT64_MAX}) {
    const Operation send{.gather = pieces};
    EXPECT_EQ(run({{.verb = Verb::put_notice, .offset = offset, .gather = pieces}, send}),
              Status::out_of_range);
    EXPECT_EQ(run({{.verb = Verb::get, .offset = offset, .into = copy}, send}), Status::out_of_range);
  }
  EXPECT_TRUE(target.received.empty() && target.notices.empty() && target.buffers.empty());
  EXPECT_EQ(std::ranges::count(target.region, 0), target.region.size());
  EXPECT_EQ(run({{.verb = Verb::put, .offset = Network::region_bytes - payload.size(), .gather = pieces}}),
            Status::ok);
}

TEST_F(Operations, SmallPayloadsAndFirstPiecesAreCopiedWhenPosted) {
  Payload head = pattern(inline_bytes / 2, 1);
  const Payload body = pattern(5000, 2);
  std::vector expected{head, head};
  expected[0].insert(expected[0].end(), head.begin(), head.end());
  expected[1].insert(expected[1].end(), body.begin(), body.end());
  std::vector<Bytes> small{head, head};
  std::vector<Bytes> large{head, body};
  sender.post(1, {{.gather = small}, {.gather = large}}, {});
  std::ranges::fill(head, std::byte{0});
  small[1] = large[1] = {};
  ASSERT_TRUE(network.run_until([&] { return target.received.size() == 2; }));
  EXPECT_EQ(target.received, expected);
}

TEST_F(Operations, AChainOfAtomicsRunsInOrderAndReturnsEachPreviousValue) {
  target.region[1] = 10;
  std::array<std::uint64_t, 4> seen{};
  EXPECT_EQ(
      run({{.verb = Verb::fetch_add, .offset = 8, .into = bytes_of(seen[0]), .operand = 5},
           {.verb = Verb::fetch_add, .offset = 8, .operand = UINT64_MAX},
           {.verb = Verb::swap, .offset = 8, .into = bytes_of(seen[1]), .operand = 20},
           {.verb = Verb::compare_swap, .offset = 8, .into = bytes_of(seen[2]), .operand = 1, .expected = 19},
           {.verb = Verb::compare_swap,
            .offset = 8,
            .into = bytes_of(seen[3]),
            .operand = 30,
            .expected = 20}}),
      Status::ok);
  EXPECT_EQ(seen, (std::array<std::uint64_t, 4>{10, 14, 20, 20}));
  EXPECT_EQ(target.region[1], 30);
}

TEST_F(Operations, AGetIsNotChangedByWhatFollowsItInTheChain) {
  std::ranges::fill(target.region, UINT64_MAX);
  Payload copy(max_transfer_bytes);
  std::uint64_t seen = 0;
  EXPECT_EQ(run({{.verb = Verb::get, .into = copy},
                 {.verb = Verb::swap, .offset = copy.size() - 8, .into = bytes_of(seen)}}),
            Status::ok);
  EXPECT_EQ(copy, Payload(copy.size(), std::byte{0xff}));
  EXPECT_EQ(seen, UINT64_MAX);
}

TEST_F(Operations, AStaleGenerationStopsTheChainAndReturnsTheWord) {
  const std::uint64_t word = std::uint64_t{3} << 32;
  for (const Verb verb : {Verb::fetch_add, Verb::swap, Verb::compare_swap}) {
    target.region[0] = word;
    std::uint64_t seen = 0;
    Operation atomic{.verb = verb, .into = bytes_of(seen), .operand = 1, .expected = word, .generation = 2};
    EXPECT_EQ(run({atomic, {.verb = Verb::swap, .offset = 8, .operand = 1}}), Status::stale_generation);
    EXPECT_EQ(seen, word);
    EXPECT_EQ(target.region[0], word);
    EXPECT_EQ(target.region[1], 0);
    atomic.generation = 3;
    EXPECT_EQ(run({atomic}), Status::ok);
    EXPECT_NE(target.region[0], word);
  }
}

TEST_F(Operations, AnAtomicMustBeAlignedAndInRange) {
  for (const std::uint64_t offset : {std::size_t{4}, Network::region_bytes, UINT64_MAX - 7}) {
    EXPECT_EQ(run({{.verb = Verb::fetch_add, .offset = offset, .operand = 1}}), Status::out_of_range);
  }
  EXPECT_EQ(std::ranges::count(target.region, 0), target.region.size());
}

TEST_F(Operations, RemoteAtomicsAreIndivisibleBesideLocalOnes) {
  std::uint64_t local = 0;
  std::jthread other([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++local) std::atomic_ref(target.region[0]).fetch_add(1);
  });
  const std::size_t remote = 100'000;
  EXPECT_EQ(run(std::vector<Operation>(remote, {.verb = Verb::fetch_add, .operand = 1})), Status::ok);
  other.request_stop();
  other.join();
  EXPECT_EQ(target.region[0], local + remote);
}

TEST_F(Operations, AHalfReceivedSendGivesItsBufferBack) {
  const Payload payload = pattern(max_transfer_bytes, 1);
  sender.send(1, payload);
  ASSERT_TRUE(network.run_until([&] { return !target.buffers.empty(); }));
  target.transport.reset();
  EXPECT_TRUE(target.buffers.empty());
}

}  // namespace
}  // namespace troth::net::test
