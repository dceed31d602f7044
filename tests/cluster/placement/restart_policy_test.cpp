// One job's attempts on seeded machines, with faults of its own, of some machines, or that pass.
#include "keeper/rules/restart_policy.hpp"

#include <gtest/gtest.h>

#include <random>

namespace troth::keeper::restarts {
namespace {

using namespace std::chrono_literals;
using Step = RestartPolicy::Step;

// Plays the coordinator's part around the policy.
class Trial {
 public:
  // What a machine reports in an attempt.
  using Fault = std::function<Verdict(const std::string& machine)>;

  Trial(unsigned seed, std::size_t machines)
      : dice_(seed),
        placement_(static_cast<std::uint32_t>(below(machines + 1)), true, now),
        untaught_(placement_) {
    for (std::size_t index = 0; index < machines; ++index) benches_["m" + std::to_string(index)];
  }

  std::size_t below(std::size_t limit) { return dice_() % limit; }

  // Returns the job's state at its end, or after a day.
  std::string run(const Fault& fault) {
    for (const Instant end = now + 24h; now < end; now += 100ms + 300ms * below(10)) {
      RestartPolicy::Facts facts{.now = now, .fleet = fleet(), .restored = has_checkpoint};
      facts.working = choose(facts.fleet);
      if (facts.working.empty()) continue;
      ++attempts;
      hear(fault, facts);
      if (facts.findings.empty()) return "done";
      const RestartPolicy::Decision decision = decide_after_waiting(facts);
      if (decision.step == Step::fail) return "failed";
      if (decision.step == Step::restart_from_root) has_checkpoint = false;
      if (!decision.sits_out.empty()) benches_.at(decision.sits_out).strike(now, decision.bench);
      EXPECT_NE(decision.reason, "");
      EXPECT_LT(decision.delay, 15s);
      now += decision.delay;
      if (changes_coordinator) change_coordinator();
    }
    return "running";
  }

  Instant now = Instant() + 1h;
  JobRecord record;
  bool has_checkpoint = false;
  bool changes_coordinator = false;  // after each attempt
  unsigned attempts = 0;
  std::size_t width = 0;  // of the latest attempt

 private:
  [[nodiscard]] Fleet fleet() const {
    Fleet all;
    for (const auto& [name, bench] : benches_) all.push_back({name, true, bench.holds(now)});
    return all;
  }

  void change_coordinator() {
    record.lessons = nullptr;
    Lessons written(record.lessons, Lessons::Use::write, now);
    policy_->list(written);
    record = Json::parse(to_text(record));
    placement_ = untaught_;
    policy_ = std::make_unique<RestartPolicy>(record, placement_);
    Lessons read(record.lessons, Lessons::Use::read, now);
    policy_->list(read);
  }

  Names choose(const Fleet& all) {
    Bid bid{.has_run = attempts > 0};
    placement_.ask(bid, all, Placement::usually_acceptable(all), now);
    if (bid.acceptable->size() < bid.least) return {};
    last_ = choose_machines(last_, *bid.acceptable, bid.most);
    width = last_.size();
    return last_;
  }

  void hear(const Fault& fault, RestartPolicy::Facts& facts) {
    std::size_t started = 0;
    for (const std::string& name : facts.working) {
      const Verdict verdict = fault(name);
      if (verdict.trouble != Trouble::none) facts.findings.push_back({name, verdict});
      started += verdict.trouble != Trouble::no_start ? 1 : 0;
    }
    std::ranges::shuffle(facts.findings, dice_);
    std::ranges::stable_sort(facts.findings, {}, [](const Finding& each) { return each.verdict.trouble; });
    facts.some_started = started > 0;
    facts.all_started = started == facts.working.size();
    if (!facts.all_started) return;
    record.start_seconds = 1;
    (void)placement_.faults().note_start();
  }

  RestartPolicy::Decision decide_after_waiting(RestartPolicy::Facts facts) {
    policy_->note_attempt();
    if (RestartPolicy::Decision first = policy_->decide(facts); first.step != Step::wait) return first;
    facts.now = now += 1s;
    return policy_->decide(facts);
  }

