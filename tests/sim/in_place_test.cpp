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

}  // namespace
}  // namespace troth::sim
