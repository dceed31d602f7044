// What each verb and each chain does at the target, and what its sender hears.
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <thread>

#include "network.hpp"

namespace troth::rma::test {
namespace {

using Words = std::array<std::uint64_t, max_notice_words>;

class Operations : public testing::Test {
 protected:
  // Runs a chain from `sender` until something comes back.
  Seen run(const Chain& chain, const Delivery& delivery = {}) {
    sender.seen.clear();
    sender.post(1, chain, delivery);
    EXPECT_TRUE(network.run_until([&] { return !sender.seen.empty(); }));
    return sender.seen.at(0);
  }
  Seen fetch(const Extent& extent = {}, std::span<std::byte> into = {}) {
    Chain chain;
    chain.fetch(chain.get(value_word), {1}, extent, into);
    return run(chain);
  }
  void TearDown() override {
    EXPECT_EQ(sender.port.posted.get(), target.port.finished.get());
    EXPECT_EQ(target.port.posted.get(), sender.port.finished.get());
    EXPECT_EQ(sender.allocator.buffers + target.allocator.buffers, 0);
  }

  Network network{2};
  Node& sender = network.start(0);
  Node& target = network.start(1);
};

TEST_F(Operations, NumbersOfEveryWidthArriveUnchanged) {
  for (const std::uint64_t number :
       std::initializer_list<std::uint64_t>{1, four_bytes_mark - 1, four_bytes_mark, eight_bytes_mark, 256,
                                            UINT32_MAX, 1ULL << 32, UINT64_MAX}) {
    Chain chain;
    chain.put(word(0), number);
    const Result found = chain.fetch_add(word(0), number);
    const auto same = chain.skip_if((found & number) == number);
    chain.answer({number});
    chain.resume(same);
    chain.answer({number, {found, number, chain.compare_swap(word(0), 2 * number, number)}});
    const Seen seen = run(chain);
    EXPECT_EQ(seen.tag, number);
    EXPECT_EQ(seen.words, (Words{number, number, 2 * number}));
    EXPECT_EQ(target.region[0], number);
  }
}

TEST_F(Operations, ChainsOfOneFlushKeepTheirBytesAndReceipts) {
  constexpr std::uint64_t chains = 600;
  std::vector<Payload> payloads;
  std::multiset<std::uint64_t> receipts;
  for (std::uint64_t index = 1; index <= chains; ++index) {
    const Payload& payload = payloads.emplace_back(pattern(index % 97 == 0 ? 3000 : index % 150, index));
    if (index % 71 < 2) receipts.insert(index);
    sender.send(1, payload,
                {.priority = static_cast<std::int64_t>(index / 250), .receipt = index % 71 < 2 ? index : 0});
  }
  EXPECT_TRUE(
      network.run_until([&] { return sender.completed == receipts && target.received.size() == chains; }));
  EXPECT_TRUE(std::ranges::is_permutation(target.received, payloads));
}

class Holds : public Operations {
 protected:
  Holds() {
    Chain chain;
    chain.answer({1});
    run(chain);
    network.step = {};
    sender.port.hold(network.clock.now() + 1ms, 5);
    sender.send(1, {}, {.priority = 5});
  }
  bool is_passed_over() {
    sender.driver->flush();
    sender.driver->flush_all();
    sender.poll();
    return sender.port.has_posts();
  }
  void TearDown() override {
    EXPECT_FALSE(is_passed_over());
    EXPECT_TRUE(network.run_until([&] { return target.port.finished.get() == sender.port.posted.get(); }));
  }