  std::mt19937 dice_;
  Placement placement_;
  const Placement untaught_;
  std::unique_ptr<RestartPolicy> policy_ = std::make_unique<RestartPolicy>(record, placement_);
  std::map<std::string, Bench, NaturalOrder> benches_;
  Names last_;
};

Verdict verdict_of(Trouble trouble) { return {trouble, "it went wrong", "m0"}; }

TEST(RestartPolicy, FaultsThatPassWithinMinutesNeverFailAJobThatHasRun) {
  const std::vector<Verdict> passing{verdict_of(Trouble::damaged),
                                     verdict_of(Trouble::no_start),
                                     verdict_of(Trouble::no_input),
                                     verdict_of(Trouble::bad_part),
                                     verdict_of(Trouble::unfit),
                                     verdict_of(Trouble::unreachable),
                                     {Trouble::exited, "it was killed", signalled},
                                     {Trouble::bad_part, "a task diverged", whole_checkpoint}};
  for (unsigned seed = 0; seed < 400 && !HasFailure(); ++seed) {
    Trial trial(seed, 1 + seed % 7);
    trial.record.start_seconds = 1;
    const Instant until = trial.now + 1s * trial.below(540);
    const std::size_t first = trial.below(passing.size());
    const std::size_t kinds = 1 + trial.below(passing.size());
    const auto fault = [&](const std::string&) {
      return trial.now < until ? passing[(first + trial.below(kinds)) % passing.size()] : Verdict();
    };
    EXPECT_EQ(trial.run(fault), "done") << seed;
    EXPECT_LT(trial.now, until + 20s) << seed;
  }
}

TEST(RestartPolicy, AJobEndsWithoutAMachineOnWhichItAlwaysFails) {
  for (const Trouble trouble : {Trouble::damaged, Trouble::crashed, Trouble::no_start, Trouble::no_input,
                                Trouble::unfit, Trouble::exited, Trouble::stalled, Trouble::unreachable}) {
    for (unsigned seed = 0; seed < 100 && !HasFailure(); ++seed) {
      SCOPED_TRACE(testing::Message() << "trouble " << static_cast<int>(trouble) << ", seed " << seed);
      Trial trial(seed, 2 + seed % 9);
      EXPECT_EQ(trial.run([&](const auto& name) { return name == "m0" ? verdict_of(trouble) : Verdict(); }),
                "done");
      EXPECT_LE(trial.attempts, 4U);
    }
  }
}

TEST(RestartPolicy, AJobThatFailsWhereverItRunsIsFailedSoon) {
  for (const Trouble trouble : {Trouble::failed, Trouble::no_memory, Trouble::crashed, Trouble::no_start,
                                Trouble::exited, Trouble::stalled}) {
    for (unsigned seed = 0; seed < 100 && !HasFailure(); ++seed) {
      SCOPED_TRACE(testing::Message() << "trouble " << static_cast<int>(trouble) << ", seed " << seed);
      Trial trial(seed, 1 + seed % 40);
      trial.has_checkpoint = trouble == Trouble::no_memory;
      EXPECT_EQ(trial.run([&](const std::string&) { return verdict_of(trouble); }), "failed");
      EXPECT_LE(trial.attempts, 35U);
      EXPECT_FALSE(trial.has_checkpoint);
    }
  }
}

TEST(RestartPolicy, OneThatIsRebuiltFromTheRecordDecidesAsTheFirstWould) {
  const std::vector<Verdict> verdicts{
      verdict_of(Trouble::damaged),     verdict_of(Trouble::no_memory),
      verdict_of(Trouble::crashed),     verdict_of(Trouble::no_start),
      verdict_of(Trouble::unfit),       verdict_of(Trouble::stalled),
      verdict_of(Trouble::unreachable), {Trouble::exited, "it was killed", signalled}};
  const auto story = [&](unsigned seed, bool changes_coordinator) {
    Trial trial(seed, 1 + seed % 7);
    trial.changes_coordinator = changes_coordinator;
    const Instant until = trial.now + 15min;
    const std::size_t first = trial.below(verdicts.size());
    std::vector<std::pair<Instant, std::string>> runs;
    const std::string state = trial.run([&](const std::string& machine) {
      runs.emplace_back(trial.now, machine);
      return trial.now < until && machine != "m5"
                 ? verdicts[(first + trial.below(1 + seed % 3)) % verdicts.size()]
                 : Verdict();
    });
    return std::pair(state, runs);
  };
  for (unsigned seed = 0; seed < 300; ++seed) ASSERT_TRUE(story(seed, true) == story(seed, false)) << seed;
}

class OneDecision : public testing::Test {
 protected:
  RestartPolicy::Decision decide(Trouble trouble) {
    facts.findings = {{"m1", verdict_of(trouble)}};
    return policy.decide(facts);
  }

