// Where tasks run when the program does not say, or says something that a slow machine makes unwise.
#include "scenario.hpp"

namespace troth::sim {
namespace {

constexpr std::size_t kibibyte = 1024;
constexpr std::size_t heavy_bytes = 64 * kibibyte;

Settings far_apart(std::uint32_t domains) {
  return {.domains = domains, .shape = {1, 2}, .network = {.latency = 1ms, .bytes_per_nanosecond = 0.25}};
}

Settings roomy_and_hostile(std::uint64_t seed) {
  Settings settings = hostile_settings(seed, true);
  settings.memory_bytes = Settings().memory_bytes;
  settings.faults.squeezes = 0;
  return settings;
}

double seconds_of(const Settings& settings, const Program& program) {
  return static_cast<double>(run_seeds(1, settings, program)[Probe::simulated_us]) / 1e6;
}

// Only the first word is written, which keeps gigabytes of these cheap to simulate.
Block heavy(std::uint64_t word) {
  Block block(heavy_bytes / sizeof word);
  block.mutable_data()[0] = word;
  return block;
}
std::uint64_t first_word(const Block& block) { return block[0]; }

// No kernel here is worth stealing, and the whole tree has unfolded before any can run.
namespace merging {

Block leaf(const Block& seed) {
  spend(100us);
  return heavy(seed[0]);
}
Block merge(const Block& left, const Block& right) {
  spend(200us);
  return heavy(left[0] + right[0]);
}
future<Block> tree(int height, const future<Block>& seed) {
  if (height == 0) return spawn<leaf>(seed);
  return spawn<merge>(spawn<tree>(height - 1, seed), spawn<tree>(height - 1, seed));
}
template <int Height>
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  spend(30ms);
  promise<Block> seed;
  future<std::uint64_t> total = spawn<first_word>(spawn<tree>(Height, seed.get_future()));
  spend(30ms);
  seed.set_value(heavy(1));
  return total;
}
template <int Height>
Program program() {
  constexpr std::uint64_t leaves = 1 << Height;
  return program_of<root<Height>>(leaves, 4 * leaves);
}

}  // namespace merging

TEST(Balance, ARecursionSpreadsInWholeFamilies) {
  const Program program = merging::program<12>();
  const Probes spread = run_seeds(1, far_apart(8), program);
  EXPECT_LT(static_cast<double>(spread[Probe::simulated_us]) / 1e6, seconds_of(far_apart(1), program) / 4);
  const std::size_t made_bytes = heavy_bytes << 13;
  EXPECT_LT(spread[Probe::network_bytes], made_bytes / 8);
}

TEST(Balance, FamiliesThatMovedSurviveFaults) {
  const Probes probes = run_seeds(
      1, 30, [](std::uint64_t seed) { return simulate(roomy_and_hostile(seed), merging::program<8>()); });
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
}

namespace following {

constexpr std::size_t block_bytes = 512 * kibibyte;
constexpr std::uint64_t readers = 64;

Block make() { return filled(block_bytes, 1); }
Block step(const Block& block) { return filled(block_bytes, word_of(block) + 1); }
future<std::uint64_t> chain(const Arguments& /*arguments*/) {
  future<Block> block = spawn<make>(pinned_to(2));
  for (int each = 0; each < 9; ++each) block = spawn<step>(block);
  return spawn<word_of>(block);
}

std::uint64_t is_beside(const Block& /*block*/) { return this_node() == 2 ? 1 : 0; }
future<std::uint64_t> crowd(const Arguments& /*arguments*/) {
  const future<Block> block = spawn<make>(pinned_to(2));
  std::vector<future<std::uint64_t>> answers(readers);
  for (auto& answer : answers) answer = spawn<is_beside>(block);
  return spawn<add_up>(answers);
}

}  // namespace following

TEST(Balance, ATaskGoesToItsInput) {
  const Probes probes = run_seeds(1, far_apart(4), program_of<following::chain>(10, 12));
  EXPECT_LT(probes[Probe::network_bytes], following::block_bytes / 8);
}

TEST(Balance, OnlyOneReaderOfAValueGoesToIt) {
  run_seeds(1, far_apart(4), program_of<following::crowd>(1, following::readers + 3));
}

// Each round is one loop, and no one step is worth the move of its block.
namespace repeating {

constexpr std::size_t block_bytes = 256 * kibibyte;

Block make() { return filled(block_bytes, 1); }
Block advance(const Block& block) {
  spend(1ms);
  Block next(block.size());
  next.mutable_data()[0] = block[0] + 1;
  return next;
}
std::uint64_t scan(const Block& block) {
  spend(1ms);
  return block[0];
}
// `Where` is the machine that makes all the blocks.
template <bool Updates, std::uint64_t Blocks, std::uint64_t Rounds, std::uint64_t Where>
task<std::uint64_t> root(Arguments /*arguments*/) {
  std::vector<future<Block>> blocks(Blocks);
  for (auto& block : blocks) block = spawn<make>(pinned_to(Where));
  std::uint64_t total = 0;
  for (std::uint64_t round = 0; round < Rounds; ++round) {
    std::vector<future<std::uint64_t>> words;
    for (auto& block : blocks)
      words.push_back(Updates ? spawn<first_word>(block = spawn<advance>(block)) : spawn<scan>(block));
    total = co_await spawn<add_up>(words);
  }
  co_return total;
}
template <bool Updates, std::uint64_t Blocks, std::uint64_t Rounds, std::uint64_t Where = 0>
Program program() {
  return program_of<root<Updates, Blocks, Rounds, Where>>(
      Blocks * (Updates ? Rounds + 1 : 1), 1 + Blocks + Rounds * ((Updates ? 2 : 1) * Blocks + 1));
}

}  // namespace repeating

TEST(Balance, ALoopThatComesAgainIsDividedAndItsBlocksMoveOnce) {
  using namespace repeating;
  for (const Program& rounds : {program<true, 96, 80>(), program<false, 96, 80>()}) {
    const Probes split = run_seeds(1, far_apart(4), rounds);
    EXPECT_LT(static_cast<double>(split[Probe::simulated_us]) / 1e6, seconds_of(far_apart(1), rounds) / 2);
    EXPECT_LT(split[Probe::network_bytes], 2 * block_bytes * 96);
  }
}

TEST(Balance, ADividedLoopSurvivesFaults) {
  const Probes probes = run_seeds(1, 12, [](std::uint64_t seed) {
    return simulate(roomy_and_hostile(seed), repeating::program<true, 32, 6>());
  });
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
}

TEST(Balance, EachRoundsReaderGoesToItsInput) {
  const Probes probes = run_seeds(1, far_apart(4), repeating::program<false, 2, 10, 2>());
  EXPECT_LT(probes[Probe::network_bytes], repeating::block_bytes);
}

TEST(Balance, SlowAnswersDoNotMakeAFastNetworkSeemSlow) {
  const Settings busy{.domains = 4, .shape = {1, 2}, .network = {.latency = 10us, .mean_jitter = 300us}};
  EXPECT_GT((run_seeds(1, busy, repeating::program<false, 256, 1>())[Probe::network_bytes]),
            128 * repeating::block_bytes);
}

// Every step of a long loop waits for a recursion of a few microseconds.
namespace looping {

constexpr std::uint64_t steps = 3000;

future<std::uint64_t> count(int height) {
  spend(1us);
  if (height == 0) return ready<std::uint64_t>(1);
  return spawn<add_up>(std::vector{spawn<count>(height - 1), spawn<count>(height - 1)});
}
future<std::uint64_t> loop(std::uint64_t left, std::uint64_t total, std::uint64_t last) {
  if (left == 0) return ready(total + last);
  return spawn<loop>(left - 1, total + last, spawn<count>(3));
}
future<std::uint64_t> root(const Arguments& /*arguments*/) { return spawn<loop>(steps, 0UL, 0UL); }

}  // namespace looping

TEST(Balance, MoreMachinesDoNotSlowASerialLoop) {
  const Program program = program_of<looping::root>(8 * looping::steps, 23 * looping::steps + 2);
  EXPECT_LT(seconds_of(far_apart(8), program), 1.2 * seconds_of(far_apart(1), program));
}

// One loop spawns every step of a ring of cells, each of which reads its neighbours' last values.
namespace ring {

std::uint64_t cell(std::int64_t nanoseconds, std::uint64_t left, std::uint64_t own, std::uint64_t right) {
  spend(Duration(nanoseconds));
  return std::max({left, own, right}) + 1;
}
template <int Width, int Steps, int Nanoseconds>
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  std::vector<future<std::uint64_t>> cells(Width, ready<std::uint64_t>(0));
  for (int step = 0; step < Steps; ++step) {
    std::vector<future<std::uint64_t>> next(Width);
    for (int i = 0; i < Width; ++i)
      next[i] = spawn<cell>(std::int64_t{Nanoseconds}, cells[(i + Width - 1) % Width], cells[i],
                            cells[(i + 1) % Width]);
    cells = std::move(next);
  }
  return spawn<add_up>(cells);
}
template <int Width, int Steps, int Nanoseconds>
double slowdown() {
  const Program program = program_of<root<Width, Steps, Nanoseconds>>(Width * Steps, Width * Steps + 2);
  return seconds_of(far_apart(8), program) / seconds_of(far_apart(1), program);
}

}  // namespace ring

