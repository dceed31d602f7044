// Updates in place and shared decoded copies give the same answer under any fault.
#include "scenario.hpp"

namespace troth::sim {
namespace {

constexpr std::uint64_t chains = 4;
constexpr std::uint64_t steps = 60;

using Table = std::vector<std::uint64_t>;

Block increment(Block block, const Table& ones) {
  block = writable(std::move(block));
  for (std::uint64_t& word : std::span(block.mutable_data(), block.size())) word += ones.back();
  spend(100us);
  return block;
}

// Every seventh value has a second reader, and every twentieth step is on another machine.
future<std::uint64_t> chain(std::uint64_t number, Block first, const future<Table>& ones) {
  std::vector<future<std::uint64_t>> seen;
  future<Block> block = spawn<increment>(std::move(first), ones);
  for (std::uint64_t step = 1; step < steps; ++step) {
    if (step % 7 == 0) seen.push_back(spawn<word_of>(block));
    block = spawn<increment>({.place = on_machine(number + step / 20)}, std::move(block), ones);
  }
  seen.push_back(spawn<word_of>(std::move(block)));
  return spawn<add_up>(seen);
}

future<std::uint64_t> root(const Arguments& /*arguments*/) {
  const future<Table> ones = ready(Table(200, 1));
  std::vector<future<std::uint64_t>> totals;
  for (std::uint64_t number = 0; number < chains; ++number)
    totals.push_back(spawn<chain>({.place = on_machine(number)}, number, filled(8192, 0), ones));
  return spawn<add_up>(totals);
}

TEST(InPlace, UpdatesSurviveFaults) {
  constexpr std::uint64_t side_readers = (steps - 1) / 7;
  const Program program = program_of<root>(chains * (steps + 7 * side_readers * (side_readers + 1) / 2),
                                           2 + chains * (steps + side_readers + 3));
  const Probes probes = run_seeds(1, 200, [&](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, true);
    settings.memory_bytes = Settings().memory_bytes;
    settings.faults.squeezes = 0;
    return simulate(settings, program);
  });
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
}

// The budget has room for one of these, and not for two.
constexpr std::size_t large_bytes = 5 << 20;
constexpr std::uint64_t large_steps = 12;

enum class Way : std::uint8_t { at_once, late, anew };

Block advance(Block block, Way way) {
  const std::uint64_t next = word_of(block) + 1;
  if (way != Way::at_once) spend(3ms);
  if (way == Way::anew) block = {};
  block = way == Way::anew ? Block(large_bytes / sizeof next) : writable(std::move(block));
  std::fill_n(block.mutable_data(), block.size(), next);
  if (way == Way::at_once) spend(3ms);
  return block;
}

template <Way HowUpdated>
future<std::uint64_t> large_chain(const Arguments& /*arguments*/) {
  future<Block> block = spawn<filled>(pinned_to(0), large_bytes, std::uint64_t{0});
  for (std::uint64_t step = 0; step < large_steps; ++step)
    block = spawn<advance>(pinned_to(0), std::move(block), HowUpdated);
  return spawn<word_of>(pinned_to(0), std::move(block));
}

template <Way HowUpdated>
void update_beside_checkpoints() {
  const Program program = program_of<large_chain<HowUpdated>>(large_steps, large_steps + 3);
  for (const Duration interval : {1ms, 7ms}) {
    Settings settings = unruly(2);
    settings.memory_bytes = 8 << 20;
    settings.monitored = false;
    settings.checkpoints = true;
    settings.checkpoint_interval = interval;
    EXPECT_GT(run_seeds(4, settings, program)[Probe::commits], 4U);
    settings.faults.ended_attempts = 3;
    settings.most_commits_before_end = 2;
    EXPECT_GT(run_seeds(4, settings, program)[Probe::restored_tasks], 0U);
  }
}

TEST(InPlace, ACheckpointLeavesRoomForAnUpdate) { update_beside_checkpoints<Way::at_once>(); }
TEST(InPlace, AndForOneThatComesLateInItsTask) { update_beside_checkpoints<Way::late>(); }
TEST(InPlace, AndForAValueThatTakesThePlaceOfItsInput) { update_beside_checkpoints<Way::anew>(); }

}  // namespace
}  // namespace troth::sim
