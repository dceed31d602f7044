// Promises between domains, with messages in the worst order.
#include "scenario.hpp"
#include "sim/programs/hot.hpp"

namespace troth::sim {
namespace {

using Order = HotValue::Order;
using Word = std::uint64_t;

// Longer than a domain keeps the weight of a dropped handle, and than a release waits for company.
constexpr Duration very_late = 100ms;
constexpr std::size_t pulled_bytes = std::size_t{3} << 20;

// Readers come in waves, so that a relay's own have left when a child of it attaches. Each waits
// for a gate as well, so that its copy can be evicted.
Word read_after(const Block& block, Word /*gate*/) { return word_of(block); }

// On plain verbs a read takes more trips, each of which may be very late.
Duration gate_time() { return on_plain_verbs() ? 200ms : 5ms; }

Word pass_time() {
  spend(gate_time());
  return 0;
}

future<Word> read_later(future<Block> block, Word turn) {
  spend(turn % 4 * 15ms);
  return spawn<read_after>({.pinned = true}, block, spawn<pass_time>({.pinned = true}));
}

Block make_later() {
  spend(20ms);
  return filled(65536, 1);
}

constexpr Word relay_domains = 90;

future<Word> read_in_waves(const Arguments& /*unused*/) {
  const future<Block> block = spawn<make_later>(pinned_to(7));
  std::vector<future<Word>> words;
  for (Word i = 0; i < relay_domains; i += 1 + i % 3 / 2)
    words.push_back(spawn<read_later>(pinned_to(i), block, i));
  return spawn<add_up>(words);
}

TEST(PromiseTrap, ARelayIsFreedOrEvictedWithAChildBeneathItOrOnItsWay) {
  Settings settings = unruly(relay_domains);
  settings.network.longest_delay = very_late;
  settings.faults.squeezes = 3 * relay_domains;
  // About one seed in eight evicts a copy, and which ones do depends on the executable.
  if (on_plain_verbs()) settings.fault_window = 400ms;
  const Probes probes = run_seeds(96, settings, program_of<read_in_waves>(61, 3 * 61 + 3));
  EXPECT_GT(probes[Probe::relayed_values], 0U);
  EXPECT_GT(probes[Probe::evictions], 0U);
}

struct Variant {
  Word number;
  Block table;
  Block same_table;
};

Word read_variant(const Variant& variant) { return word_of(variant.table); }

// Each is asked for while the ones before it are still arriving.
future<Word> read_in_turn(const std::vector<future<Variant>>& variants) {
  std::vector<future<Word>> words;
  for (const future<Variant>& variant : variants) {
    words.push_back(spawn<read_variant>({.pinned = true}, variant));
    spend(1ms);
  }
  return spawn<add_up>(words);
}

constexpr Word variant_count = 4;
constexpr Word table_domains = 40;

future<Word> share_a_hot_table(const Arguments& /*unused*/) {
  const Block table = filled(pulled_bytes, 1);
  std::vector<future<Variant>> variants;
  for (Word i = 0; i < variant_count; ++i)
    variants.push_back(ready(Variant{i, table, i % 2 == 0 ? table : Block()}));
  std::vector<future<Word>> words;
  for (Word i = 1; i <= table_domains; ++i) words.push_back(spawn<read_in_turn>(pinned_to(i), variants));
  return spawn<add_up>(words);
}

TEST(PromiseTrap, AValueNamesABufferThatARelayIsStillPulling) {
  const Program program =
      program_of<share_a_hot_table>(table_domains * variant_count, table_domains * (variant_count + 2) + 2);
  Settings settings = unruly(table_domains + 1);
  settings.network.bytes_per_nanosecond = 0.25;
  EXPECT_GT(run_seeds(10, settings, program)[Probe::relayed_values], 0U);
}

constexpr Word visits = 100;

Word ignore(const std::vector<future<Word>>& /*handles*/) { return 1; }

// Each visit brings the only handle that its domain has, at about the time when the last is dropped.
future<Word> visit_often(const Arguments& /*unused*/) {
  const std::vector handles{spawn<pass_time>(pinned_to(0))};
  std::vector<future<Word>> ends;
  for (Word visit = 0; visit < visits; ++visit) {
    spend(30us);
    ends.push_back(spawn<ignore>(pinned_to(1), handles));
  }
  return spawn<add_up>(ends);
}

TEST(PromiseTrap, AHandleArrivesJustAsTheLastIsDropped) {
  Settings settings = unruly(2);
  for (const Preemption preemption : {Preemption{8, 500us}, Preemption{64, 2ms}, Preemption{16, 100us}}) {
    settings.preemption = preemption;
    EXPECT_EQ(run_seeds(500, settings, program_of<visit_often>(visits, visits + 3))[Probe::runs], 500U);
  }
}

constexpr Word batch = 200;

task<Word> open(future<Block> block) {
  spend(1ms);
  co_return word_of(co_await block);
}

// Each task has the only handle to its value.
future<Word> queue_a_batch(const Arguments& /*unused*/) {
  std::vector<future<Word>> words;
  for (Word i = 0; i < batch; ++i) words.push_back(spawn<open>(ready(filled(64, i))));
  return spawn<add_up>(words);
}

TEST(PromiseTrap, AStolenBatchHoldsTheOnlyHandles) {
  const Program program = program_of<queue_a_batch>(batch * (batch - 1) / 2, batch + 2);
  EXPECT_GT(run_seeds(20, unruly(3), delaying(program, Topic::task, very_late))[Probe::stolen_tasks],
            20 * 10U);
}

void set_and_leave(promise<Block> duty, std::size_t bytes) { duty.set_value(filled(bytes, 1)); }
void drop(future<Block> /*block*/) {}

// Nobody reads the first promise, so only its set keeps it alive.
template <std::size_t Bytes>
future<Word> set_from_afar(const Arguments& /*unused*/) {
  promise<Block> unread({.place = on_machine(0)});
  spawn<drop>(pinned_to(2), unread.get_future());
  spawn<set_and_leave>(pinned_to(1), std::move(unread), Bytes);
  promise<Block> read({.place = on_machine(0)});
  const future<Block> block = read.get_future();
  spawn<set_and_leave>(pinned_to(1), std::move(read), Bytes);
  return spawn<word_of>(pinned_to(2), block);
}

TEST(PromiseTrap, AReleaseOvertakesItsOwnSet) {
  const Probes probes =
      run_seeds(40, unruly(3), delaying(program_of<set_from_afar<64>>(1, 5), Topic::set, very_late));
  EXPECT_GT(probes[Probe::simulated_us], 40U * (very_late / 1us));
}

constexpr Word drops = 100;

// Drops a handle every 10 ms, or all of them at the end.
Word drop_over_a_second(std::vector<future<Word>> handles, bool gradually) {
  for (future<Word>& handle : handles) {
    spend(10ms);
    if (gradually) handle = {};
  }
  return 0;
}

future<Word> lend_handles(bool gradually) {
  std::vector<future<Word>> handles;
  for (Word i = 0; i < drops; ++i) handles.push_back(ready(i));
  return spawn<drop_over_a_second>(pinned_to(20), std::move(handles), gradually);
}

template <bool Gradually>
future<Word> lend_from_afar(const Arguments& /*unused*/) {
  return spawn<lend_handles>(pinned_to(63), Gradually);
}

TEST(Promise, ReleasesShareFewPacketsInALargeClusterOnASlowNetwork) {
  const Settings settings{.domains = 100, .network = {.latency = 1ms}, .monitored = false};
  const auto packets = [&](const Program& program) {
    return run_seeds(1, settings, program)[Probe::packets];
  };
  EXPECT_LT(packets(program_of<lend_from_afar<true>>(0, 3)),
            packets(program_of<lend_from_afar<false>>(0, 3)) + drops / 8);
}

TEST(PromiseTrap, AReleaseOvertakesAGet) {
  Settings settings = unruly(3);
  settings.network.bytes_per_nanosecond = 0.02;
  const Probes probes = run_seeds(10, settings, program_of<set_from_afar<pulled_bytes>>(1, 5));
  EXPECT_GT(probes[Probe::network_bytes], 10 * 3 * pulled_bytes);
}

constexpr Word hands = 300;

// The maker's proxy is freed while the handle is away, and its slot is taken by a promise of the same kind.
task<future<Word>> come_back(future<Word> word, Word left) {
  if (left == 0) co_return word;
  spend(very_late / 4);
  const future<Word> fresh = spawn<add_up>(pinned_to(left + 1), std::vector<Word>{left});
  const future<Word> rest = spawn<come_back>(pinned_to(left + 1), word, left - 1);
  word = {};
  expect(co_await fresh == left, "G1: a read gave a wrong value");
  co_return rest;
}

future<Word> pass_a_handle_round(const Arguments& /*unused*/) {
  const future<Word> word = spawn<add_up>(pinned_to(2), std::vector<Word>{1000});
  return spawn<come_back>(pinned_to(1), word, hands);
}

TEST(Promise, AHandleComesBackToADomainThatHasReusedItsSlot) {
  EXPECT_EQ(run_seeds(10, unruly(5), program_of<pass_a_handle_round>(1000, 2 * hands + 3))[Probe::runs], 10U);
}

constexpr Word many_handles = 50'000;

Word count_handles(const std::vector<future<Word>>& words, const Block& block) {
  return words.size() + word_of(block);
}

future<Word> send_many_handles(const Arguments& /*unused*/) {
  const std::vector<future<Word>> words(many_handles, ready<Word>(1));
  const Block block = filled(4096, 1);
  return spawn<count_handles>(pinned_to(1), words, block);
}

TEST(Promise, ATaskWithMegabytesOfHandlesTravels) {
  Settings settings = unruly(2);
  settings.preemption = {};
  const Probes probes = run_seeds(3, settings, program_of<send_many_handles>(many_handles + 1, 2));
  EXPECT_GT(probes[Probe::network_bytes], std::uint64_t{3} << 20);
}

void set_from(Word word, promise<Word> duty) { duty.set_value(word); }

future<Word> wait_in_a_circle(const Arguments& /*unused*/) {
  promise<Word> first({.label = "first"});
  promise<Word> second({.label = "second"});
  future<Word> result = first.get_future();
  spawn<set_from>(pinned_to(1), second.get_future(), std::move(first));
  spawn<set_from>(pinned_to(2), result, std::move(second));
  return result;
}

TEST(Promise, ADeadlockAcrossDomainsIsNamedWhileCheckpointsGoOn) {
  Settings settings = unruly(3);
  settings.checkpoints = true;
  settings.checkpoint_interval = 1ms;
  settings.faults.ended_attempts = 2;
  const Program program{.entry = &detail::enter<wait_in_a_circle>, .tasks = 3, .error = "promise 'first'"};
  EXPECT_EQ(run_seeds(20, settings, program)[Probe::expected_errors], 20U);
}

// Each link wakes the other worker, which then has nothing to do but go back to sleep.
future<Word> wake_and_go_on(Word left) {
  if (left == 0) return ready<Word>(0);
  spawn<add_up>(std::vector<Word>());
  spend(1us);
  return spawn<wake_and_go_on>(left - 1);
}

future<Word> keep_waking(const Arguments& /*unused*/) { return spawn<wake_and_go_on>(hands); }

TEST(Promise, AWakerThatIsPreemptedDoesNotLookLikeADeadlock) {
  Settings settings{.domains = 1, .shape = {1, 2}, .wake_time = 1us, .jitter = 5us, .preemption = {8, 2ms}};
  const Program program = program_of<keep_waking>(0, 2 * hands + 2);
  EXPECT_EQ(run_seeds(300, settings, program)[Probe::runs], 300U);
  // A worker that spins mostly outlasts its waker's preemption. Of those that do not, about one run in 800
  // races.
  settings.crowded = true;
  EXPECT_EQ(run_seeds(5000, settings, program)[Probe::runs], 5000U);
}

TEST(HotValue, AHomeSendsAtMostSixteenCopiesInAClusterOfAnySize) {
  for (const std::uint32_t domains : {17, 18, 40, 64, 65}) {
    run_seeds(1, 1, [domains](std::uint64_t seed) {
      const Probes run = simulate({.seed = seed, .domains = domains}, hot_program({.bytes = 4096}));
      expect(hot_counts().copies_sent <= 16, "a domain sent more than 16 copies");
      return run;
    });
  }
}

class HotValueTest : public testing::TestWithParam<std::tuple<Order, std::uint32_t>> {};

TEST_P(HotValueTest, NoDomainSendsOrServesMuch) {
  const Probes probes = run_seeds(1, 1, [](std::uint64_t seed) {
    const auto [order, fan_out] = GetParam();
    const Probes run = simulate({.seed = seed, .domains = 1500},
                                hot_program({.order = order, .bytes = 4096, .fan_out = fan_out}));
    const HotCounts most = hot_counts();
    expect(most.copies_sent <= 16, "a domain sent more than 16 copies");
    expect(most.copies_received == 1, "a domain received more than one copy");
    expect(most.messages_served <= 128, "a domain served more than 128 messages");
    return run;
  });
  EXPECT_GT(probes[Probe::relayed_values], 1400U);
}

INSTANTIATE_TEST_SUITE_P(, HotValueTest,
                         testing::Combine(testing::Values(Order::before, Order::after, Order::mixed,
                                                          Order::nested),
                                          testing::Values(0U, 4U)));

}  // namespace
}  // namespace troth::sim
