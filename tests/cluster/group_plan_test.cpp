// The dispatcher's decisions, against seeded machines that only count.
#include "keeper/groups/group_plan.hpp"

#include <gtest/gtest.h>

#include <random>

namespace troth::keeper::pretend {
namespace {

using namespace std::chrono_literals;

constexpr Duration step_time = 100ms;
constexpr double tasks_a_step = 100;

// As a Hand and its Attempt would, a step at a time.
struct Machine {
  int boot = 0;
  double speed = 1;
  Instant dead_until;
  Instant silent_until;  // the coordinator does not know before this
  std::string identity = "same";
  Trouble trouble = Trouble::none;
  std::map<std::string, GroupOrder> orders;
  bool has_told_orders = false;
  HandReport report;
  double tasks = 0;
  int steps = 0;
  int paused_steps = 0;
  double cpu_share = 1;  // which `speed` leaves out
  Duration hears_every = step_time;
  bool is_cut_off = false;  // from the dispatcher alone
};

class Cluster {
 public:
  Cluster(unsigned seed, int size, int systems, Duration each)
      : dice_(seed), systems_(systems), work_(tasks_a_step * static_cast<double>(each / step_time)) {
    for (int index = 0; index < size; ++index) machines["m" + std::to_string(index)];
    replace_dispatcher();
  }

  Machine& any() { return std::next(machines.begin(), static_cast<long>(dice_() % machines.size()))->second; }
  bool one_in(unsigned count) { return dice_() % count == 0; }

  void kill(Machine& machine, Duration unnoticed, Duration away) {
    if (now >= machine.dead_until) machine = {machine.boot + 1, machine.speed, now + away, now + unnoticed};
  }
  void replace_dispatcher() {
    plan.emplace(
        "same", [this] { return std::to_string(++drawn_); }, true, now);
    for (auto& [name, machine] : machines) machine.has_told_orders = false;
    crew_ = {};
    restart_trunk();
  }
  void restart_trunk() {
    answered_ = saved_;
    plan->end_trunk_attempt();
    std::vector<GroupPlan::Request> requests;
    for (std::uint64_t serial = 1; serial <= systems_; ++serial) {
      if (!saved_.contains(serial))
        requests.push_back({serial, {{std::to_string(serial)}, {" "}}, 1.0 / static_cast<double>(systems_)});
    }
    plan->want(requests);
  }

  void restart_trunk_without(const Bundle& bundle) {
    saved_.insert(std::stoull(bundle.tasks.hash));
    restart_trunk();
  }

  void run_for(Duration time) {
    for (const Instant end = now + time; now < end;) step();
  }

  // Returns how many seconds the job took.
  double run(const std::function<void()>& disturb = [] {}) {
    const Instant began = now;
    while (answered_.size() < systems_ && plan->failure().empty() && now < began + 1h) {
      disturb();
      step();
    }
    EXPECT_LT(now, began + 1h);
    return (now - began) / 1.0s;
  }

  Instant now = Instant() + 1h;
  std::map<std::string, Machine> machines;
  std::optional<GroupPlan> plan;
  int interrupted = 0;  // attempts that a live machine was told to drop
  int doubled = 0;      // steps of a system that also ran elsewhere
  int results_to_lose = 0;
  int steps_between_cuts = 30;
  std::size_t largest_batch = 0;
  std::uint64_t system_bytes = 30 << 20;

