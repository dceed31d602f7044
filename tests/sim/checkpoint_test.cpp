// Cuts at awkward moments. Each job is restored many times, and must give the right result and task count.
#include <cstring>
#include <map>
#include <set>

#include "runtime/store/record_file.hpp"
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Count = std::uint64_t;
constexpr Count links = 100;

void expect_restores(const Settings& settings, const Program& program, Count seeds = 60) {
  const Probes probes = run_seeds(seeds, settings, program);
  EXPECT_GT(probes[Probe::restores], probes[Probe::runs]);
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
}

Count next(Count count) {
  spend(40us);
  return count + 1;
}

// Each link frees the one before it.
future<Count> chain(const Arguments& /*unused*/) {
  future<Count> count = ready<Count>(0);
  for (Count i = 0; i < links; ++i) count = spawn<next>(pinned_to(i), count);
  return count;
}

TEST(CheckpointTrap, ATaskOfTheNewEpochFreesAnInputBeforeItIsSaved) {
  // So short a job is restored 1.2 times on average, which a few seeds cannot tell from once.
  expect_restores(often_restored(1), program_of<chain>(links, links + 1), 1000);
}

Count take_a_while() {
  spend(3ms);
  return 0;
}

void pass_on(Count value, Count /*gate*/, promise<Count> duty) { duty.set_value(value); }

// By the time that it returns the future, its only other reader has run in the next epoch.
future<Count> return_a_read_value(Count previous, promise<Count> duty) {
  // This fills its log, so no cut can pass it and it stays in the old epoch.
  for (int facts = 0; facts < 1 << 16; ++facts) cores();
  future<Count> value = ready(previous + 1);
  spawn<pass_on>(value, spawn<take_a_while>(), std::move(duty));
  spend(8ms);
  return value;
}

constexpr Count returns = 20;

future<Count> chain_of_returns(const Arguments& /*unused*/) {
  future<Count> count = ready<Count>(0);
  std::vector<future<Count>> copies;
  for (Count i = 0; i < returns; ++i) {
    promise<Count> copy;
    copies.push_back(copy.get_future());
    count = spawn<return_a_read_value>(count, std::move(copy));
  }
  return spawn<add_up>(copies);
}

TEST(CheckpointTrap, AValueIsMovedOnAfterATaskOfTheNewEpochHasReadIt) {
  expect_restores(often_restored(1),
                  program_of<chain_of_returns>(returns * (returns + 1) / 2, 3 * returns + 2));
}

Count read_the_clock() { return Timeline::current().now().time_since_epoch().count(); }
Count read_the_clock_after(Count /*previous*/) { return read_the_clock(); }

// If a cut has the copy but not the reading, a restore reads the clock again and the two differ.
Count compare(Count previous, Count time, Count copy) {
  expect(time == copy, "G4: a task read a mixture of two runs of another");
  return previous + 1;
}

// By the time that these two look, a task that began after them has set the value.
future<Count> forward_late(future<Count> time) {
  spend(300us);
  return time;
}

task<Count> await_late(future<Count> time) {
  spend(300us);
  co_return co_await time;
}

Count copy_at_once(Count time) { return time; }
future<Count> copy_by_a_child(future<Count> time) { return spawn<copy_at_once>(time); }

template <auto Copy>
future<Count> read_and_copy(Count previous) {
  const hints beside = pinned_to(previous);
  const future<Count> time =
      spawn<read_the_clock_after>(beside, spawn<next>(beside, spawn<next>(beside, previous)));
  const future<Count> copy = spawn<Copy>(pinned_to(previous + 1), time);
  return spawn<compare>(previous, time, copy);
}

template <auto Copy>
future<Count> copy_in_turn(const Arguments& /*unused*/) {
  future<Count> count = ready<Count>(0);
  for (Count i = 0; i < links; ++i) count = spawn<read_and_copy<Copy>>(count);
  return count;
}

template <auto Copy>
Program chain_of_copies() {
  return program_of<copy_in_turn<Copy>>(links, 6 * links + 1);
}

TEST(CheckpointTrap, ATaskOfTheOldEpochIsSentAValueOfTheNew) {
  Settings settings = often_restored(3);
  settings.network.longest_delay = 2ms;
  expect_restores(settings, chain_of_copies<copy_at_once>());
}

