// A job's crew as the coordinator keeps it, and as the dispatcher reaches it, under seeded changes.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <random>

#include "control/process.hpp"
#include "keeper/coordinator/attempts/job_crew.hpp"
#include "keeper/groups/crew_tree.hpp"
#include "keeper/machine/domain_process.hpp"

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

constexpr unsigned patience = 30;

std::string machine(std::size_t index) { return "m" + std::to_string(index); }

// The links as the machines have them, from what they were told.
struct Site {
  Site(std::uint32_t seed, std::size_t machines) : dice(seed) {
    while (crew.boots.size() < machines) boot(machine(crew.boots.size()));
    follow_crew();
  }

  void boot(const std::string& name) { crew.boots[name] = std::to_string(dice()); }

  void follow_crew() {
    tree.set_crew(crew);
    take_seats();
  }

  void take_seats() {
    const Seats before = gangs[""];
    const std::map<std::string, Seats> changed = tree.take_seats();
    for (const auto& [foreman, seats] : changed) gangs[foreman] = seats;
    // A foreman forgets its seats with its link, and asks for them on the next.
    std::erase_if(gangs,
                  [&](const auto& gang) { return !gang.first.empty() && !gangs[""].contains(gang.first); });
    for (const auto& [name, seat] : gangs[""]) {
      if (before.contains(name) && before.at(name) == seat) continue;
      gangs.erase(name);
      tree.repeat_seats(name);
    }
    for (const auto& [foreman, seats] : tree.take_seats()) gangs[foreman] = seats;
  }

  [[nodiscard]] Seats all_seats() const {
    Seats all;
    for (const auto& [foreman, seats] : gangs) {
      for (const auto& seat : seats) EXPECT_TRUE(all.insert(seat).second) << seat.first << " has two seats";
    }
    return all;
  }

  Names tick() {
    for (const auto& [foreman, seats] : gangs) {
      for (const auto& [name, seat] : seats) {
        const bool is_heard = !silent.contains(name) && !silent.contains(foreman) && !deaf.contains(foreman);
        EXPECT_TRUE(!is_heard || tree.hear(name, seat.serial));
      }
    }
    Names lost = tree.tick(patience);
    take_seats();
    return lost;
  }

  [[nodiscard]] std::string any_foreman() {
    return std::next(gangs.begin(), static_cast<long>(1 + dice() % (gangs.size() - 1)))->first;
  }

  std::mt19937 dice;
  Crew crew;
  CrewTree tree{machine(0)};
  std::map<std::string, Seats> gangs;
  std::set<std::string> silent;
  std::set<std::string> deaf;  // they are heard, but reach nobody else
};

TEST(CrewTree, NobodyHasManyLinksAndOnlyALostForemansMachinesAreDialledAgain) {
  for (std::uint32_t seed = 0; seed < 4; ++seed) {
    Site site(seed, 1000);
    for (int change = 0; change < 150; ++change) {
      const Seats before = site.all_seats();
      const std::string victim = change % 3 == 0 ? site.any_foreman() : machine(1 + site.dice() % 999);
      const Seats orphans = site.gangs.contains(victim) ? site.gangs[victim] : Seats();
      site.dice() % 2 == 0 ? site.boot(victim) : (void)site.crew.boots.erase(victim);
      site.follow_crew();

      const Seats after = site.all_seats();
      ASSERT_EQ(after.size(), site.crew.boots.size());
      for (const auto& [name, seat] : after) {
        ASSERT_EQ(seat.boot, site.crew.boots.at(name));
        if (!before.contains(name)) continue;
        const bool moves = name == victim || orphans.contains(name);
        ASSERT_EQ(seat.serial > before.at(name).serial, moves) << name;
        ASSERT_EQ(site.tree.hear(name, before.at(name).serial), !moves);
      }
      for (const auto& [foreman, seats] : site.gangs) ASSERT_LE(seats.size(), CrewTree::fan_out + 1);
    }
  }
}

TEST(CrewTree, AForemanThatFailsUnseenByTheCoordinatorLosesNoOtherMachine) {
  for (std::uint32_t seed = 0; seed < 40; ++seed) {
    Site site(seed, 34 + seed * seed / 4);
    (seed % 2 == 0 ? site.silent : site.deaf).insert(site.any_foreman());
    std::set<std::string> lost;
    for (unsigned tick = 0; tick < 3 * patience; ++tick)
      std::ranges::move(site.tick(), std::inserter(lost, lost.end()));
    EXPECT_EQ(lost, site.silent) << "seed " << seed;
  }
}

TEST(CrewTree, MachinesGetPastManyDeafForemen) {
  Site site(1, 300);
  while (site.deaf.size() < 10) site.deaf.insert(site.any_foreman());
  for (unsigned tick = 0; tick < 12 * patience; ++tick) (void)site.tick();
  for (unsigned tick = 0; tick < 2 * patience; ++tick) ASSERT_EQ(site.tick(), Names());
}

TEST(CrewTree, ASeatIsVacatedOnlyWhileItIsTheMachinesLatest) {
  Site site(1, 3);
  const Seat first = site.tree.seat_of("m1");
  ASSERT_TRUE(site.tree.vacate("m1", first));
  EXPECT_FALSE(site.tree.hear("m1", first.serial));
  EXPECT_FALSE(site.tree.vacate("m1", first));
  EXPECT_FALSE(site.tree.vacate("m3", first));
  site.take_seats();
  EXPECT_TRUE(site.tree.hear("m1", site.all_seats().at("m1").serial));
}