  RestartPolicy::Facts facts{.fleet = {{"m0", true}, {"m1", true}, {"m2", true}}, .working = {"m0", "m1"}};
  JobRecord record;
  Placement placement{0, true, facts.now};
  RestartPolicy policy{record, placement};
};

TEST_F(OneDecision, AnErrorCountsOnlyOnceEveryMachineHasCheckedItsProgram) {
  facts.unaudited = "m0";
  EXPECT_EQ(decide(Trouble::failed).step, Step::audit);
  facts.lost = "m0";
  EXPECT_EQ(decide(Trouble::failed).reason, "m0 was lost");
  facts.unaudited = "";
  EXPECT_EQ(decide(Trouble::failed).step, Step::fail);
}

TEST_F(OneDecision, ANodeThatDiesBesideALostMachineIsNotHeldAgainstTheJob) {
  facts.lost = "m0";
  EXPECT_EQ(decide(Trouble::exited).reason, "m0 was lost");
  EXPECT_EQ(record.exits_since_checkpoint, 0U);
}

TEST_F(OneDecision, KilledChildrenFailAJobThatAdvancesOnlyIfOneTaskLosesThemAll) {
  const auto lose_child = [&](const std::string& machine, const std::string& task) {
    policy.note_checkpoint();
    (void)placement.faults().note_progress();
    facts.findings = {{machine, {Trouble::exited, "it was killed", std::string(child_of) + task}}};
    return policy.decide(facts).step;
  };
  for (int round = 1; round < 20; ++round) {
    for (int other = 0; other < 10; ++other)
      ASSERT_EQ(lose_child("m1", std::to_string(10 * round + other)), Step::restart);
    ASSERT_EQ(lose_child("m0", "habit"), Step::restart);
  }
  EXPECT_LE(record.crashes.size(), 32U);
  EXPECT_EQ(lose_child("m0", "habit"), Step::restart);  // it has yet to fail on another machine
  EXPECT_EQ(lose_child("m1", "habit"), Step::fail);
}

TEST_F(OneDecision, DeathsOnAMachineAddUpThroughChangesOfCoordinatorUntilACheckpoint) {
  const auto is_suspect_after_death = [&] {
    Placement fresh{0, true, facts.now};
    facts.findings = {{"m1", {Trouble::exited}}};
    EXPECT_EQ(RestartPolicy(record, fresh).decide(facts).step, Step::restart);
    record = Json(record);
    return fresh.faults().is_suspect("m1");
  };
  EXPECT_FALSE(is_suspect_after_death());
  EXPECT_FALSE(is_suspect_after_death());
  EXPECT_TRUE(is_suspect_after_death());
  policy.note_checkpoint();
  EXPECT_FALSE(is_suspect_after_death());
}

TEST_F(OneDecision, NobodyIsBlamedForALinkWhileAMachineMayBeDead) {
  EXPECT_EQ(decide(Trouble::unreachable).step, Step::wait);
  facts.now += 1min;
  facts.has_suspect = true;
  EXPECT_EQ(decide(Trouble::unreachable).step, Step::wait);
  facts.has_suspect = false;
  EXPECT_EQ(decide(Trouble::unreachable).sits_out, "m0");
}

TEST_F(OneDecision, AJobLacksMemoryOnlyOnAllItsMachinesAndFromItsRoot) {
  facts.restored = facts.is_narrow_trunk = true;
  EXPECT_EQ(decide(Trouble::no_memory).step, Step::restart_wide);
  facts.is_narrow_trunk = false;
  EXPECT_EQ(decide(Trouble::no_memory).step, Step::restart_on_more);
  facts.working.emplace_back("m2");
  EXPECT_EQ(decide(Trouble::no_memory).step, Step::restart_from_root);
  facts.restored = false;
  EXPECT_EQ(decide(Trouble::no_memory).step, Step::fail);
}

TEST_F(OneDecision, ADriversJobKeepsItsCheckpointWhileThatMayYetBeLoaded) {
  record.submission.driven = facts.restored = true;
  facts.working.emplace_back("m2");
  const auto diverge = [&] {
    facts.findings = {{"m1", {Trouble::bad_part, "a task diverged", whole_checkpoint}}};
    return policy.decide(facts).step;
  };
  EXPECT_EQ(diverge(), Step::restart_when_changed);
  Duration waited{};
  for (int tries = 0; tries < 100; ++tries) {
    const RestartPolicy::Decision decision = decide(Trouble::no_memory);
    EXPECT_EQ(decision.step, Step::restart_when_changed);
    waited += decision.delay;
  }
  EXPECT_GT(waited, 5h);
  facts.now += waited;
  EXPECT_EQ(diverge(), Step::restart_from_root);
}

TEST_F(OneDecision, ADriversJobWaitsForTheMachinesThatItsCheckpointNeeds) {
  facts.restored = true;
  facts.fleet.back().up = false;
  for (const bool is_driven : {false, true}) {
    record.submission.driven = is_driven;
    EXPECT_EQ(decide(Trouble::no_memory).step, Step::restart_on_more);
    Bid bid{.has_run = true};
    placement.ask(bid, facts.fleet, Placement::usually_acceptable(facts.fleet), facts.now + 1h);
    EXPECT_EQ(bid.least, is_driven ? 3U : 2U);
  }
}

}  // namespace
}  // namespace troth::keeper::restarts