 private:
  void step() {
    now += step_time;
    Crew crew;
    for (auto& [name, machine] : machines) {
      if (now >= machine.dead_until) crew.boots[name] = std::to_string(machine.boot);
      if (now < machine.silent_until) crew.boots[name] = std::to_string(machine.boot - 1);
    }
    if (std::exchange(crew_, crew) != crew) plan->set_crew(crew);
    for (auto& [name, machine] : machines) {
      if (now < machine.dead_until) continue;
      work(name, machine);
      if (machine.is_cut_off) continue;
      HandReport report = machine.report;
      if (!std::exchange(machine.has_told_orders, true)) {
        for (const auto& [id, order] : machine.orders) report.orders.push_back(order);
        plan->repeat_orders(name);
      }
      plan->hear(name, report, now);
    }
    count_doubled();
    plan->advance(now);
    for (const auto& [name, orders] : plan->take_orders()) {
      if (now < machines[name].dead_until || machines[name].is_cut_off) continue;
      if (now.time_since_epoch() % machines[name].hears_every != 0s) {
        plan->repeat_orders(name);
        continue;
      }
      machines[name].orders.clear();
      for (const GroupOrder& order : orders) machines[name].orders[order.id] = order;
    }
    for (const GroupPlan::Finished& each : plan->take_finished())
      plan->note_fetched(each.id, results_to_lose-- <= 0 && machines[each.machine].orders.contains(each.id),
                         now);
    for (const GroupPlan::Answer& answer : plan->take_answers()) {
      largest_batch = std::max(largest_batch, answer.serials.size());
      std::string expected;
      for (const std::uint64_t serial : answer.serials) {
        expected += std::to_string(serial) + " ";
        EXPECT_TRUE(answered_.insert(serial).second);
      }
      EXPECT_EQ(answer.result.hash, expected + "same");
    }
    if (!one_in(10)) return;
    saved_ = answered_;
    plan->note_trunk_commit();
  }

  void count_doubled() {
    std::map<std::string, std::string> tokens;  // by bundle
    for (const auto& [name, machine] : machines) {
      const Share& share = machine.report.share;
      for (const auto& [id, order] : machine.orders) {
        if (order.token != share.token || !share.started || !share.result.hash.empty()) continue;
        for (const Bundle& bundle : order.bundles)
          doubled += tokens.try_emplace(bundle.key(), share.token).first->second != share.token ? 1 : 0;
      }
    }
  }

  void work(const std::string& name, Machine& machine) {
    const auto own = std::ranges::find_if(machine.orders, [&](const auto& entry) {
      return !entry.second.is_finished && std::ranges::count(entry.second.machines, name) > 0;
    });
    Share& share = machine.report.share;
    if (own == machine.orders.end() || own->second.token != share.token) {
      interrupted += share.started && share.result.hash.empty() ? 1 : 0;
      machine.report = {};
      if (own != machine.orders.end()) prepare(name, machine, own->second);
    } else if (!own->second.layout.is_null()) {
      compute(name, machine, own->second);
    }
  }

  void prepare(const std::string& name, Machine& machine, const GroupOrder& order) {
    Share& share = machine.report.share;
    share = {.token = order.token, .prepared = true, .domains = {{.machine = name}}};
    share.verdict.trouble = machine.trouble;
    machine.tasks = machine.steps = machine.paused_steps = 0;
    const auto has_copy = [&](const std::string& holder) {
      return machines[holder].orders.contains(order.id);
    };
    if (std::ranges::none_of(order.holders, has_copy)) return;
    for (std::uint32_t part = 0; part < order.signal.committed.parts; ++part)
      share.committed.parts.push_back({part});
  }

  void compute(const std::string& name, Machine& machine, const GroupOrder& order) {
    Share& share = machine.report.share;
    Tally& tally = machine.report.tally;
    const Checkpoint& committed = order.signal.committed;
    if (!std::exchange(share.started, true))
      share.restored_tasks =
          order.layout.at("loaders").empty() ? 0 : cuts_.at({committed.token, committed.epoch});
    share.identity = machine.identity;
    share.measured = order.signal.finishing;
    if (!share.result.hash.empty()) return;
    // A checkpoint moves at 50 MiB/s, and is loaded four times as fast.
    const auto copying_steps = static_cast<int>(system_bytes / (5 << 20));
    const bool is_loading = share.restored_tasks > 0 && machine.steps < copying_steps / 4;
    if (!order.signal.paused && !is_loading) {
      machine.tasks += machine.speed * machine.cpu_share * tasks_a_step;
      tally.cpu_seconds += machine.cpu_share * (step_time / 1.0s);
    }
    tally.ready = 1;
    tally.memory_bytes = system_bytes;
    tally.attempt = order.signal.attempt;
    tally.tasks = static_cast<std::uint64_t>(machine.tasks);
    const auto all = share.restored_tasks + static_cast<std::int64_t>(tally.tasks * order.machines.size());
    const auto position =
        static_cast<std::size_t>(std::ranges::find(order.machines, name) - order.machines.begin());
    const std::int64_t settled = committed.token == order.token ? committed.epoch : 0;
    if (order.signal.paused && machine.paused_steps++ == 0)
      tally.final_epoch = std::max(tally.epoch, settled) + 1;
    const bool is_due = ++machine.steps % steps_between_cuts == 0 || machine.paused_steps > copying_steps;
    if (is_due && tally.epoch <= settled) {
      mark_safe(tally, settled + 1, position);
      cuts_[{order.token, settled + 1}] = all;
    }
    if (position != 0 || static_cast<double>(all) < work_ * static_cast<double>(order.bundles.size())) return;
    for (const Bundle& bundle : order.bundles) share.result.hash += bundle.key();
    share.result.hash += machine.identity;
    share.figures = {{"tasks", all}};
  }

