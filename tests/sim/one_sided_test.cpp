// What a domain's peers can still do when only its agent runs: no worker, and no handler of completions.
#include <gtest/gtest.h>

#include "runtime/node/poller.hpp"
#include "runtime/place/offers.hpp"
#include "sim/network.hpp"

namespace troth::runtime {
namespace {

using std::chrono::seconds;

struct Unheard final : Signals {
  void wake_worker(std::uint32_t /*thread*/, std::atomic<std::uint32_t>& /*state*/) override {}
  void wake_agent() override {}
};

// A domain whose one thread is the test's.
struct Node {
  static constexpr std::size_t budget_bytes = std::size_t{64} << 20;

  Node(const Attempt& attempt, DomainIndex index, sim::Timeline& timeline, sim::Network& network)
      : mapping(Domain::mapping_bytes(budget_bytes, {}, 2), false),
        domain(Domain::create(mapping.bytes(), attempt, index, budget_bytes, timeline, signals)),
        messenger(housekeeper,
                  [&](const rma::Endpoint& endpoint) { return network.connect(endpoint, [] {}); }) {}

  Unheard signals;
  memory::Mapping mapping;
  Domain& domain;
  ThreadContext housekeeper{domain};
  Dataflow flow{domain, 0};
  Messenger messenger;
  Exchange exchange{domain};
};

class OneSided : public testing::Test {
 protected:
  // A task that waits for `input`, which it takes, and is to run in the reader.
  Task& reader_of(Cell& input) {
    Parcel& arguments = *home_.flow.new_parcel({.handles = 1});
    arguments.handles()[0] = {&input, Role::input};
    Task& task = home_.flow.new_task({.kind = forward_kind}, arguments);
    task.result = &home_.flow.new_cell(0, 1);
    task.start_domain = 1;
    return task;
  }

  void set(Cell& cell, std::size_t bytes) {
    Parcel& value = *home_.flow.new_parcel({.body_bytes = bytes});
    std::fill_n(value.body, bytes, std::byte{7});
    home_.flow.set(cell, value, 1, 0);
  }

  // The home's completions are thrown away.
  void run_with_only_the_homes_agent() {
    const Instant end = timeline_.now() + seconds(1);
    for (bool last = false; !last;) {
      last = timeline_.now() >= end;
      agent_->flush_without_patience();
      agent_->poll();
      agent_->finish();
      poller_.drive();
      reader_.exchange.tend(reader_.flow, timeline_.now());
      reader_.messenger.flush_without_patience();
      if (timeline_.idle()) timeline_.at(timeline_.now() + std::chrono::milliseconds(100), [] {});
      timeline_.step();
    }
    ASSERT_FALSE(reader_.domain.has_failed()) << reader_.domain.failure.data();
  }

  Task* take_ready_task() { return reader_.domain.scheduler.take_near(reader_.flow, 0, 0); }

  static void expect_input(Task* task, std::size_t bytes) {
    ASSERT_NE(task, nullptr);
    const Parcel* const value = task->waiters()[0].cell->value;
    ASSERT_NE(value, nullptr);
    EXPECT_EQ(std::count(value->body, value->body + value->body_bytes, std::byte{7}), bytes);
  }

  [[nodiscard]] std::uint64_t word_of(const Cell& cell, Field field) const {
    return home_.domain.windows[WindowId::at_home(cell.locator)][field].load();
  }

  const Attempt attempt_{Topology({{}, {}})};
  sim::Timeline timeline_{Instant(seconds(1)), {}, 1};
  sim::Network network_{
      timeline_, {}, 1, 2, [](Peer, Peer, const rma::Notice&, rma::Bytes) { return Duration{}; }};
  Node home_{attempt_, 0, timeline_, network_};
  Node reader_{attempt_, 1, timeline_, network_};
  const std::unique_ptr<rma::Driver> agent_ =
      home_.messenger.transport()->make_driver(home_.flow.outlet().port(), home_.flow.outlet());
  Poller poller_{reader_.flow, reader_.messenger, reader_.exchange};
};

TEST_F(OneSided, AValueThatIsSetCanBeRead) {
  for (const std::size_t bytes : {8, 300, 100'000, 3'000'000}) {
    Cell& cell = home_.flow.new_cell(0, 1);
    set(cell, bytes);
    home_.flow.submit(reader_of(cell), 1);
    run_with_only_the_homes_agent();
    expect_input(take_ready_task(), bytes);
  }
}

TEST_F(OneSided, AReaderAttachesAndTheSetterItselfWakesIt) {
  Cell& cell = home_.flow.new_cell(0, 2);
  home_.flow.submit(reader_of(cell), 1);
  run_with_only_the_homes_agent();
  EXPECT_EQ(take_ready_task(), nullptr);
  EXPECT_GT(word_of(cell, Field::waiting), rma::closed_list);
  set(cell, 8);
  run_with_only_the_homes_agent();
  expect_input(take_ready_task(), 8);
}

TEST_F(OneSided, AReleaseReachesTheHome) {
  Cell& cell = home_.flow.new_cell(0, 2);
  set(cell, 8);
  home_.flow.submit(reader_of(cell), 1);
  run_with_only_the_homes_agent();
  EXPECT_NE(word_of(cell, Field::weight), 0U);
  reader_.flow.free_task(*take_ready_task());
  run_with_only_the_homes_agent();
  EXPECT_EQ(word_of(cell, Field::weight), 0U);
}

TEST_F(OneSided, AnOfferedTaskCanBeClaimedOnce) {
  Cell& cell = home_.flow.new_cell(0, 1);
  set(cell, 8);
  Offers offers(home_.flow);
  offers.publish(1, std::array{&reader_of(cell)}, 1, Instant::max());
  for (int claim = 0; claim < 2; ++claim) claim_offer(reader_.flow, 0, {}, false);
  run_with_only_the_homes_agent();
  expect_input(take_ready_task(), 8);
  EXPECT_EQ(take_ready_task(), nullptr);
  offers.take_back();
  EXPECT_EQ(home_.domain.scheduler.ready_tasks(), 0U);
}

}  // namespace
}  // namespace troth::runtime