TEST(Balance, MoreMachinesDoNotSlowAFlatGraph) {
  EXPECT_LT((ring::slowdown<20'000, 10, 200>()), 1.2);
  EXPECT_LT((ring::slowdown<200, 100, 50'000>()), 1.2);
  EXPECT_LT((ring::slowdown<16, 100, 500'000>()), 1.2);
}

TEST(Balance, ALoneWorkerLearnsFromAThiefThatItsLoopIsBrief) {
  const Program program = program_of<ring::root<8, 20'000, 1000>>(8 * 20'000, 8 * 20'000 + 2);
  const auto seconds_on = [&](std::uint32_t domains) {
    return seconds_of({.domains = domains, .shape = {1, 1}}, program);
  };
  EXPECT_LT(seconds_on(4), 1.2 * seconds_on(1));
}

TEST(Balance, AStencilThatOneLoopSpawnsIsDealtInNeighbouringRuns) {
  EXPECT_LT((ring::slowdown<128, 100, 1'000'000>()), 0.2);
}

// One loop spawns a table whose cells read those above and to the left. They return their values, or set
// promises.
namespace wavefront {

std::uint64_t cell(std::uint64_t above, std::uint64_t left) {
  spend(1ms);
  return std::max(above, left) + 1;
}
void set_cell(std::uint64_t above, std::uint64_t left, promise<std::uint64_t> own) {
  own.set_value(cell(above, left));
}

template <std::size_t Side, bool ByPromises>
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  std::vector<future<std::uint64_t>> row(Side + 1, ready<std::uint64_t>(0));
  for (std::size_t at = 0; at < Side * Side; ++at) {
    future<std::uint64_t>& own = row[1 + at % Side];
    if (ByPromises) {
      promise<std::uint64_t> next;
      const future<std::uint64_t> above = std::exchange(own, next.get_future());
      spawn<set_cell>(above, row[at % Side], std::move(next));
    } else {
      own = spawn<cell>(own, row[at % Side]);
    }
  }
  return row.back();
}
template <std::size_t Side, bool ByPromises>
Program program() {
  return program_of<root<Side, ByPromises>>(2 * Side - 1, Side * Side + 1);
}

// The same, with a task to spawn each row.
using Row = std::vector<future<std::uint64_t>>;
future<std::uint64_t> rows(std::size_t left, Row row) {
  if (left == 0) return row.back();
  for (std::size_t at = 1; at < row.size(); ++at) row[at] = spawn<cell>(row[at], row[at - 1]);
  return spawn<rows>(left - 1, std::move(row));
}
template <std::size_t Side>
future<std::uint64_t> by_rows(const Arguments& /*arguments*/) {
  return spawn<rows>(Side, Row(Side + 1, ready<std::uint64_t>(0)));
}

}  // namespace wavefront

TEST(Balance, AWavefrontsRowsStayWhereTheyBegin) {
  for (const Program& table : {wavefront::program<128, false>(), wavefront::program<128, true>(),
                               program_of<wavefront::by_rows<128>>(255, 128 * 129 + 2)})
    EXPECT_LT(seconds_of(far_apart(8), table), seconds_of(far_apart(1), table) / 5);
}

// Each step of a search reads one of many tables, all of which the first machine has made.
namespace searching {

constexpr std::size_t table_bytes = 1024 * kibibyte;
constexpr std::size_t tables = 64;
constexpr int height = 13;
using Library = std::vector<future<Block>>;

future<std::uint64_t> search(std::uint64_t key, int left, const future<Library>& shared,
                             const Library& library, const Block& table) {
  spend(500us);
  if (left == 0) return ready(table[0]);
  std::vector<future<std::uint64_t>> scores;
  for (const std::uint64_t next : {mix(key, 1), mix(key, 2)})
    scores.push_back(spawn<search>(next, left - 1, shared, shared, library[next % tables]));
  return spawn<add_up>(scores);
}
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  Library library(tables);
  for (future<Block>& table : library) table = ready(filled(table_bytes, 1));
  const future<Library> shared = ready(library);
  return spawn<search>(std::uint64_t{0}, height, shared, shared, library[0]);
}

}  // namespace searching

TEST(Balance, ReadersOfManyTablesGatherWhereEachIs) {
  using namespace searching;
  const Probes probes = run_seeds(1, far_apart(16), program_of<root>(1 << height, 3 * (1 << height) - 1));
  EXPECT_LT(probes[Probe::network_bytes], 15 * tables * table_bytes / 2);
}

// Each passes a word to the next at every step, and has done no work when it first waits.
namespace conversing {

struct Note {
  std::uint64_t word = 0;
  future<Note> next;
};

task<std::uint64_t> converse(int steps, std::int64_t nanoseconds, future<Note> in, promise<Note> out) {
  std::uint64_t word = 0;
  for (int step = 0; step < steps; ++step) {
    promise<Note> next;
    out.set_value({word + 1, step + 1 < steps ? next.get_future() : future<Note>()});
    out = std::move(next);
    const Note note = co_await in;
    in = note.next;
    word = note.word;
    spend(Duration(nanoseconds));
  }
  co_return word;
}
template <int Count, int Steps, int Nanoseconds>
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  std::vector<promise<Note>> outs(Count);
  std::vector<future<Note>> ins;
  for (promise<Note>& out : outs) ins.push_back(out.get_future());
  std::vector<future<std::uint64_t>> ends(Count);
  for (int i = 0; i < Count; ++i)
    ends[i] =
        spawn<converse>(Steps, std::int64_t{Nanoseconds}, ins[(i + Count - 1) % Count], std::move(outs[i]));
  return spawn<add_up>(ends);
}
template <int Count, int Steps, int Nanoseconds>
Program program() {
  return program_of<root<Count, Steps, Nanoseconds>>(Count * Steps, Count + 2);
}

}  // namespace conversing

TEST(Balance, CoroutinesThatAwaitAtOnceLeaveUnlessTheirStepsAreBrief) {
  const Program slow = conversing::program<256, 50, 400'000>();
  const Probes dealt = run_seeds(1, far_apart(8), slow);
  EXPECT_LT(static_cast<double>(dealt[Probe::simulated_us]) / 1e6, seconds_of(far_apart(1), slow) / 3);
  EXPECT_LT(dealt[Probe::stolen_tasks], 64U);
  const Program brief = conversing::program<256, 200, 1000>();
  // Any that left would send a packet at each step.
  EXPECT_LT(run_seeds(1, far_apart(8), brief)[Probe::packets], 200U);
}

TEST(Balance, DealtGraphsSurviveFaults) {
  for (const Program& graph : {wavefront::program<24, false>(), wavefront::program<24, true>(),
                               conversing::program<48, 8, 200'000>()}) {
    const Probes probes =
        run_seeds(1, 10, [&](std::uint64_t seed) { return simulate(roomy_and_hostile(seed), graph); });
    EXPECT_GT(probes[Probe::restored_tasks], 0U);
  }
}

namespace flat {

constexpr std::uint64_t tasks = 6400;

std::uint64_t experiment() {
  spend(2ms);
  return 1;
}
template <bool Placed>
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  std::vector<future<std::uint64_t>> ones;
  for (std::uint64_t i = 0; i < tasks; ++i)
    ones.push_back(Placed ? spawn<experiment>(pinned_to(i)) : spawn<experiment>());
  return spawn<add_up>(ones);
}

}  // namespace flat

TEST(Balance, OneLoopsTasksReachEveryMachine) {
  Settings settings = far_apart(32);
  settings.shape = {1, 1};
  EXPECT_LT(seconds_of(settings, program_of<flat::root<false>>(flat::tasks, flat::tasks + 2)),
            1.2 * seconds_of(settings, program_of<flat::root<true>>(flat::tasks, flat::tasks + 2)));
}

// Each photo has less work than it would take to send it. Every other one is made after its judges.
namespace judging {

constexpr std::size_t photo_bytes = 16 * kibibyte * kibibyte;
constexpr std::uint64_t photos = 40;

Block develop() {
  Block photo(photo_bytes / sizeof(std::uint64_t));
  photo.mutable_data()[0] = 1;
  return photo;
}
std::uint64_t look(const Block& photo) {
  spend(5ms);
  return photo[0];
}
future<std::uint64_t> judge(const future<Block>& photo) {
  return spawn<add_up>(std::vector{spawn<look>(photo), spawn<look>(photo)});
}
future<std::uint64_t> next(std::uint64_t done, std::uint64_t total) {
  if (done == photos) return ready(total);
  const future<Block> photo = done % 2 == 0 ? ready(develop()) : spawn<develop>();
  return spawn<next>(done + 1, spawn<add_up>(std::vector{ready(total), judge(photo), spawn<judge>(photo),
                                                         spawn<judge>(photo), spawn<judge>(photo)}));
}
future<std::uint64_t> root(const Arguments& /*arguments*/) { return next(0, 0); }

}  // namespace judging

TEST(Balance, ALargeValueThatIsPassedOnUnreadKeepsItsReadersNear) {
  using namespace judging;
  const Probes probes =
      run_seeds(1, far_apart(4), program_of<root>(8 * photos, 1 + 17 * photos + photos / 2));
  EXPECT_LT(probes[Probe::network_bytes], 4 * photo_bytes);
}

// The function seems too brief to steal, until its long calls come.
namespace misleading {

constexpr std::uint64_t calls = 32;

std::uint64_t call(bool is_long) {
  spend(is_long ? 300ms : 100ns);
  return 1;
}
task<std::uint64_t> root(Arguments /*arguments*/) {
  std::uint64_t total = 0;
  for (const bool is_long : {false, true}) {
    std::vector<future<std::uint64_t>> ones(calls);
    for (auto& one : ones) one = spawn<call>(is_long);
    total += co_await spawn<add_up>(ones);
  }
  co_return total;
}

}  // namespace misleading

TEST(Balance, AStaleEstimateDoesNotStopStealing) {
  const Program program = program_of<misleading::root>(2 * misleading::calls, 2 * misleading::calls + 3);
  EXPECT_LT(seconds_of(far_apart(8), program), seconds_of(far_apart(1), program) / 2);
}

// Each place keeps a block that is too heavy to steal for one step.
namespace sweeping {

constexpr std::uint64_t places = 256;
constexpr std::uint64_t rounds = 160;

Block make() { return heavy(0); }
Block step(const Block& block) {
  spend(300us);
  return heavy(block[0] + 1);
}
template <bool ByNode>
task<std::uint64_t> root(Arguments /*arguments*/) {
  std::vector<future<Block>> blocks(places);
  for (std::uint64_t round = 0; round <= rounds; ++round) {
    std::vector<future<std::uint64_t>> words;
    for (std::uint64_t i = 0; i < places; ++i) {
      const hints where{.place = ByNode ? on_node(i) : on_machine(i)};
      blocks[i] = round == 0 ? spawn<make>(where) : spawn<step>(where, blocks[i]);
      if (round % 8 == 0) words.push_back(spawn<first_word>(where, blocks[i]));
    }
    if (round % 8 == 0) co_await spawn<add_up>(words);
  }
  co_return first_word(co_await blocks.back());
}
template <bool ByNode>
Program program() {
  return program_of<root<ByNode>>(rounds, 1 + places * (rounds + 1) + (places + 1) * (rounds / 8 + 1));
}

}  // namespace sweeping

TEST(Balance, ASlowMachineDeclinesPlaces) {
  const Program program = sweeping::program<false>();
  Settings one_slow = far_apart(4);
  one_slow.last_slowness = 2;
  EXPECT_LT(seconds_of(one_slow, program), 1.5 * seconds_of(far_apart(4), program));
}

TEST(Balance, AMachineTakesDeclinedPlacesFromOneWithMoreNodes) {
  Settings settings = far_apart(3);
  settings.shape = {4, 1};
  settings.uneven = true;
  settings.last_slowness = 4;
  run_seeds(16, settings, sweeping::program<true>());
}

namespace teams {

constexpr std::uint64_t systems = 32;
constexpr std::uint64_t steps = 200;

future<std::uint64_t> solve() {
  const hints where{.place = on_machine(0)};
  future<Block> block = spawn<sweeping::make>(where);
  for (std::uint64_t each = 0; each < steps; ++each) block = spawn<sweeping::step>(where, block);
  return spawn<first_word>(where, block);
}
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  std::vector<future<std::uint64_t>> words;
  for (std::uint64_t each = 0; each < systems; ++each)
    words.push_back(spawn<solve>({.priority = each + 1, .team = part(each, systems)}));
  return spawn<add_up>(words);
}

}  // namespace teams

TEST(Balance, AStolenTaskTakesItsTeamAlong) {
  using namespace teams;
  const Program program = program_of<root>(systems * steps, 2 + systems * (steps + 3));
  Settings one_slow = far_apart(4);
  one_slow.last_slowness = 2;
  EXPECT_LT(seconds_of(one_slow, program), 1.6 * seconds_of(far_apart(4), program));
}

// The first machine has work and the others have none.
namespace lopsided {

constexpr std::uint64_t kernels = 2000;
constexpr std::uint64_t systems = 4;

std::uint64_t kernel() {
  spend(300us);
  return 1;
}
future<std::uint64_t> solve() {
  std::vector<future<std::uint64_t>> ones(kernels);
  for (auto& one : ones) one = spawn<kernel>({.place = on_machine(0)});
  return spawn<add_up>(ones);
}
future<std::uint64_t> one_system(const Arguments& /*arguments*/) {
  return spawn<solve>({.team = part(0, 4)});
}

std::uint64_t stay_busy() {
  spend(100ms);
  return 0;
}
future<std::uint64_t> solve_and_count_if_on_last() {
  return spawn<add_up>(std::vector{solve(), ready<std::uint64_t>(this_node() == systems - 1 ? 1 : 0)});
}
// Three machines are busy, and each has a system waiting behind that. Any of them outlasts the wait.
future<std::uint64_t> waiting_systems(const Arguments& /*arguments*/) {
  std::vector<future<std::uint64_t>> totals;
  for (std::uint64_t machine = 0; machine + 1 < systems; ++machine) {
    for (int worker = 0; worker < 2; ++worker) totals.push_back(spawn<stay_busy>(pinned_to(machine)));
    totals.push_back(spawn<solve_and_count_if_on_last>({.priority = 1, .team = part(machine, systems)}));
  }
  return spawn<add_up>(totals);
}

}  // namespace lopsided

TEST(Balance, KernelsLeaveATeamOfOneMachineOnlyOverAFastNetwork) {
  const Program program = program_of<lopsided::one_system>(lopsided::kernels, lopsided::kernels + 3);
  Settings settings = far_apart(4);
  EXPECT_EQ(run_seeds(1, settings, program)[Probe::stolen_tasks], 0U);
  settings.network = {};
  // They are queued before the agent first reads the clock, which the seeds start on both sides of its wrap.
  run_seeds(1, 12, [&](std::uint64_t seed) {
    settings.seed = seed;
    const Probes probes = simulate(settings, program);
    expect(probes[Probe::stolen_tasks] > lopsided::kernels / 4, "few kernels were stolen");
    return probes;
  });
}

TEST(Balance, AnIdleMachineTakesOneTeamAtATime) {
  constexpr std::uint64_t kernels = 3 * lopsided::kernels;
  run_seeds(1, far_apart(4), program_of<lopsided::waiting_systems>(kernels + 1, kernels + 17));
}

}  // namespace
}  // namespace troth::sim