// Its own domain attaches, so the value comes by another path than to a subscriber.
TEST(CheckpointTrap, ATaskOfTheOldEpochAsksForAValueOfTheNew) {
  const Program program = program_of<copy_in_turn<copy_by_a_child>>(links, 7 * links + 1);
  expect_restores(often_restored(3), delaying(program, Topic::question, 300us));
}

TEST(CheckpointTrap, ATaskOfTheOldEpochLoadsAValueOfTheNewFromSharedMemory) {
  expect_restores(often_restored(1), chain_of_copies<forward_late>());
}

TEST(CheckpointTrap, ATaskOfTheOldEpochAwaitsAValueOfTheNewWithoutSuspending) {
  expect_restores(often_restored(1), chain_of_copies<await_late>());
}

void set_next(Count count, promise<Count> duty) { duty.set_value(next(count)); }

future<Count> chain_of_remote_sets(const Arguments& /*unused*/) {
  future<Count> count = ready<Count>(0);
  for (Count i = 0; i < links; ++i) {
    promise<Count> duty({.place = on_machine(i)});
    const future<Count> before = std::exchange(count, duty.get_future());
    spawn<set_next>(pinned_to(i + 1), before, std::move(duty));
  }
  return count;
}

TEST(CheckpointTrap, TheCountsBalanceWhileASetIsStillQueued) {
  expect_restores(often_restored(3),
                  delaying(program_of<chain_of_remote_sets>(links, links + 1), Topic::set, 2ms));
}

constexpr std::size_t small_budget_bytes = std::size_t{16} << 20;
constexpr Count spoilers = 12;

// Its history outgrows its budget and the disk refuses it, so the cuts that it lives through are dropped
// without a scan.
task<Count> spoil_cuts(Count count, future<Block> large) {
  co_await large;
  co_return co_await spawn<next>(count);
}

Count add_one_slowly(Count count) {
  spend(300us);
  return count + 1;
}

future<Count> chains_beside_spoilers(const Arguments& /*unused*/) {
  const future<Block> large = spawn<filled>(small_budget_bytes / 15, Count{1});
  std::vector<future<Count>> ends(4, ready<Count>(0));
  for (Count i = 0; i < spoilers; ++i) ends[0] = spawn<add_one_slowly>(spawn<spoil_cuts>(ends[0], large));
  for (Count i = 0; i < 3 * links; ++i) ends[1 + i % 3] = spawn<next>(ends[1 + i % 3]);
  return spawn<add_up>(ends);
}

TEST(CheckpointTrap, ATaskIsRecordedForADroppedCutAfterTheNextIsArmed) {
  Settings settings = often_restored(1);
  settings.shape.workers = 4;
  settings.memory_bytes = small_budget_bytes;
  settings.checkpoint_interval = 10us;
  settings.faults.ended_attempts = 30;
  settings.faults.refuses_spills = true;
  settings.most_commits_before_end = 2;
  const Program program =
      program_of<chains_beside_spoilers>(2 * spoilers + 3 * links, 3 * (spoilers + links) + 3);
  // About one run in 100 has the race with the first, and one in 25 with the second.
  for (const Preemption preemption : {Preemption{16, 500us}, Preemption{4, 2ms}}) {
    settings.preemption = preemption;
    const Probes probes = run_seeds(300, settings, program);
    EXPECT_GT(probes[Probe::restores], probes[Probe::runs]);
  }
}

Count drop_values(Count count) {
  for (Count i = 0; i < 8; ++i) {
    (void)ready(i);
    spend(200us);
  }
  return count + 1;
}

future<Count> chains_that_drop_values(const Arguments& /*unused*/) {
  std::vector<future<Count>> ends(4, ready<Count>(0));
  for (Count i = 0; i < links; ++i) ends[i % 4] = spawn<drop_values>(ends[i % 4]);
  return spawn<add_up>(ends);
}

TEST(CheckpointTrap, ACutIsArmedAndPassesAWorkerThatIsFreeingAValue) {
  Settings settings = often_restored(1);
  settings.shape.workers = 4;
  settings.checkpoint_interval = 10us;
  settings.preemption = {64, 20ms};
  const Probes probes = run_seeds(200, settings, program_of<chains_that_drop_values>(links, links + 2));
  EXPECT_GT(probes[Probe::restores], probes[Probe::runs]);
}

Count add_words(const std::vector<Block>& blocks, Count /*late*/) {
  Count sum = 0;
  for (const Block& block : blocks) sum += word_of(block);
  return sum;
}

