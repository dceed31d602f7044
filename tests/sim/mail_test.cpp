// Messages and emitted files: see runtime/task/letters.hpp.
#include "scenario.hpp"
#include "sim/programs/dialogue.hpp"

namespace troth::sim {

TEST(Mail, EveryFileIsKeptWithItsOneValueThroughAnyFault) {
  const Probes probes = run_seeds(1, 200, [](std::uint64_t seed) {
    return simulate(hostile_settings(seed, true), dialogue_program(seed));
  });
  for (const Probe reached : {Probe::files_emitted_again, Probe::messages_awaited, Probe::restores,
                              Probe::groups_run, Probe::ungrouped, Probe::read_back_bytes})
    EXPECT_GT(probes[reached], 0U) << Probes::names.at(static_cast<std::size_t>(reached));
}

}  // namespace troth::sim
