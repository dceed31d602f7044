// What machines keep, when an attempt ends, of the work that they did after its last checkpoint.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Count = std::uint64_t;
constexpr Count steps = 100;

// It goes on to the next machine after every `stay` steps, and reads there a block that it left behind.
future<Count> walk(Count machine, Count stay, std::int64_t nanoseconds, Count done, future<Block> left) {
  spend(Duration(nanoseconds));
  if (done == steps) return spawn<word_of>(left);
  if (done % stay == stay / 2) left = spawn<filled>(std::size_t{64}, done);
  const Count next = done % stay == stay - 1 ? machine + 1 : machine;
  return spawn<walk>(pinned_to(next), next, stay, nanoseconds, done + 1, left);
}

template <Count Walkers, Count Stay, std::int64_t Nanoseconds>
future<Count> walks(const Arguments& /*unused*/) {
  std::vector<future<Count>> ends;
  for (Count each = 0; each < Walkers; ++each)
    ends.push_back(spawn<walk>(pinned_to(each), each, Stay, Nanoseconds, Count{0}, future<Block>()));
  return spawn<add_up>(ends);
}

template <Count Walkers, Count Stay, std::int64_t Nanoseconds>
Program program() {
  constexpr Count blocks = (steps - 1 - Stay / 2) / Stay + 1;
  constexpr Count last_word = (blocks - 1) * Stay + Stay / 2;
  return program_of<walks<Walkers, Stay, Nanoseconds>>(Walkers * last_word,
                                                       Walkers * (steps + blocks + 2) + 2);
}

// The only checkpoint is at step 40, and a machine is lost at step 78.
Settings one_lost() {
  return {.domains = 16, .checkpoints = true, .checkpoint_interval = 200ms, .loss = {.at = 390ms}};
}

TEST(Salvage, OnlyTheLostMachinesWorkIsRepeatedIfTheOthersKeptToThemselves) {
  const Probes probes = run_seeds(1, one_lost(), program<16, 180, 5'000'000>());
  EXPECT_EQ(probes[Probe::salvaged_parts], 15U);
  EXPECT_LT(probes[Probe::tasks_rerun], 38U + 2 * 15);
}

TEST(Salvage, MachinesThatHadDealingsRollBack) {
  const Probes probes = run_seeds(1, one_lost(), program<16, 10, 5'000'000>());
  EXPECT_EQ(probes[Probe::salvaged_parts], 0U);
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
}

TEST(SalvageTrap, ATaskOrAReleaseCrossesJustAsAnAttemptEnds) {
  Settings settings = unruly(6);
  settings.uneven = true;
  settings.checkpoints = true;
  settings.checkpoint_interval = 1ms;
  settings.commit_time = 300us;
  settings.faults = {.ended_attempts = 10, .abandon_one_in = 4};
  settings.most_commits_before_end = 3;
  const Probes probes = run_seeds(400, settings, program<3, 6, 400'000>());
  EXPECT_GT(probes[Probe::salvaged_parts], probes[Probe::runs]);
}

}  // namespace
}  // namespace troth::sim
