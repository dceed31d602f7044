// Tasks that are marked as groups: see runtime/job/groups.hpp.
#include "scenario.hpp"
#include "sim/programs/systems.hpp"

namespace troth::sim {
namespace marked {

using Count = std::uint64_t;

Count toil(Count milliseconds) {
  spend(milliseconds * 1ms);
  return 1;
}

template <Count Systems, bool InTurn = false>
future<Count> toilers(const Arguments& /*unused*/) {
  std::vector<future<Count>> ones;
  for (Count each = 0; each < Systems; ++each) {
    hints own{.team = part(each, Systems), .group = true};
    if (InTurn) own.priority = each;
    ones.push_back(spawn<toil>(own, Count{900}));
  }
  return spawn<add_up>(ones);
}

// A block is made by one marked task, and read by another that is marked only if `ReadInGroup`.
template <std::size_t Bytes, bool ReadInGroup>
future<Count> makers(const Arguments& /*unused*/) {
  std::vector<future<Count>> words;
  for (Count each = 0; each < 4; ++each) {
    const future<Block> block = spawn<filled>({.team = part(each, 4), .group = true}, Bytes, each);
    words.push_back(spawn<word_of>({.team = part(each, 4), .group = ReadInGroup}, block));
  }
  return spawn<add_up>(words);
}

// Together the arguments are twice what the machines hold, so the readers must run as they are made.
future<Count> feed(Count left, future<Count> sum) {
  if (left == 0) return sum;
  const auto word = spawn<word_of>({.team = part(left % 4, 4), .group = true}, filled(1 << 20, 1));
  return spawn<feed>(left - 1, spawn<add_up>(std::vector{sum, word}));
}
future<Count> feeder(const Arguments& /*unused*/) { return spawn<feed>(Count{256}, ready(Count{0})); }

const Settings four{.domains = 4, .memory_bytes = 32 << 20, .checkpoints = true, .groups = true};

TEST(Groups, RandomSystemsNeverMixTwoRunsWhateverFails) {
  const Probes probes = run_seeds(1, 150, [](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, true);
    settings.domains = std::min(settings.domains, 20U);
    settings.groups = true;
    return simulate(settings, systems_program(seed));
  });
  EXPECT_GT(probes[Probe::groups_run], probes[Probe::runs]);
  EXPECT_GT(probes[Probe::groups_kept], 0U);
}

TEST(Groups, ATrunkThatIsRestoredOnFewerMachinesAsksForTheSameGroups) {
  Settings settings = four;
  settings.checkpoint_interval = 100ms;
  settings.loss = {.at = 500ms};
  const Probes probes = run_seeds(1, settings, program_of<toilers<4>>(4, 6));
  EXPECT_EQ(probes[Probe::groups_run], 4U);
  EXPECT_EQ(probes[Probe::groups_kept], 4U);
}

TEST(Groups, ARootThatRunsAgainOnOneMachineAsksForTheSameGroups) {
  Settings settings = four;
  settings.domains = 2;
  settings.checkpoint_interval = 10s;
  settings.loss = {.at = 500ms};
  for (const Program& program : {program_of<toilers<4>>(4, 6), program_of<toilers<4, true>>(4, 6)}) {
    const Probes probes = run_seeds(1, settings, program);
    EXPECT_EQ(probes[Probe::groups_run], 4U);
    EXPECT_EQ(probes[Probe::groups_kept], 4U);
  }
}

TEST(Groups, ALoneOneRunsInTheJobItself) {
  EXPECT_EQ(run_seeds(1, four, program_of<toilers<1>>(1, 3))[Probe::groups_run], 0U);
}

TEST(Groups, AValueThatOnlyItsOwnTeamReadsNeverLeavesTheGroup) {
  const Probes probes = run_seeds(1, four, program_of<makers<(12 << 20), true>>(6, 10));
  EXPECT_EQ(probes[Probe::groups_run], 4U);
  EXPECT_EQ(probes[Probe::ungrouped], 0U);
  EXPECT_LT(probes[Probe::peak_heap_bytes], 12U << 20);
}

TEST(Groups, ResultsThatOneMachineCannotHoldAreMadeWithoutGroups) {
  EXPECT_EQ(run_seeds(1, four, program_of<makers<(12 << 20), false>>(6, 10))[Probe::ungrouped], 1U);
}

TEST(Groups, WithheldTasksDoNotRunAJobOutOfMemory) {
  EXPECT_EQ(run_seeds(1, four, program_of<feeder>(256, 2 + 3 * 256))[Probe::out_of_memory], 0U);
}

Count word_after(Count /*after*/, const Block& block) { return word_of(block); }

Count word_slowly(Count after, const Block& block) { return toil(100) * word_after(after, block); }

// All read one block, and either one word or a word each.
template <bool WordEach>
future<Count> sharers(const Arguments& /*unused*/) {
  const future<Block> block = ready(filled(2 << 20, 1));
  future<Count> word = ready(Count{0});
  std::vector<future<Count>> words;
  for (Count each = 0; each < 48; ++each) {
    if (WordEach) word = ready(each);
    words.push_back(spawn<word_slowly>({.team = part(each, 48), .group = true}, word, block));
  }
  return spawn<add_up>(words);
}

TEST(Groups, ThoseOfABatchLoadWhatTheyShareOnce) {
  Settings settings = four;
  settings.uneven = true;
  settings.checkpoint_interval = 100ms;
  const Probes probes = run_seeds(1, settings, program_of<sharers<false>>(48, 50));
  EXPECT_EQ(probes[Probe::offers_of_groups], 1U);
  // Each copy is saved: the trunk's, and one for each batch.
  EXPECT_LT(probes[Probe::saved_bytes], (probes[Probe::groups_run] + 2) * (2U << 20));
}

TEST(Groups, ThoseWhoseFilesTakeThreeBudgetsAreOfferedInTurns) {
  const Probes probes = run_seeds(1, four, program_of<sharers<true>>(48, 50));
  EXPECT_EQ(probes[Probe::groups_run], 48U);
  EXPECT_GE(probes[Probe::offers_of_groups], 3U);
}

// The withheld tasks' arguments take over half of a budget, so a machine that restores them cannot send all.
future<Count> laden(const Arguments& /*unused*/) {
  future<Count> later = ready(Count{1});
  for (int each = 0; each < 300; ++each) later = spawn<toil>(later);
  std::vector<future<Count>> words;
  for (Count each = 0; each < 20; ++each)
    words.push_back(spawn<word_after>({.team = part(each, 20), .group = true}, later, filled(1 << 20, 1)));
  return spawn<add_up>(words);
}

TEST(Groups, MarkedTasksThatARestoreLeavesOnAnotherMachineRunThere) {
  Settings settings = four;
  settings.uneven = true;
  settings.checkpoint_interval = 1ms;
  settings.faults = {.ended_attempts = 4, .squeezes = 8};
  EXPECT_GT(run_seeds(8, settings, program_of<laden>(20, 322))[Probe::restores], 8U);
}

// Once the quick group is back, the trunk keeps two budgets while the slow one is still out.
future<Count> hoard_after(Count /*quick*/) {
  std::vector<future<Block>> blocks;
  while (blocks.size() < 64) blocks.push_back(ready(filled(1 << 20, 1)));
  std::vector<future<Count>> words;
  for (const future<Block>& block : blocks) words.push_back(spawn<word_of>(block));
  return spawn<add_up>(words);
}

future<Count> hoard_beside_a_group(const Arguments& /*unused*/) {
  const auto quick = spawn<toil>({.team = part(0, 2), .group = true}, Count{10});
  const auto slow = spawn<toil>({.team = part(1, 2), .group = true}, Count{5000});
  return spawn<add_up>(std::vector{spawn<hoard_after>(quick), slow});
}

TEST(Groups, ATrunkGivesThemUpForMemoryOnlyIfItCannotEvict) {
  Settings settings = four;
  for (const bool is_full : {false, true}) {
    settings.faults.refuses_spills = is_full;
    Program program = program_of<hoard_beside_a_group>(65, 70);
    if (is_full) program.error = "out of memory";
    EXPECT_EQ(run_seeds(1, settings, program)[Probe::ungrouped], is_full ? 1U : 0U);
  }
}

// Of four blocks, the first `Held` are also read by a task that is no stage. Other work takes `BusyMs`.
template <Count Held, Count BusyMs = 0>
future<Count> stages(const Arguments& /*unused*/) {
  std::vector<future<Count>> words{spawn<toil>(BusyMs)};
  for (Count each = 0; each < 4; ++each) {
    const future<Block> block = spawn<filled>({.may_group = stage::first}, std::size_t{6} << 20, each);
    words.push_back(spawn<word_of>({.may_group = stage::last}, block));
    if (each < Held) static_cast<void>(spawn<word_of>(block));
  }
  return spawn<add_up>(words);
}

TEST(Groups, StagesFormGroupsUnlessALargeResultIsReadOutside) {
  for (const auto& [program, groups] :
       {std::pair(program_of<stages<0>>(7, 11), 4U), std::pair(program_of<stages<1>>(7, 12), 3U),
        std::pair(program_of<stages<4>>(7, 15), 0U)}) {
    const Probes probes = run_seeds(1, four, program);
    EXPECT_EQ(probes[Probe::groups_run], groups);
    EXPECT_EQ(probes[Probe::ungrouped], 0U);
  }
}

TEST(Groups, StagesDoNotWaitLongForOtherWork) {
  EXPECT_EQ(run_seeds(1, four, program_of<stages<0, 500>>(7, 11))[Probe::groups_run], 4U);
  EXPECT_EQ(run_seeds(1, four, program_of<stages<0, 1500>>(7, 11))[Probe::groups_run], 0U);
}

TEST(Groups, StagesThatStartInABusyJobOutlastFaults) {
  run_seeds(1, 30, [](std::uint64_t seed) {
    Settings settings = four;
    settings.seed = seed;
    settings.checkpoint_interval = 20ms;
    settings.loss = {.at = 990ms + seed * 5ms};
    return simulate(settings, program_of<stages<0, 1500>>(7, 11));
  });
}

Count same(Count word) { return word; }

future<Count> slow_stages(const Arguments& /*unused*/) {
  std::vector<future<Count>> ones;
  for (Count each = 0; each < 4; ++each) {
    const auto first = spawn<toil>({.may_group = stage::first}, Count{2900});
    ones.push_back(spawn<same>({.may_group = stage::last}, spawn<same>({.may_group = stage::middle}, first)));
  }
  return spawn<add_up>(ones);
}

TEST(Groups, StagesAreTheSameGroupsAfterARestore) {
  Settings settings = four;
  settings.checkpoint_interval = 100ms;
  settings.loss = {.at = 1500ms};
  const Probes probes = run_seeds(8, settings, program_of<slow_stages>(4, 14));
  EXPECT_EQ(probes[Probe::groups_run], 8 * 4U);
  EXPECT_EQ(probes[Probe::groups_kept], 8 * 4U);
}

// Each team's first task gives a value that only its second reads, unless it is among the first `Held`.
template <Count Held>
future<Count> slow_pairs(const Arguments& /*unused*/) {
  std::vector<future<Count>> ones;
  for (Count each = 0; each < 4; ++each) {
    const hints own{.team = part(each, 4), .group = true};
    const auto first = spawn<toil>(own, Count{2900});
    ones.push_back(spawn<same>(own, first));
    if (each < Held) ones.push_back(spawn<same>(pinned_to(each), first));
  }
  return spawn<add_up>(ones);
}

// The new first machine is empty, so the other inherits the withheld tasks and the homes of their results.
TEST(Groups, TheyAreTheSameAfterTheRootsMachineIsReplaced) {
  Settings settings = four;
  settings.domains = 2;
  settings.checkpoint_interval = 100ms;
  settings.loss = {.at = 1500ms, .replaced = true};
  for (const Program& program :
       {program_of<slow_stages>(4, 14), program_of<slow_pairs<0>>(4, 10), program_of<slow_pairs<2>>(6, 12)}) {
    const Probes probes = run_seeds(8, settings, program);
    EXPECT_EQ(probes[Probe::groups_run], 8 * 4U);
    EXPECT_EQ(probes[Probe::groups_kept], 8 * 4U);
  }
}

// Any machines load the parts, and some share them out.
TEST(Groups, StagesAreOfferedAgainWhereverTheirPartIsLoaded) {
  Settings settings = four;
  settings.uneven = true;
  settings.fault_window = 3s;  // or its groups would be cut short
  settings.checkpoint_interval = 100ms;
  settings.loss = {.at = 1500ms};
  const Probes probes = run_seeds(60, settings, program_of<slow_stages>(4, 14));
  EXPECT_GT(probes[Probe::spread_parts], 0U);
  EXPECT_EQ(probes[Probe::offers_of_groups], 60 * 2U);
  run_seeds(60, settings, program_of<slow_pairs<4>>(8, 14));
}

future<Count> late_followers(const Arguments& /*unused*/) {
  std::vector<future<Count>> words{spawn<toilers<2>>({.group = true}, Arguments{})};
  for (Count each = 0; each < 4; ++each) {
    const future<Block> block = spawn<filled>(std::size_t{1} << 20, spawn<toil>(Count{10}));
    words.push_back(spawn<word_of>({.may_group = stage::last}, block));
  }
  return spawn<add_up>(words);
}

TEST(Groups, AStageThatFollowsNoOtherIsNoGroup) {
  EXPECT_EQ(run_seeds(1, four, program_of<late_followers>(6, 18))[Probe::groups_run], 2U);
}

constexpr std::size_t cold_bytes = 8192;

Count words_of(const Block& first, const Block& second, const Block& shared) {
  return word_of(first) + 10 * word_of(second) + 100 * word_of(shared);
}

// Everything is evicted while `toil` keeps the job from being quiet. Nobody reads each team's second task.
template <Count Systems, Count TasksEach, bool Pinned = false>
future<Count> cold_readers(const Arguments& /*unused*/) {
  const future<Block> shared = ready(filled(cold_bytes, 3));
  std::vector<future<Count>> words{spawn<toil>(Count{10})};
  for (Count each = 0; each < Systems * TasksEach; ++each) {
    const auto word = spawn<words_of>({.team = part(3 - each % Systems, 4), .pinned = Pinned, .group = true},
                                      filled(cold_bytes, 1), filled(cold_bytes, 2), shared);
    if (each < Systems) words.push_back(word);
  }
  return spawn<add_up>(words);
}

Block make_and_linger(Count word) {
  static_cast<void>(spawn<toil>(Count{10}));
  return filled(cold_bytes, word);
}

future<Count> cold_makers(const Arguments& /*unused*/) {
  std::vector<future<Count>> words;
  for (Count each = 0; each < 4; ++each)
    words.push_back(spawn<word_of>(spawn<make_and_linger>({.team = part(each, 4), .group = true}, each)));
  return spawn<add_up>(words);
}

Settings chilly() {
  Settings settings = four;
  settings.faults.chills = 60;
  return settings;
}

TEST(Groups, TheirArgumentsAndInputsMayBeCold) {
  const Probes probes = run_seeds(5, chilly(), program_of<cold_readers<4, 2>>(1 + 4 * 321, 11));
  EXPECT_EQ(probes[Probe::ungrouped], 0U);
  EXPECT_GE(probes[Probe::groups_run], 5 * 4U);
  EXPECT_GE(probes[Probe::read_back_bytes], cold_bytes * 17 * 5);
}

TEST(Groups, TheirResultsMayBeCold) {
  const Probes probes = run_seeds(5, chilly(), program_of<cold_makers>(6, 14));
  EXPECT_EQ(probes[Probe::ungrouped], 0U);
  EXPECT_EQ(probes[Probe::groups_run], 5 * 4U);
}

TEST(Groups, ALoneOneTakesItsColdArgumentsToAnotherMachine) {
  for (const Program& program :
       {program_of<cold_readers<1, 1>>(322, 4), program_of<cold_readers<1, 1, true>>(322, 4)})
    EXPECT_GE(run_seeds(5, chilly(), program)[Probe::read_back_bytes], cold_bytes * 3 * 5);
}

TEST(Groups, ADamagedArgumentCostsAnAttemptButNotTheGroups) {
  Settings settings = chilly();
  settings.faults.rotten_files = 1;
  const Probes probes = run_seeds(20, settings, program_of<cold_readers<4, 1>>(1 + 4 * 321, 7));
  EXPECT_GT(probes[Probe::lost_values], 0U);
  EXPECT_EQ(probes[Probe::ungrouped], 0U);
}

}  // namespace marked
}  // namespace troth::sim
