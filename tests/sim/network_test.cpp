// The simulated network by itself: chains lowered to plain verbs, and stalls.
#include "sim/network.hpp"

#include <gtest/gtest.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <deque>

#include "sim/options.hpp"

namespace troth::sim {
namespace {

using rma::Chain;
using rma::Completion;
using rma::Word;

constexpr Word count_word{0, 0, 0};
constexpr Word list_word{0, 1, 0};
constexpr Word value_word{0, 2, 0};

// Machines that poll as soon as anything comes.
class Cluster {
 public:
  struct End final : rma::Allocator {
    std::byte* take_buffer(std::size_t size, Need /*need*/) override {
      return blocks.emplace_back(size).data();
    }
    void give_back_buffer(std::byte* /*buffer*/) override {}
    void* allocate(std::size_t size) override { return blocks.emplace_back(size).data(); }
    void deallocate(void* /*memory*/, std::size_t /*size*/) override {}

    std::array<std::uint64_t, 3> words{};
    rma::Port port;
    std::deque<std::vector<std::byte>> blocks;
    std::unique_ptr<rma::Transport> transport;
    std::unique_ptr<rma::Driver> driver;
    Completion last;
    std::vector<std::byte> bytes;
    Instant heard_at;
  };

  Cluster(const NetworkModel& model, std::uint32_t size)
      : network_(timeline, model, 1, size, [](auto&&...) { return 0ns; }), ends(size) {
    for (rma::Peer self = 0; self < size; ++self) {
      End& end = ends[self];
      using namespace rma::allow;
      const rma::Table table{reinterpret_cast<std::byte*>(end.words.data()),
                             sizeof end.words,
                             1,
                             {fetch - 1, enlist, get | swap | fetch}};
      end.transport = network_.connect({self, {table}, {&end.port, 1}}, [this, &end] { poll(end); });
      end.driver = end.transport->make_driver(end.port, end);
    }
  }

  void post(rma::Peer from, rma::Peer to, const Chain& chain) {
    ends[from].port.post(ends[from], to, chain);
    ends[from].driver->flush();
  }
  // Returns how long the sender took to hear anything.
  Duration run(rma::Peer from, rma::Peer to, const Chain& chain) {
    const Instant start = timeline.now();
    post(from, to, chain);
    while (!timeline.idle()) timeline.step();
    return ends[from].heard_at - start;
  }

  Timeline timeline{Instant(1h), {}, 1};

 private:
  void poll(End& end) const {
    for (const Completion& completion : end.driver->poll()) {
      end.last = completion;
      end.bytes.assign(completion.bytes.begin(), completion.bytes.end());
      end.heard_at = timeline.now();
    }
    end.driver->finish();
  }

  Network network_;

 public:
  std::vector<End> ends;
};

class BothForms : public testing::TestWithParam<bool> {
 protected:
  static constexpr Duration trip = 1ms;

  // In round trips.
  std::int64_t run(const Chain& chain) { return cluster.run(0, 1, chain) / (2 * trip); }
  void TearDown() override {
    std::uint64_t unfinished = 0;
    for (const Cluster::End& end : cluster.ends)
      unfinished += end.port.posted.get() - end.port.finished.get();
    EXPECT_EQ(unfinished, 0);
  }

  const bool lowered = GetParam();
  Cluster cluster{{.latency = trip, .plain_verbs = lowered}, 4};
  Cluster::End& reader = cluster.ends[0];
  Cluster::End& home = cluster.ends[1];
};
INSTANTIATE_TEST_SUITE_P(PlainVerbs, BothForms, testing::Bool());

TEST_P(BothForms, ALateReadBringsTheSameValue) {
  const std::vector<std::byte> bulk(5000, std::byte{7});
  struct Value {
    rma::Source source{8, 1};
    std::uint64_t front = 1;
    rma::Piece piece;
  };
  const Value value{.piece = {nullptr, bulk.data(), bulk.size()}};
  home.words = {std::uint64_t{3} << 32, rma::closed_list, reinterpret_cast<std::uintptr_t>(&value)};
  Chain chain;
  const rma::Result readers = chain.fetch_add(count_word, 1, 3);
  chain.end_if(chain.enlist(list_word, {}) != rma::closed_list);
  chain.fetch(chain.get(value_word), {9, {readers}});
  EXPECT_EQ(run(chain), lowered ? 7 : 1);

  std::vector<std::byte> expected(rma::piece_alignment);
  expected[0] = std::byte{1};
  expected.insert(expected.end(), bulk.begin(), bulk.end());
  EXPECT_EQ(reader.bytes, expected);
  EXPECT_EQ(reader.last.tag, 9);
  EXPECT_EQ(reader.last.words[0] + 1, home.words[0]);
}

TEST_P(BothForms, RacingAttachesAreEachCountedAndListed) {
  for (const rma::Peer from : {0, 2, 3}) {
    Chain chain;
    chain.fetch_add(count_word, 1, 0);
    chain.enlist(list_word, std::as_bytes(std::span(&from, 1)));
    cluster.post(from, 1, chain);
  }
  while (!cluster.timeline.idle()) cluster.timeline.step();
  EXPECT_EQ(home.words[0], 3);
  std::vector<std::uint64_t> listed;
  for (std::uint64_t next = home.words[1]; next != 0; next = *reinterpret_cast<std::uint64_t*>(next))
    listed.push_back(reinterpret_cast<std::uint64_t*>(next)[1]);
  EXPECT_TRUE(std::ranges::is_permutation(listed, std::array{0, 2, 3}));
}

TEST_P(BothForms, OnlyTheLastReleaseNotifiesAndAStaleOneFails) {
  home.words[0] = 2;
  for (const std::uint64_t tag : {1, 2}) {
    Chain chain;
    const rma::Result weight = chain.fetch_add(count_word, UINT64_MAX);
    chain.end_if(weight != 1);
    chain.notify({tag, {weight}});
    run(chain);
    EXPECT_EQ(home.last.tag, tag == 2 ? 2 : 0);
  }
  Chain stale;
  stale.swap(count_word, 5, 1);
  stale.notify({3});
  run(stale);
  EXPECT_EQ(reader.last.status, rma::Status::stale_generation);
  EXPECT_EQ(home.words[0], 0);
  EXPECT_EQ(home.last.tag, 2);
}

// Beside the main job, real machines showed 2.2 to 2.9 ms, 5.7 to 7.2 ms and 15 to 18 ms.
TEST(Stalls, GiveRoundTripsTheMeasuredTail) {
  Settings settings;
  CLI::App app;
  add_cluster_options(app, settings);
  app.parse("--cluster noisy", false);
  Cluster cluster(settings.network, 256);
  Dice dice(1);
  std::vector<Duration> times;
  while (times.size() < 20'000) {
    Chain ping;
    ping.answer({1});
    // Otherwise each would begin as a stall ends.
    cluster.timeline.at(cluster.timeline.now() + dice.up_to(100ms), [] {});
    cluster.timeline.step();
    times.push_back(cluster.run(dice.below(128), 128 + dice.below(128), ping));
  }
  std::ranges::sort(times);
  const auto ms_at = [&](std::size_t percent) { return times[times.size() * percent / 100] / 1.0ms; };
  EXPECT_NEAR(ms_at(50), 2.55, 0.35);
  EXPECT_NEAR(ms_at(90), 6.45, 0.75);
  EXPECT_NEAR(ms_at(99), 16.5, 1.5);
}

}  // namespace
}  // namespace troth::sim