future<Count> blocks_that_wait(const Arguments& /*unused*/) {
  std::vector<future<Block>> blocks;
  for (Count i = 0; i < 8; ++i) blocks.push_back(spawn<filled>(runtime::least_evicted_bytes, Count{1}));
  future<Count> late = ready<Count>(0);
  for (Count i = 0; i < 8; ++i) late = spawn<add_one_slowly>(late);
  return spawn<add_words>(blocks, late);
}

// A damaged file's bits flip elsewhere at each reading.
TEST(CheckpointTrap, ABlocksNameIsMisreadOnlyOnce) {
  Settings settings = often_restored(1);
  settings.preemption = {};
  settings.faults = {.ended_attempts = 30, .damage_one_in = 1};
  settings.most_commits_before_end = 2;
  const Probes probes = run_seeds(500, settings, program_of<blocks_that_wait>(8, 18));
  EXPECT_GT(probes[Probe::refused_files], probes[Probe::runs]);
}

Count copy_slowly(Count time, Count turn) {
  spend(turn * 100us);
  return time;
}

Count count_kinds(const std::vector<Count>& times) { return std::set(times.begin(), times.end()).size(); }

future<Count> compare_readings(const Arguments& /*unused*/) {
  const future<Count> time = spawn<read_the_clock>(pinned_to(1));
  std::vector<future<Count>> copies;
  for (Count i = 0; i < links; ++i) copies.push_back(spawn<copy_slowly>(pinned_to(i), time, i));
  return spawn<count_kinds>(copies);
}

TEST(Checkpoint, ATaskThatReadsTheClockLeavesNoMixtureOfTwoRuns) {
  expect_restores(often_restored(3), program_of<compare_readings>(1, links + 3));
}

task<Count> depend_on_the_clock(Arguments /*unused*/) {
  for (Count i = 0; i < links; ++i) co_await spawn<next>(read_the_clock());
  co_return 0;
}

TEST(Checkpoint, ACoroutineThatReplaysDifferentlyIsNamed) {
  Program program = program_of<depend_on_the_clock>(0, links + 1);
  program.error = "depend_on_the_clock";
  const Probes probes = run_seeds(20, often_restored(2), program);
  EXPECT_GT(probes[Probe::expected_errors], 10U);
}

TEST(RecordFile, AnEarlierFileOfTheSameNameIsRefused) {
  struct OneFile final : runtime::Disk {
    void append(const std::string& /*name*/, runtime::Bytes more) override { contents.append(more); }
    std::size_t read(const std::string& /*name*/, std::uint64_t offset, std::span<std::byte> into) override {
      const runtime::Bytes rest = contents.bytes().subspan(offset);
      return std::ranges::copy(rest.first(std::min(rest.size(), into.size())), into.begin()).out -
             into.begin();
    }
    void link(const std::string& /*name*/, const std::string& /*new_name*/) override {}
    void remove(const std::string& /*name*/) override {}

    runtime::ByteWriter contents;
  } disk;
  const auto write = [&](Instant now) {
    runtime::RecordWriter out(disk, runtime::RecordFile::named("file", now));
    out.add(std::as_bytes(std::span("record")));
    out.flush();
    return out.file();
  };
  const runtime::RecordFile earlier = write(Instant(1s));
  const runtime::RecordFile later = write(Instant(2s));
  EXPECT_NO_THROW(runtime::RecordReader(disk, earlier).begin());
  EXPECT_THROW(runtime::RecordReader(disk, later).begin(), runtime::Malformed);
}

struct Flagged {
  double weight;
  Count flag : 1;
};

template <class T>
Count ignore(const T& /*unused*/) {
  return 1;
}

// The bits that the value does not use differ in each run, as they do on a stack.
template <class T>
task<Count> pass_on_stray_bits(Arguments /*unused*/) {
  Count total = 0;
  for (Count i = 0; i < links; ++i) {
    T value{};
    const auto stray = static_cast<std::uint32_t>(read_the_clock());
    std::memcpy(reinterpret_cast<char*>(&value) + sizeof value - sizeof stray, &stray, sizeof stray);
    const future<Count> one = spawn<ignore<T>>(value);
    total += co_await spawn<next>(one);
  }
  co_return total;
}

template <class T>
void expect_replays() {
  expect_restores(often_restored(2), program_of<pass_on_stray_bits<T>>(2 * links, 2 * links + 1));
}