TEST(JobCrew, LetsGoOfLostMachinesAtOnceAndOfLeaversWhenTheirGroupsHaveMovedOrTimeIsUp) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 dice(seed);
    std::map<std::string, JobCrew::Condition> conditions;
    std::map<std::string, Instant> leaving_since;
    const JobCrew::Look look = [&](const std::string& name) { return conditions[name]; };
    JobCrew crew;
    crew.replace({}, look);
    for (Instant now; now < Instant() + 200s; now += 1s) {
      const std::string name = machine(dice() % 12);
      JobCrew::Condition& condition = conditions[name];
      if (const auto draw = dice() % 8; !crew.record()->boots.contains(name)) {
        condition = {std::to_string(dice()), std::nullopt, true, 10s};
        crew.add({name}, look);
      } else if (draw < 2) {
        condition.boot = draw == 0 ? "" : "again";
      } else if (draw == 2) {
        condition.has_group = !condition.has_group;
      } else {
        condition.leaves = condition.leaves ? std::nullopt : std::optional(Leave::yield);
        leaving_since[name] = now;
      }
      Crew expected;
      for (const auto& [member, boot] : crew.record()->boots) {
        const JobCrew::Condition& each = conditions[member];
        if (each.boot != boot || (each.leaves && (!each.has_group || now > leaving_since[member] + 10s)))
          continue;
        expected.boots[member] = boot;
        if (each.leaves) expected.leaving[member] = *each.leaves;
      }
      crew.review(look, now);
      ASSERT_EQ(crew.record(), expected) << "seed " << seed;
    }
  }
}

Tally waiting() { return {.groups = {.out = 5}}; }
Tally busy() { return {.ready = 5}; }

TEST(JobCrew, ATrunkThatAlternatesChangesItsWidthEverMoreRarely) {
  for (std::uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 dice(seed);
    JobCrew crew;
    int changes = 0;
    bool waits = true;
    for (Instant now; now < Instant() + 1h; now += 300ms) {
      waits = waits != (dice() % 30 == 0);
      const bool was_narrow = crew.wants_narrow_trunk();
      ASSERT_FALSE(crew.watch_trunk({was_narrow ? 1U : 8U, 100}, waits ? waiting() : busy(), now));
      if (crew.wants_narrow_trunk() == was_narrow) continue;
      ASSERT_EQ(crew.wants_narrow_trunk(), waits);
      ++changes;
    }
    EXPECT_GE(changes, 2);
    EXPECT_LE(changes, 10);
  }
}

TEST(JobCrew, AWideTrunkThatHasDoneLittleStartsAgainOnOneMachineButOnlyOnce) {
  JobCrew crew;
  const Instant start;
  EXPECT_FALSE(crew.watch_trunk({1000, 100, 0.1}, busy(), start));
  EXPECT_FALSE(crew.watch_trunk({1000, 100, 0.1}, {.memory_bytes = 50, .groups = {.out = 5}}, start));
  EXPECT_FALSE(crew.watch_trunk({1000, 100, 600}, waiting(), start));
  EXPECT_TRUE(crew.watch_trunk({1000, 100, 0.1}, waiting(), start));
  EXPECT_TRUE(crew.wants_narrow_trunk());
  for (const Duration later : {1s, 2s}) EXPECT_FALSE(crew.watch_trunk({1, 100}, busy(), start + later));
  EXPECT_FALSE(crew.watch_trunk({1000, 100, 0.1}, waiting(), start + 3s));
  EXPECT_FALSE(crew.wants_narrow_trunk());
}

TEST(JobCrew, TheWiderATrunkTheFewerLossesBeforeItTriesOneMachine) {
  const auto losses_until_narrow = [](JobCrew crew, std::size_t machines, bool commits) {
    int losses = 0;
    for (; !crew.wants_narrow_trunk() && losses < 100; ++losses) {
      if (commits) crew.note_commit();
      crew.note_loss(machines);
    }
    return losses;
  };
  EXPECT_EQ(losses_until_narrow({}, 1000, false), 1);
  EXPECT_EQ(losses_until_narrow({}, 128, false), 2);
  EXPECT_EQ(losses_until_narrow({}, 8, false), 25);
  EXPECT_EQ(losses_until_narrow({}, 128, true), 100);
  JobCrew too_large;
  too_large.widen_trunk();
  EXPECT_EQ(losses_until_narrow(too_large, 1000, false), 100);
}

TEST(DomainProcess, ABusyNodeGetsEveryMessageOfABurst) {
  constexpr int count = 4000;
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), 0);
  const Descriptor nodes_end(ends[1]);
  const int pid = spawn({.program = "/bin/sh",
                         .arguments = {"sh", "-c", "sleep 0.2; cat"},
                         .directory = "/",
                         .descriptors = {nodes_end.get(), nodes_end.get(), STDERR_FILENO}});
  Loop loop;
  ProcessGroups groups(testing::TempDir());
  groups.add(pid);
  int echoed = 0;
  const DomainProcess process(loop, groups, {pid, Descriptor(ends[0]), watch_exit(pid)},
                              {[&](const Json& message) {
                                 EXPECT_EQ(message.at("serial"), echoed++);
                                 if (echoed == count) loop.stop();
                               },
                               [](int) {}});
  for (int serial = 0; serial < count; ++serial) process.send({{"serial", serial}});
  loop.after(1min, [&] { loop.stop(); });
  loop.run();
  groups.end_all();
  EXPECT_EQ(echoed, count);
}

}  // namespace
}  // namespace troth::keeper