  std::mt19937 dice_;
  const std::size_t systems_;
  const double work_;  // tasks in a system
  int drawn_ = 0;
  Crew crew_;
  std::map<std::pair<std::string, std::int64_t>, std::int64_t> cuts_;  // their tasks, by token and epoch
  std::set<std::uint64_t> answered_;
  std::set<std::uint64_t> saved_;  // in the trunk's checkpoint
};

// An open bug; see tests/open/test_copies.py.
TEST(GroupPlan, DISABLED_AGroupOfOneMachineAmong65HasThreeCopies) {
  Cluster cluster(1, 65, 65, 20s);
  std::size_t most = 0;
  cluster.run([&] {
    for (const auto& [id, order] : cluster.machines.at("m0").orders)
      most = std::max(most, order.holders.size());
  });
  ASSERT_GE(most, 2U);
  EXPECT_GE(most, 3U) << "it has two copies";
}

TEST(GroupPlan, AnswersEachRequestOnceWithItsOwnResultWhateverFails) {
  for (unsigned seed = 1; seed <= 400 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(seed, static_cast<int>(2 + seed % 11), seed % 2 == 0 ? 3 : 25, 300ms * (1 + seed % 50));
    cluster.any().speed = 0.2;
    cluster.run([&] {
      if (cluster.one_in(100)) cluster.kill(cluster.any(), cluster.one_in(2) ? 3s : 0s, 4s);
      if (cluster.one_in(50)) cluster.any().cpu_share = cluster.one_in(3) ? 0.1 : 1;
      if (cluster.one_in(200)) cluster.restart_trunk();
      if (cluster.one_in(200)) cluster.replace_dispatcher();
    });
    EXPECT_EQ(cluster.plan->failure(), "");
  }
}

TEST(GroupPlan, NoLossInterruptsASurvivorWhileThereIsWorkForAll) {
  for (unsigned seed = 1; seed <= 50; ++seed) {
    Cluster cluster(seed, 10, 100, 20s);
    const Instant until = cluster.now + 150s;
    cluster.run([&] {
      if (cluster.now > until) return;
      ASSERT_EQ(cluster.interrupted, 0) << seed;
      if (cluster.one_in(50)) cluster.kill(cluster.any(), 2s, 4s);
      if (cluster.one_in(300)) cluster.replace_dispatcher();
    });
  }
}

TEST(GroupPlan, CountsAGroupOnceThoughItsFirstResultIsLost) {
  Cluster cluster(1, 3, 6, 5s);
  cluster.results_to_lose = 2;
  cluster.run();
  EXPECT_EQ(cluster.plan->tally().groups.done, 6U);
}

TEST(GroupPlan, AStarvedPartnerIsReplacedOnlyIfThatLasts) {
  for (const Duration spell : {3s, 8s}) {
    Cluster cluster(1, 6, 12, 30s);
    const Instant from = cluster.now + 5s;
    std::set<Names> partners;
    cluster.run([&] {
      cluster.machines["m3"].cpu_share = cluster.now > from && cluster.now < from + spell ? 0.1 : 1;
      for (const auto& [id, order] : cluster.machines["m0"].orders) {
        if (cluster.now < from + 15s && order.machines == Names{"m0"}) partners.insert(order.partners);
      }
    });
    EXPECT_TRUE(partners.contains({"m3"}));
    EXPECT_EQ(partners.size(), spell == 3s ? 1U : 2U);
  }
}

TEST(GroupPlan, AGroupThatCrawlsOrIsStuckEndsOnAnotherMachine) {
  for (const double speed : {0.1, 0.0}) {
    Cluster cluster(1, 6, 6, 30s);
    cluster.machines["m3"].speed = speed;
    EXPECT_LT(cluster.run(), 63);
    EXPECT_EQ(cluster.plan->tally().groups.moved, 1U);
    EXPECT_EQ(cluster.interrupted, 1);
  }
}

TEST(GroupPlan, NoGroupRunsTwiceAtOnceBesideASlowMachine) {
  for (const auto slowness : {&Machine::speed, &Machine::cpu_share}) {
    Cluster cluster(1, 6, 6, 30s);
    cluster.machines["m3"].*slowness = 0.05;
    cluster.machines["m3"].hears_every = 3s;
    cluster.run();
    EXPECT_GT(cluster.plan->tally().groups.moved, 0U);
    EXPECT_EQ(cluster.doubled, 0);
  }
}

TEST(GroupPlan, ANewPlanStartsNoGroupUntilAMachineThatItCannotHearHasStopped) {
  Cluster cluster(1, 6, 5, 60s);
  Machine& far = cluster.machines["m3"];
  const Instant cut = cluster.now + 5s;
  cluster.run([&] {
    if (cluster.now == cut) {
      ASSERT_TRUE(far.report.share.started);
      far.is_cut_off = true;
      cluster.replace_dispatcher();
    }
    if (cluster.now != cut + 10s) return;
    far.orders.clear();
    cluster.plan->lose("m3");
  });
  EXPECT_EQ(cluster.doubled, 0);
}

TEST(GroupPlan, WhatIsLeftOfADroppedBatchStartsOnlyOnceThatHasStopped) {
  Cluster cluster(1, 3, 100, 1s);
  Machine& far = cluster.machines["m1"];
  far.speed = 0.8;  // or it would be given the rest itself
  std::optional<Instant> cut;
  cluster.run([&] {
    for (const auto& [id, order] : far.orders) {
      if (cut || order.token != far.report.share.token || order.bundles.size() < 2 || far.steps != 1)
        continue;
      cut = cluster.now;
      far.is_cut_off = true;
      cluster.machines["idle"];
      cluster.restart_trunk_without(order.bundles.front());
    }
    if (!cut || cluster.now != *cut + 10s) return;
    far.orders.clear();
    cluster.plan->lose("m1");
  });
  EXPECT_TRUE(cut.has_value());
  EXPECT_EQ(cluster.doubled, 0);
}

TEST(GroupPlan, ATrunkRunsItsOwnTasksOnlyOnceUnwantedGroupsHaveStopped) {
  for (const bool is_new_plan : {false, true}) {
    Cluster cluster(1, 3, 3, 100s);
    cluster.run_for(10s);
    cluster.machines["m1"].hears_every = 3s;
    if (is_new_plan) cluster.replace_dispatcher();
    cluster.plan->end_trunk_attempt();
    cluster.plan->want({{7, {}, 0}});
    std::map<std::uint64_t, std::string> back;
    for (int step = 0; step < 100 && (back = cluster.plan->take_handed_back()).empty(); ++step)
      cluster.run_for(step_time);
    EXPECT_TRUE(back.contains(7));
    for (const auto& [name, machine] : cluster.machines) EXPECT_FALSE(machine.report.share.started) << name;
  }
}

TEST(GroupPlan, AStarvedGroupChangesPlacesBeforeAnyMachineIsFree) {
  for (const Duration onset : {0s, 5s, 15s, 25s}) {
    Cluster cluster(1, 6, 6, 30s);
    const Instant from = cluster.now + onset;
    EXPECT_LT(cluster.run([&] { cluster.machines["m3"].cpu_share = cluster.now < from ? 1 : 0.1; }),
              30 * 1.45);
  }
}

TEST(GroupPlan, NothingMovesWhereAllMachinesShareTheirCores) {
  Cluster cluster(1, 6, 6, 10s);
  for (auto& [name, machine] : cluster.machines) machine.cpu_share = name < "m3" ? 0.3 : 0.4;
  cluster.run();
  EXPECT_EQ(cluster.interrupted, 0);
}

TEST(GroupPlan, TheLastGroupWaitsForAQuickMachineButNotForEver) {
  for (const bool hangs : {false, true}) {
    Cluster cluster(1, 2, 5, 10s);
    cluster.machines["m1"].speed = 0.4;
    const Instant slow_one_is_free = cluster.now + 25s;
    const double seconds = cluster.run([&] {
      if (hangs && cluster.now > slow_one_is_free) cluster.machines["m0"].speed = 0;
    });
    EXPECT_LT(seconds, hangs ? 100 : 43);
    EXPECT_EQ(cluster.interrupted, hangs ? 1 : 0);
  }
}

TEST(GroupPlan, AGroupWithNoCheckpointTakesItsWorkToAQuickerMachine) {
  Cluster cluster(1, 2, 7, 100s);
  cluster.steps_between_cuts = 100000;
  cluster.machines["m1"].speed = 0.4;
  const Instant slows = cluster.now + 260s;
  cluster.run([&] { cluster.machines["m1"].speed = cluster.now < slows ? 0.4 : 0.1; });
  const GroupTally tally = cluster.plan->tally().groups;
  EXPECT_EQ(tally.moved, 1U);
  EXPECT_EQ(tally.tasks_rerun, 0U);
}

TEST(GroupPlan, ALaggingGroupWhoseTasksTakeNoCpuHasTimeToSaveThem) {
  Cluster cluster(1, 2, 2, 30s);
  cluster.steps_between_cuts = 100000;
  for (auto& [name, machine] : cluster.machines) machine.cpu_share = 0.001;
  cluster.machines["m0"].speed = 1000;
  cluster.machines["m1"].speed = 300;
  cluster.run();
  const GroupTally tally = cluster.plan->tally().groups;
  EXPECT_EQ(tally.moved, 1U);
  EXPECT_EQ(tally.tasks_rerun, 0U);
}

TEST(GroupPlan, BatchesGrowWithTheCrew) {
  Cluster cluster(1, 500, 6000, 1s);
  cluster.run();
  EXPECT_GE(cluster.largest_batch, 6U);
}

TEST(GroupPlan, LeavesOutAMachineThatIsUnfitOrOfAnotherKind) {
  Cluster cluster(1, 4, 12, 10s);
  cluster.machines["m1"].identity = "other";
  cluster.machines["m2"].trouble = Trouble::unfit;
  EXPECT_LT(cluster.run(), 70);
  EXPECT_EQ(cluster.plan->failure(), "");
}

TEST(GroupPlan, GivesUpAGroupThatFailsWhereverItRuns) {
  Cluster cluster(1, 3, 3, 10s);
  for (auto& [name, machine] : cluster.machines) machine.trouble = Trouble::crashed;
  EXPECT_LT(cluster.run(), 5);
  EXPECT_NE(cluster.plan->failure(), "");
}

TEST(GroupPlan, KeepsManyMachinesBusyWhileOneFallsSilentEveryTenSeconds) {
  Cluster cluster(1, 250, 1000, 22s);
  double speeds = 0;
  for (int index = 0; auto& [name, machine] : cluster.machines)
    speeds += machine.speed = 0.7 + 0.0016 * index++;
  const double seconds = cluster.run([&] {
    if (cluster.now.time_since_epoch() % 10s == 0s) cluster.kill(cluster.any(), 3s, 1h);
  });
  const double efficiency = 1000 * 22 / speeds / seconds;
  EXPECT_GT(efficiency, 0.7);
}

}  // namespace
}  // namespace troth::keeper::pretend