TEST(Checkpoint, AReplayIgnoresTheBitsBesideABitField) { expect_replays<Flagged>(); }

TEST(Checkpoint, AReplayIgnoresTheEndOfALongDouble) {
  expect_replays<long double>();
  expect_replays<std::complex<long double>>();
}

struct Entry {
  int column;
  double weight;
};

// As above, in a buffer. `Element` is what the program says that it holds.
template <class Element>
task<Count> pass_on_stray_padding(Arguments /*unused*/) {
  Count total = 0;
  for (Count i = 0; i < links; ++i) {
    buffer<Element> row(sizeof(Entry) / sizeof(Element));  // NOLINT(bugprone-sizeof-expression): may be 1
    const Count stray = read_the_clock() << 32;
    std::memcpy(static_cast<void*>(row.mutable_data()), &stray, sizeof stray);
    total += co_await spawn<next>(spawn<ignore<buffer<Element>>>(std::move(row)));
  }
  co_return total;
}

TEST(Checkpoint, AReplayIgnoresThePaddingInABuffer) {
  expect_restores(often_restored(2), program_of<pass_on_stray_padding<Entry>>(2 * links, 2 * links + 1));
}

// Its members are private, so it is known only as bytes.
class Opaque {
 public:
  Opaque() = default;

 private:
  [[maybe_unused]] Count number_ = 0;
  [[maybe_unused]] int small_ = 0;
};

// No constant expression can look into it.
class Inscrutable {
 public:
  explicit Inscrutable(Count number = 0) : number_(number) {}

  [[nodiscard]] Count number() const { return number_; }

 private:
  Count number_;
  [[maybe_unused]] unsigned flag_ : 1 = 0;
};

// In each of these the last four bytes are padding.
struct Large {
  std::array<double, 200> weights;
  Opaque last;
};
struct Row {
  double weights[200];  // NOLINT(*-c-arrays)
  std::optional<int> column;
  int small;
};

// The program never reads its last four bytes, but nothing says so.
struct Spare {
  int used;
  int unused;
};

}  // namespace
}  // namespace troth::sim

template <>
struct troth::value_traits<troth::sim::Opaque> : troth::as_bytes {};
template <>
struct troth::value_traits<troth::sim::Inscrutable> : troth::as_bytes {};
template <>
struct troth::value_traits<troth::sim::Spare> : troth::as_bytes {};