  const Payload large = pattern(inline_bytes + 1, 0);
};

TEST_F(Holds, LastUntilTheirTime) {
  sender.send(1, {}, {.priority = 6});
  sender.send(1, {}, {.priority = control_priority, .patience = 1ns});
  EXPECT_EQ(next_flush({&sender.port, 1}), network.clock.now() + 1ms);
  network.clock.advance(1ms - 1ns);
  EXPECT_TRUE(is_passed_over());
  network.clock.advance(1ns);
}

TEST_F(Holds, EndWithAMoreUrgentChain) {
  EXPECT_TRUE(is_passed_over());
  sender.send(1, {}, {.priority = 4});
}

TEST_F(Holds, EndWithALessUrgentTask) {
  EXPECT_TRUE(is_passed_over());
  sender.port.hold(network.clock.now() + 1ms, 6);
}

TEST_F(Holds, EndWithALargePayload) {
  EXPECT_TRUE(is_passed_over());
  sender.send(1, large, {.priority = 5});
}

TEST_F(Holds, EndBeforeTheRingSpills) {
  sender.allocator.is_full = true;
  int posts = 0;
  for (; posts < 10'000 && is_passed_over(); ++posts) sender.send(1, {}, {.priority = 5});
  EXPECT_GT(posts, 100);
}

TEST_F(Holds, EndWithAFlushWithoutPatience) {
  EXPECT_TRUE(is_passed_over());
  sender.driver->flush_without_patience();
}

class Transfers : public Operations, public testing::WithParamInterface<std::size_t> {
 protected:
  const Payload payload = pattern(GetParam(), 7);
  const Bytes whole = payload;
  const std::size_t third = GetParam() / 3;
  const std::vector<Bytes> pieces{
      whole.first(third), {}, whole.subspan(third, third), whole.subspan(2 * third)};
  const Value value{whole.first(std::min<std::size_t>(GetParam(), 100)), pieces};
};

INSTANTIATE_TEST_SUITE_P(Sizes, Transfers,
                         testing::Values(0, 1, 8, inline_bytes, inline_bytes + 1, 3000, 100'000, 20'000'000));

TEST_P(Transfers, AGatheredDeliveryArrivesAsOneRange) {
  Chain chain;
  chain.deliver({0, {1, 0, UINT64_MAX}}, pieces);
  EXPECT_EQ(run(chain, {.receipt = 5}).kind, Completion::Kind::sent);
  EXPECT_EQ(target.received, std::vector<Payload>{payload});
  EXPECT_EQ(sender.transport->traffic().queued_bytes, 0);
  EXPECT_GT(sender.transport->traffic().bytes_sent, payload.size());
}

TEST_P(Transfers, AFetchBringsTheValueThatAWordNames) {
  target.value = value.address();
  const Seen answer = fetch();
  EXPECT_EQ(answer.payload, value.bytes);
  EXPECT_FALSE(answer.head_only);
}

TEST_P(Transfers, RangedFetchesLandWhereTheyAreTold) {
  target.value = value.address();
  Payload copy(value.bytes.size() + 1);
  const std::size_t part = copy.size() / 3 + 1;
  for (std::size_t at = 0; at < copy.size(); at += part) {
    const auto into = std::span(copy).subspan(at, std::min(part, copy.size() - at));
    EXPECT_FALSE(fetch({.offset = at, .size = into.size()}, into).owned);
  }
  copy.pop_back();
  EXPECT_EQ(copy, value.bytes);
}

TEST_P(Transfers, ASourceIsDeliveredAfterItsPrefix) {
  const Payload prefix = pattern(10, 1);
  Chain chain;
  chain.deliver({}, value.source(), {}, prefix);
  run(chain, {.receipt = 1});
  Payload expected = prefix;
  expected.resize(piece_alignment);
  expected.insert(expected.end(), value.bytes.begin(), value.bytes.end());
  EXPECT_EQ(target.received, std::vector<Payload>{expected});
}

TEST_P(Transfers, ADeliveryThatIsSkippedOrRefusedGivesItsBufferBack) {
  Chain skipped;
  skipped.end_if(skipped.get(word(0)) == 0);
  skipped.deliver({}, pieces);
  run(skipped, {.receipt = 1});
  Chain refused;
  refused.put(word(Network::words), 1);
  refused.deliver({}, pieces);
  EXPECT_EQ(run(refused).status, Status::not_allowed);
  EXPECT_TRUE(target.received.empty());
}

TEST_F(Operations, OnlyTheHeadComesOverALimitOrWithoutRoom) {
  const Payload bulk = pattern(300'000, 1);
  const Value value(Bytes(bulk).first(80), {bulk});
  const Payload head(bulk.begin(), bulk.begin() + 48);
  target.value = value.address();
  const auto is_head = [&](const Seen& answer) { return answer.head_only && answer.payload == head; };
  EXPECT_EQ(fetch({.limit = value.bytes.size(), .head = 48}).payload, value.bytes);
  EXPECT_TRUE(is_head(fetch({.limit = value.bytes.size() - 1, .head = 48})));
  sender.allocator.optional_limit = 1000;
  EXPECT_TRUE(is_head(fetch({.head = 48})));
  EXPECT_EQ(fetch().payload, value.bytes);
}

TEST_F(Operations, AFullHeapIsReportedAndTheStreamGoesOn) {
  const Payload large = pattern(5000, 1);
  target.allocator.is_full = true;
  sender.send(1, large, {.counted = false});
  sender.send(1, {}, {.priority = 1});
  Chain chain;
  chain.enlist(word(0), {});
  EXPECT_EQ(run(chain, {.priority = 2}).status, Status::no_memory);
  EXPECT_EQ(target.seen.at(0).status, Status::no_memory);
  EXPECT_EQ(target.received, std::vector<Payload>(1));
}

TEST_F(Operations, SmallPayloadsAndFirstPiecesAreCopiedWhenPosted) {
  Payload head = pattern(inline_bytes / 2, 1);
  const Payload body = pattern(5000, 2);
  std::vector expected{head, head};
  expected[0].insert(expected[0].end(), head.begin(), head.end());
  expected[1].insert(expected[1].end(), body.begin(), body.end());
  for (const Bytes second : {Bytes(head), Bytes(body)}) {
    Chain chain;
    chain.deliver({}, std::array{Bytes(head), second});
    sender.post(1, chain);
  }
  std::ranges::fill(head, std::byte{0});
  ASSERT_TRUE(network.run_until([&] { return target.received.size() == 2; }));
  EXPECT_EQ(target.received, expected);
}

TEST_F(Operations, AChainOfAtomicsRunsInOrderAndReturnsEachPreviousValue) {
  target.region[1] = 10;
  Chain chain;
  const Result first = chain.fetch_add(word(1), 5);
  chain.fetch_add(word(1), UINT64_MAX);
  const Result second = chain.swap(word(1), 20);
  const Result third = chain.compare_swap(word(1), 19, 1);
  chain.put(word(2), UINT64_MAX);
  chain.answer({UINT64_MAX, {first, second, third, chain.compare_swap(word(1), 20, 30)}});
  const Seen answer = run(chain);
  EXPECT_EQ(answer.tag, UINT64_MAX);
  EXPECT_EQ(answer.words, (Words{10, 14, 20, 20}));
  EXPECT_EQ(target.region[1], 30);
  EXPECT_EQ(target.region[2], UINT64_MAX);
  EXPECT_EQ(target.port.atomics.get(), 5);
}

TEST_F(Operations, ABranchSkipsOnAMaskedComparison) {
  for (const std::uint64_t value : {0x104, 0x105, 0x106}) {
    target.region[0] = value;
    Chain chain;
    const Result low = chain.get(word(0)) & 0xff;
    std::uint64_t bit = 1;
    for (const Condition condition : {low == 5, low != 5, low < 5, low >= 5}) {
      const auto branch = chain.skip_if(condition);
      chain.fetch_add(word(1), std::exchange(bit, 2 * bit));
      chain.resume(branch);
    }
    chain.answer({1, {chain.swap(word(1), 0)}});
    EXPECT_EQ(run(chain).words[0], value == 0x104 ? 0b1001 : value == 0x105 ? 0b0110 : 0b0101);
  }
}

TEST_F(Operations, AReaderIsListedUntilTheListClosesAndThenFetches) {
  const Payload bytes = pattern(50, 1);
  const Value value(bytes, {});
  const auto attach = [&](std::uint64_t reader) {
    Chain chain;
    chain.end_if(chain.enlist(word(0), std::as_bytes(std::span(&reader, 1))) != closed_list);
    chain.fetch(chain.get(value_word), {reader});
    return run(chain, {.receipt = 100});
  };
  EXPECT_EQ(attach(1).kind, Completion::Kind::sent);
  EXPECT_EQ(attach(2).kind, Completion::Kind::sent);
  target.value = value.address();
  std::uint64_t next = std::exchange(target.region[0], closed_list);
  for (const std::uint64_t reader : {2, 1}) {
    auto* const node = reinterpret_cast<std::uint64_t*>(next);
    EXPECT_EQ(node[1], reader);
    EXPECT_EQ(std::count(node + 2, node + 8, 0), 6);
    next = node[0];
    target.allocator.deallocate(node, list_node_bytes);
  }
  EXPECT_EQ(next, 0);
  EXPECT_EQ(attach(3).payload, bytes);
}

TEST_F(Operations, AnOfferIsClaimedOnce) {
  const Payload bytes = pattern(50, 1);
  const Value value(bytes, {});
  target.value = value.address();
  for (const Payload& expected : {bytes, Payload()}) {
    Chain chain;
    chain.fetch(chain.swap(value_word, 0), {1});
    EXPECT_EQ(run(chain).payload, expected);
  }
}

TEST_F(Operations, AStaleGenerationStopsTheChain) {
  // A slot that was never used has generation 0.
  for (const std::uint32_t generation : {0, 3}) {
    const std::uint64_t held = std::uint64_t{generation} << 32 | 9;
    for (const Verb verb : {Verb::get, Verb::put, Verb::fetch_add, Verb::swap, Verb::compare_swap}) {
      for (const std::uint32_t expected : {3 - generation, generation}) {
        target.region[0] = held;
        Chain chain;
        if (verb == Verb::get) chain.get(word(0), expected);
        if (verb == Verb::put) chain.put(word(0), 1, expected);
        if (verb == Verb::fetch_add) chain.fetch_add(word(0), 1, expected);
        if (verb == Verb::swap) chain.swap(word(0), 1, expected);
        if (verb == Verb::compare_swap) chain.compare_swap(word(0), held, 1, expected);
        chain.answer({1});
        EXPECT_EQ(run(chain).status, expected == generation ? Status::ok : Status::stale_generation);
        EXPECT_EQ(target.region[0] == held, expected != generation || verb == Verb::get);
      }
    }
  }
}

TEST_F(Operations, APeerReachesOnlyWhatIsAllowedAndNeverAnAddressOfItsOwn) {
  const Value secret(Bytes(), {});
  const auto is_refused = [&](const auto& build) {
    Chain chain;
    build(chain);
    return run(chain).status == Status::not_allowed;
  };
  for (const Word outside : {word(Network::words), word(UINT32_MAX), Word{0, 1, 0}, Word{7, 0, 0}})
    EXPECT_TRUE(is_refused([&](Chain& chain) { chain.fetch_add(outside, 1); }));
  EXPECT_EQ(sender.seen[0].words, (Words{7, 0, 0}));
  EXPECT_TRUE(is_refused([&](Chain& chain) { chain.put(value_word, secret.address()); }));
  EXPECT_TRUE(is_refused([&](Chain& chain) { chain.swap(value_word, secret.address()); }));
  EXPECT_TRUE(is_refused([&](Chain& chain) {
    chain.put(word(0), secret.address());
    chain.fetch(chain.swap(word(0), 0), {1});
  }));
  EXPECT_EQ(target.value, 0);
  EXPECT_EQ(std::ranges::count(target.region, 0), target.region.size());
}

TEST_F(Operations, RemoteAtomicsAreIndivisibleBesideLocalOnes) {
  std::uint64_t local = 0;
  std::jthread other([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++local) std::atomic_ref(target.region[0]).fetch_add(1);
  });
  // Far more than the ring holds, so most of them spill.
  const std::size_t remote = 100'000;
  Chain chain;
  chain.fetch_add(word(0), 1);
  for (std::size_t count = 0; count < remote; ++count) sender.post(1, chain);
  EXPECT_TRUE(network.run_until([&] { return target.port.finished.get() == remote; }));
  other.request_stop();
  other.join();
  EXPECT_EQ(target.region[0], local + remote);
}

TEST_F(Operations, ChainsAreAnsweredWhileCompletionsAreLeftUnhandled) {
  Chain chain;
  chain.notify({1});
  chain.answer({2});
  sender.post(1, chain);
  const Instant limit = SteadyClock().now() + 30s;
  while (sender.seen.empty() && SteadyClock().now() < limit) {
    sender.poll();
    target.driver->poll();
    // A lane that has just been connected is written by the next flush.
    target.driver->flush();
  }
  EXPECT_EQ(sender.seen.size(), 1);
  EXPECT_EQ(target.port.finished.get(), 0);
  target.poll();
  EXPECT_EQ(target.seen.size(), 1);
}

TEST(Sealing, DropsWhatComesAndWhatIsPosted) {
  Network network(2);
  Node& sender = network.start(0);
  Node& target = network.start(1);
  const Payload large = pattern(4 << 20, 1);
  sender.send(1, large, {.receipt = 1});
  ASSERT_TRUE(network.run_until([&] { return target.allocator.buffers == 1; }));
  target.transport->seal();
  target.send(0, {});
  sender.add(1, 1, 0);
  sender.send(1, large, {.priority = 1, .receipt = 2});
  ASSERT_TRUE(network.run_until([&] { return sender.completed.size() == 2; }));
  EXPECT_TRUE(target.received.empty() && sender.received.empty());
  EXPECT_EQ(target.region[0] + target.port.finished.get() + target.allocator.buffers, 0);
  EXPECT_EQ(target.port.posted.get(), 1);
}

}  // namespace
}  // namespace troth::rma::test