namespace troth::sim {
namespace {

TEST(Checkpoint, AReplayIgnoresThePaddingOfAClassThatIsKnownAsBytes) { expect_replays<Opaque>(); }

TEST(Checkpoint, AReplayIgnoresThePaddingOfAClassWithNoConstantConstructor) { expect_replays<Inscrutable>(); }

TEST(Checkpoint, AReplayIgnoresThePaddingOfALargeValue) { expect_replays<Large>(); }

// It also writes a parcel that is refused, and so never passed on.
task<Count> pass_on_stray_rows(Arguments /*unused*/) {
  Count total = 0;
  for (Count i = 0; i < links; ++i) {
    buffer<Row> rows(1);
    const auto stray = static_cast<std::uint32_t>(read_the_clock());
    std::memcpy(reinterpret_cast<char*>(rows.mutable_data() + 1) - sizeof stray, &stray, sizeof stray);
    try {
      spawn<[](const buffer<Entry>&, Count) {}>(buffer<Entry>(1), future<Count>());
    } catch (const error&) {
      total += 1;
    }
    total += co_await spawn<next>(spawn<ignore<buffer<Row>>>(std::move(rows)));
  }
  co_return total;
}

TEST(Checkpoint, AReplayIgnoresThePaddingBesideAnArray) {
  expect_restores(often_restored(2), program_of<pass_on_stray_rows>(3 * links, 2 * links + 1));
}

TEST(Checkpoint, UnusedMembersOfAClassThatIsKnownAsBytesNeverFailAJob) {
  Settings settings = often_restored(2);
  settings.faults.refuses_replays = true;
  const Program program = program_of<pass_on_stray_bits<Spare>>(2 * links, 2 * links + 1);
  EXPECT_GT(run_seeds(20, settings, program)[Probe::refused_files], 0U);
}

template <class Carrier>
Count first_of(Count number, const Carrier& /*unused*/) {
  return number;
}
Count weight_of(const buffer<Entry>& row) { return static_cast<Count>(row[0].weight); }

template <class Carrier>
future<Count> pass_on(Count number) {
  if constexpr (std::is_same_v<Carrier, Entry>) {
    buffer<Entry> row(1);
    row.mutable_data()[0] = {0, static_cast<double>(number)};
    return spawn<weight_of>(std::move(row));
  } else if constexpr (std::is_same_v<Carrier, Inscrutable>) {
    return spawn<&Inscrutable::number>(Inscrutable(number));
  } else {
    return spawn<first_of<Carrier>>(number, Carrier());
  }
}

// It passes one reading of the clock on twice, and gives 1 if both came back the same.
template <class Carrier>
task<Count> pass_on_the_time(Arguments /*unused*/) {
  const Count time = read_the_clock() % 1'000'000'007;
  const Count first = co_await pass_on<Carrier>(time);
  co_await chain({});
  co_return first == co_await pass_on<Carrier>(time) ? 1 : 0;
}

template <class Carrier>
void expect_no_mixture(Probe outcome) {
  Settings settings = often_restored(2);
  settings.faults.refuses_replays = true;
  Program program = program_of<pass_on_the_time<Carrier>>(1, links + 3);
  program.error = "pass_on_the_time";
  EXPECT_GT(run_seeds(20, settings, program)[outcome], 5U);
}

TEST(Checkpoint, AReplayComparesWhatLiesBesidePadding) {
  expect_no_mixture<Opaque>(Probe::expected_errors);
  expect_no_mixture<Inscrutable>(Probe::refused_files);
  expect_no_mixture<Entry>(Probe::refused_files);
}

TEST(Checkpoint, AReplayThatFillsABufferDifferentlyStartsTheJobAgain) {
  Settings settings = often_restored(2);
  settings.faults.refuses_replays = true;
  const Probes probes =
      run_seeds(20, settings, program_of<pass_on_stray_padding<char>>(2 * links, 2 * links + 1));
  EXPECT_GT(probes[Probe::refused_files], 10U);
}

Count first_word(const Block& block) { return block[0]; }

// The rest of each buffer holds whatever its memory was last used for.
task<Count> pass_on_unwritten_words(Arguments /*unused*/) {
  Count total = 0;
  for (Count i = 0; i < links; ++i) {
    Block block(200);
    block.mutable_data()[0] = 1;
    const future<Count> word = spawn<first_word>(std::move(block));
    total += co_await spawn<next>(word) + (co_await spawn<filled>(1600, i)).size() - 200;
  }
  co_return total;
}

TEST(Checkpoint, AReplayIgnoresWhatWasNeverWritten) {
  expect_restores(often_restored(2), program_of<pass_on_unwritten_words>(2 * links, 3 * links + 1));
}

struct View {
  Block mesh;
  Block own;
};
constexpr std::size_t mesh_bytes = small_budget_bytes / 16;

View view_of(const Block& mesh, Count index) { return {mesh, filled(8 + index * 8, index)}; }
Count read_view(const View& view, const Block& mesh, Count gate) {
  spend(20us);
  return word_of(view.mesh) + word_of(mesh) + word_of(view.own) - view.own.size() + gate - links;
}

// Together, the values and arguments that share the mesh would need twelve times the budget.
future<Count> share_a_mesh(const Arguments& /*unused*/) {
  const Block mesh = filled(mesh_bytes, 1);
  const future<Count> gate = chain({});
  std::vector<future<Count>> reads;
  for (Count i = 0; i < links; ++i) reads.push_back(spawn<read_view>(spawn<view_of>(mesh, i), mesh, gate));
  return spawn<add_up>(reads);
}

TEST(Checkpoint, ASharedBufferIsSavedAndRestoredOnce) {
  Settings settings = often_restored(1);
  settings.memory_bytes = small_budget_bytes;
  settings.most_commits_before_end = 2;
  const Probes probes = run_seeds(10, settings, program_of<share_a_mesh>(links, 3 * links + 2));
  EXPECT_GT(probes[Probe::restores], probes[Probe::runs]);
  EXPECT_LT(probes[Probe::saved_bytes], probes[Probe::runs] * 10 * mesh_bytes);
}

// As above, but the views are made, set and read on every machine. One buffer of each is its own.
template <std::size_t Bytes>
future<Count> send_a_mesh(const Arguments& /*unused*/) {
  const Block mesh = filled(Bytes, 1);
  const future<Count> gate = chain({});
  std::vector<future<Count>> reads;
  for (Count i = 0; i < links; ++i)
    reads.push_back(spawn<read_view>(pinned_to(i / 3), spawn<view_of>(pinned_to(i), mesh, i), mesh, gate));
  return spawn<add_up>(reads);
}

TEST(Checkpoint, ABufferThatIsSharedBetweenMachinesStaysShared) {
  Settings settings = often_restored(3);
  settings.memory_bytes = small_budget_bytes;
  settings.uneven = true;
  run_seeds(10, settings, program_of<send_a_mesh<mesh_bytes / 2>>(links, 3 * links + 2));
  run_seeds(10, settings, program_of<send_a_mesh<mesh_bytes * 2>>(links, 3 * links + 2));
}

TEST(SharedBuffer, CrossesToEachMachineOnce) {
  constexpr std::size_t bytes = 2 * mesh_bytes;
  const Probes probes = run_seeds(20, unruly(3), program_of<send_a_mesh<bytes>>(links, 3 * links + 2));
  EXPECT_LT(probes[Probe::network_bytes], probes[Probe::runs] * (2 * bytes + bytes / 4));
}

Count count_views(const std::vector<View>& views) { return views.size(); }

future<Count> pass_a_result_round(const Arguments& /*unused*/) {
  const future<Block> mesh = spawn<filled>(pinned_to(0), 2 * mesh_bytes, Count{1});
  std::vector<future<View>> views;
  for (Count i = 1; i < 8; ++i) views.push_back(spawn<view_of>(pinned_to(i), mesh, i));
  return spawn<count_views>(pinned_to(0), views);
}

TEST(SharedBuffer, AResultThatManyPassOnComesBackAsOneCopy) {
  const Probes probes = run_seeds(10, unruly(8), program_of<pass_a_result_round>(7, 10));
  EXPECT_LT(probes[Probe::peak_heap_bytes], 3 * (2 * mesh_bytes));
}

constexpr std::size_t frame_bytes = small_budget_bytes / 32;

Block render(Count frame) {
  spend(200us);
  return filled(frame_bytes, frame);
}

// It awaits three times the budget, and keeps the first frame to the end.
task<Count> watch_film(future<Block> title) {
  const Block first = co_await title;
  Count total = 0;
  for (Count frame = 0; frame < links; ++frame)
    total += word_of(co_await spawn<render>(pinned_to(frame), frame));
  co_return total + word_of(first);
}

future<Count> watch_two_films(const Arguments& /*unused*/) {
  const future<Block> title = spawn<render>(Count{7});
  return spawn<add_up>(std::vector{spawn<watch_film>(title), spawn<watch_film>(title)});
}

TEST(Checkpoint, AHistoryMayBeLargerThanTheBudget) {
  Settings settings = often_restored(2);
  settings.memory_bytes = small_budget_bytes;
  settings.checkpoint_interval = 2ms;
  settings.uneven = true;
  settings.most_commits_before_end = 8;
  settings.faults = {.ended_attempts = 6, .abandon_one_in = 4, .damage_one_in = 8};
  // A run restores 64 tasks, give or take 44, so the mean of a few is often below the bound.
  const Probes probes =
      run_seeds(64, settings, program_of<watch_two_films>(links * (links - 1) + 14, 2 * links + 5));
  EXPECT_GT(probes[Probe::restored_tasks], probes[Probe::runs] * links / 2);
}

constexpr Count many_awaits = 40'000;

task<Count> await_very_often(Arguments /*unused*/) {
  Count total = 0;
  for (Count i = 0; i < many_awaits; ++i)
    total += i % 400 == 0 ? co_await spawn<next>(Count{0}) : co_await ready(Count{1});
  co_return total;
}

TEST(Checkpoint, ALongListOfEventsIsReplayedFromTheDisk) {
  Settings settings = often_restored(1);
  settings.memory_bytes = std::size_t{4} << 20;
  settings.preemption = {};
  settings.most_commits_before_end = 8;
  const Probes probes =
      run_seeds(8, settings, program_of<await_very_often>(many_awaits, many_awaits / 400 + 1));
  EXPECT_GT(probes[Probe::restored_tasks], probes[Probe::runs] * 20);
}

TEST(Checkpoint, ALostPartMayBeSpreadAgainAndAgain) {
  Settings settings = often_restored(5);
  settings.uneven = true;
  const Probes probes = run_seeds(60, settings, program_of<chain_of_remote_sets>(links, links + 1));
  EXPECT_GT(probes[Probe::spread_parts], probes[Probe::runs]);
}

constexpr Count wide_domains = 400;
std::optional<runtime::Address> wide_address;

Count next_slowly(Count count) {
  spend(1ms);
  return count + 1;
}

future<Count> spread_readers(future<Count> late, Count first, Count count) {
  if (count == 1) return spawn<next>(late);
  const auto half = spawn<spread_readers>(pinned_to(first), late, first, count / 2);
  const auto rest =
      spawn<spread_readers>(pinned_to(first + count / 2), late, first + count / 2, count - count / 2);
  return spawn<add_up>(std::vector{half, rest});
}

future<Count> read_everywhere(const Arguments& /*unused*/) {
  future<Count> late = ready<Count>(0);
  for (Count i = 0; i < links; ++i) late = spawn<next_slowly>(pinned_to(7), late);
  wide_address = detail::Access::cell(late)->address;
  return spawn<spread_readers>(late, Count{0}, wide_domains);
}

TEST(Checkpoint, ARestoreDoesNotSendEveryReaderToTheHome) {
  Program program = program_of<read_everywhere>((links + 1) * wide_domains, links + 4 * wide_domains - 1);
  std::map<rma::Peer, std::set<rma::Peer>> callers;
  program.watch = [&](const Sighting& seen) {
    if (seen.about && seen.about == wide_address) callers[seen.to].insert(seen.from);
    expect(callers[seen.to].size() <= 64 + 8, "a domain hears from too many others about one promise");
    return 0ns;
  };
  const Settings settings{.domains = wide_domains,
                          .memory_bytes = std::size_t{64} << 20,
                          .checkpoints = true,
                          .checkpoint_interval = 20ms,
                          .faults = {.ended_attempts = 2},
                          .most_commits_before_end = 1};
  EXPECT_GT(run_seeds(2, settings, program)[Probe::restores], 0U);
}

constexpr Count claimed_values = 5000;

future<Count> add_up_after(const std::vector<future<Count>>& terms, Count /*gate*/) {
  return spawn<add_up>(terms);
}

future<Count> hold_many_futures(const Arguments& /*unused*/) {
  future<Count> gate = ready<Count>(0);
  for (Count i = 0; i < links; ++i) gate = spawn<next_slowly>(pinned_to(0), gate);
  std::vector<future<Count>> ones;
  for (Count i = 0; i < claimed_values; ++i) ones.push_back(ready<Count>(1));
  return spawn<add_up_after>(pinned_to(1), ones, gate);
}

TEST(Checkpoint, AHomeIsClaimedFromInBatchesThatWaitForAReceipt) {
  Program program = program_of<hold_many_futures>(claimed_values, links + 3);
  Count unanswered = 0;
  program.watch = [&](const Sighting& seen) {
    if (seen.topic == Topic::locate && seen.to == 0) ++unanswered;
    if (seen.topic == Topic::located && seen.from == 0) --unanswered;
    expect(unanswered < claimed_values / 2, "a home was sent all of a holder's claims at once");
    return 0ns;
  };
  const Settings settings{.domains = 2,
                          .monitored = false,
                          .checkpoints = true,
                          .checkpoint_interval = 20ms,
                          .faults = {.ended_attempts = 1},
                          .most_commits_before_end = 2};
  EXPECT_GT(run_seeds(8, settings, program)[Probe::restores], 0U);
}

constexpr Count turns = 200;
constexpr std::size_t state_bytes = std::size_t{4} << 20;

template <bool Replaces>
future<Count> turn(const future<Block>& state, Count done) {
  spend(100ms);
  if (done == turns) return ready(done);
  return spawn<turn<Replaces>>(Replaces ? ready(filled(state_bytes, done)) : state, done + 1);
}

template <bool Replaces>
future<Count> take_turns(const Arguments& /*unused*/) {
  return spawn<turn<Replaces>>(ready(filled(state_bytes, 0)), Count{1});
}

TEST(Checkpoint, OnlyBytesThatSoonDieLengthenTheInterval) {
  const Settings slow_disk{.domains = 2, .checkpoints = true, .disk_bytes_per_nanosecond = 0.02};
  EXPECT_GE(run_seeds(1, slow_disk, program_of<take_turns<false>>(turns, turns + 1))[Probe::commits], 20U);
  EXPECT_LE(run_seeds(1, slow_disk, program_of<take_turns<true>>(turns, turns + 1))[Probe::commits], 4U);
}

TEST(Checkpoint, IdleMachinesDoNotMakeABusyOneSaveOften) {
  const Settings slow_disk{.domains = 32, .checkpoints = true, .disk_bytes_per_nanosecond = 0.02};
  EXPECT_LE(run_seeds(1, slow_disk, program_of<take_turns<true>>(turns, turns + 1))[Probe::commits], 4U);
}

TEST(Checkpoint, IdleCoresShortenTheInterval) {
  const Settings one_of_four_busy{
      .domains = 2, .shape = {1, 4}, .checkpoints = true, .disk_bytes_per_nanosecond = 0.02};
  EXPECT_GE(run_seeds(1, one_of_four_busy, program_of<take_turns<true>>(turns, turns + 1))[Probe::commits],
            5U);
}

TEST(Checkpoint, TheIntervalRunsWhileTheCommitIsAwaited) {
  const Settings slow_catalog{.domains = 2, .checkpoints = true, .commit_time = 350ms};
  EXPECT_GE(run_seeds(1, slow_catalog, program_of<take_turns<false>>(turns, turns + 1))[Probe::commits], 24U);
}

constexpr Count few_turns = 120;

future<Count> renew(std::vector<future<Block>> blocks, Count done) {
  spend(50ms);
  if (done == few_turns) return ready(done);
  blocks[done % blocks.size()] = ready(filled(2 * state_bytes, done));
  return spawn<renew>(pinned_to(0), std::move(blocks), done + 1);
}

future<Count> keep_renewing(const Arguments& /*unused*/) {
  return spawn<renew>(std::vector<future<Block>>(4), Count{1});
}

// The job lasts 6 s. Each checkpoint takes a third of a second to write, and as long to copy.
TEST(Checkpoint, AFileIsCopiedWhileTheNextIsWritten) {
  const Settings settings{.domains = 2,
                          .checkpoints = true,
                          .checkpoint_interval = 1ms,
                          .disk_bytes_per_nanosecond = 0.1,
                          .copies_take_time = true};
  EXPECT_GE(run_seeds(1, settings, program_of<keep_renewing>(few_turns, few_turns + 1))[Probe::commits], 11U);
}

// Each block lasts for three seconds, and so outlives the checkpoint after its first.
future<Count> slide(std::vector<future<Block>> window, Count done) {
  spend(100ms);
  if (done == turns) return ready(done);
  window[done % window.size()] = ready(filled(state_bytes / 4, done));
  return spawn<slide>(pinned_to(0), std::move(window), done + 1);
}

future<Count> keep_a_window(const Arguments& /*unused*/) {
  return spawn<slide>(std::vector<future<Block>>(30), Count{1});
}

TEST(Checkpoint, CopiesOverASlowNetworkLengthenTheInterval) {
  const auto commits = [](Duration latency) {
    const Settings settings{
        .domains = 2, .network = {.latency = latency}, .checkpoints = true, .disk_bytes_per_nanosecond = 10};
    return run_seeds(1, settings, program_of<keep_a_window>(turns, turns + 1))[Probe::commits];
  };
  EXPECT_GE(commits(10us), 15U);
  EXPECT_LE(commits(1ms), 10U);
}

constexpr Count rounds = 700;

// Each checkpoint adds a file with one live value, until the saver has to write the survivors anew.
future<Count> keep_every_round(const Arguments& /*unused*/) {
  std::vector<future<Count>> counts(1, ready<Count>(0));
  for (Count i = 0; i < rounds; ++i) counts.push_back(spawn<next_slowly>(counts.back()));
  return spawn<add_up>(counts);
}

TEST(Checkpoint, ValuesSurviveTheRetirementOfTheirFiles) {
  Settings settings = often_restored(1);
  settings.preemption = {};
  settings.faults = {.ended_attempts = 60, .abandon_one_in = 10, .full_disk_one_in = 50};
  settings.most_commits_before_end = 400;
  const Probes probes =
      run_seeds(4, settings, program_of<keep_every_round>(rounds * (rounds + 1) / 2, rounds + 2));
  EXPECT_GT(probes[Probe::commits], 4 * 300U);
}

}  // namespace
}  // namespace troth::sim
