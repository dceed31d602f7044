// Generated queues of sound and faulty jobs, on machines that fail in generated ways.
#include "keeper/rules/placement.hpp"

#include <gtest/gtest.h>

#include <random>

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

enum class Kind { sound, never_starts, crashes, dies, large, count };

struct Job {
  Kind kind;
  std::uint32_t most;
  std::size_t fits_on;
  bool saves;
  Placement placement;
  Placement::Choice attempt;
  Instant verdict_at;
  Instant since;
  unsigned attempts = 0;
  std::uint32_t failures = 0;
  std::string state = "queued";
};

struct Host {
  bool up = true;
  bool full = false;
  Bench bench;
};

// Plays the coordinator's part around the placements, in steps of a second.
class World {
 public:
  explicit World(unsigned seed) : random_(seed) {
    for (std::size_t count = 1 + below(6); count > 0; --count) hosts_["m" + std::to_string(count)];
    for (std::size_t count = 1 + below(10); count > 0; --count) {
      const auto kind = static_cast<Kind>(below(static_cast<std::size_t>(Kind::count)));
      const auto most = static_cast<std::uint32_t>(below(4));
      const std::size_t fits_on = kind == Kind::large ? 2 + below(4) : 1;
      const bool saves = below(2) == 0;
      jobs.push_back({kind, most, fits_on, saves, Placement(most, saves, now_)});
    }
  }

  void run(Duration time, bool with_faults) {
    for (const Instant end = now_ + time; now_ < end && !std::ranges::all_of(jobs, is_over); now_ += 1s) {
      if (with_faults && below(10) == 0) {
        Host& host = std::next(hosts_.begin(), static_cast<std::ptrdiff_t>(below(hosts_.size())))->second;
        bool& flag = below(2) == 0 ? host.up : host.full;
        flag = !flag;
      }
      for (Job& job : jobs) judge(job);
      schedule();
    }
  }

  // All but `left_full`, unless that is the only one.
  void mend(const std::string& left_full) {
    for (auto& [name, host] : hosts_) {
      host.up = true;
      host.full = name == left_full && hosts_.size() > 1;
    }
  }

  [[nodiscard]] bool fits(const Job& job) const {
    return job.fits_on <= std::min<std::size_t>(hosts_.size(), job.most == 0 ? hosts_.size() : job.most);
  }

  std::vector<Job> jobs;

 private:
  static bool is_over(const Job& job) { return has_ended(job.state); }
  std::size_t below(std::size_t limit) { return random_() % limit; }

  [[nodiscard]] Fleet fleet() const {
    Fleet fleet;
    for (const auto& [name, host] : hosts_) fleet.push_back({name, host.up, host.bench.holds(now_)});
    return fleet;
  }

  static Names working(const Job& job) {
    return {job.attempt.machines.begin(), job.attempt.machines.begin() + job.attempt.working};
  }

  void schedule() {
    const Fleet all = fleet();
    std::vector<Bid> bids;
    for (const Job& job : jobs) {
      Bid& bid = bids.emplace_back(Bid{.job = std::to_string(bids.size()),
                                       .gives_way = job.saves,
                                       .has_run = job.attempts > 0,
                                       .since = job.since});
      if (is_over(job)) {
        bid.stance = Bid::Stance::rests;
      } else if (job.attempt.working > 0) {
        bid.stance = Bid::Stance::runs;
        bid.machines = working(job);
      } else {
        job.placement.ask(bid, all, Placement::usually_acceptable(all), now_);
        job.placement.claim(bid);
      }
    }
    Names names;
    for (const Standing& machine : all) names.push_back(machine.name);
    for (std::size_t index = 0; const Grant& grant : allot(names, bids)) follow(jobs[index++], grant, all);
  }

  void follow(Job& job, const Grant& grant, const Fleet& all) {
    if (grant.action == Grant::Action::start) {
      job.attempt = job.placement.choose(all, grant.machines);
      ++job.attempts;
      job.since = now_;
      job.verdict_at = now_ + 1s * below(8);
    } else if (grant.action == Grant::Action::wait) {
      job.placement.step_aside();
    } else if (grant.action == Grant::Action::give_way) {
      job.attempt = {};
      job.since = now_;
    }
  }

  void judge(Job& job) {
    if (job.attempt.working == 0) return;
    const Names machines = job.attempt.machines;
    const auto full = std::ranges::find_if(machines, [&](const auto& name) { return hosts_[name].full; });
    if (full != machines.end()) {
      hosts_[*full].bench.strike(now_, 5s);
      job.placement.note_unfit(*full);
    } else if (std::ranges::all_of(machines, [&](const auto& name) { return hosts_[name].up; })) {
      if (now_ < job.verdict_at) return;
      job.state = outcome(job, machines[below(job.attempt.working)]);
    }
    if (full == machines.end() || !job.placement.has_preference())
      job.placement.prefer(machines, job.attempt.working);
    job.attempt = {};
    job.since = now_;
  }

  std::string outcome(Job& job, const std::string& machine) {
    FaultRecord& faults = job.placement.faults();
    const Names candidates = job.placement.candidates(fleet());
    if (job.kind == Kind::never_starts)
      return faults.note_failed_start({machine}, candidates) ? "failed" : "running";
    if (job.kind == Kind::crashes)
      return faults.note_crash("task", ++job.failures, machine, candidates) ? "failed" : "running";
    if (job.kind == Kind::dies)
      return faults.note_death(++job.failures, machine, candidates) ? "failed" : "running";
    if (job.attempt.working >= job.fits_on) return "done";
    return job.placement.note_no_memory(job.attempt.working, fleet(), now_) ? "running" : "failed";
  }

  std::mt19937 random_;
  Instant now_ = Instant() + 1h;
  std::map<std::string, Host, NaturalOrder> hosts_;
};

void expect_ended(const World& world, const Job& job) {
  const bool is_sound = job.kind == Kind::sound || (job.kind == Kind::large && world.fits(job));
  EXPECT_EQ(job.state, is_sound ? "done" : "failed") << "kind " << static_cast<int>(job.kind) << " on "
                                                     << job.most << " after " << job.attempts << " attempts";
}

TEST(Placement, OnceFaultsStopEveryJobEndsAsItWouldHaveWithNone) {
  for (unsigned seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed);
    world.run(2min, seed % 4 != 0);
    world.mend("");
    world.run(1h, false);
    for (const Job& job : world.jobs) expect_ended(world, job);
  }
}

TEST(Placement, ADiskThatStaysFullHoldsUpOnlyJobsThatNeedItsMachinesMemory) {
  for (unsigned seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(seed);
    world.run(1s * (seed % 100), true);
    world.mend("m2");
    world.run(1h, false);
    for (const Job& job : world.jobs) {
      if (job.kind != Kind::large) expect_ended(world, job);
    }
  }
}

TEST(Placement, PatienceLastsTenMinutesFromTheFirstNeedSinceTheJobAdvanced) {
  const Instant first = Instant() + 1h;
  Placement placement(0, true, Instant());
  EXPECT_TRUE(placement.is_patient(first));
  EXPECT_TRUE(placement.is_patient(first + 9min));
  EXPECT_FALSE(placement.is_patient(first + 11min));
  placement.note_fit({"m0"});
  EXPECT_TRUE(placement.is_patient(first + 12min));
}

TEST(Placement, AMachineThatWasUnfitIsTriedAgainBeforeAJobIsBlamedButNotForEver) {
  const Instant first = Instant() + 1h;
  const Fleet fleet{{"m0", true}, {"m1", true}};
  Placement placement(0, true, first);
  for (const auto& [after, waits] : {std::pair{0min, true}, {9min, true}, {11min, false}}) {
    placement.note_unfit("m1");
    ASSERT_TRUE(placement.faults().note_crash("task", 3, "m0", placement.candidates(fleet)));
    ASSERT_EQ(placement.awaits_sound_machine(fleet, first + after), waits);
    EXPECT_EQ(placement.accepted_of(fleet, Placement::usually_acceptable(fleet))->front(),
              waits ? "m1" : "m0");
  }
}

TEST(Placement, WaitsForAMachineUnlessItWasLongGoneAtSubmission) {
  const Instant submitted = Instant() + 1h;
  for (const auto& [down_for, waits] : {std::pair{9min, true}, {11min, false}}) {
    Placement placement(0, true, submitted);
    const Fleet fleet{{"m0", true}, {.name = "m1", .down_since = submitted - down_for}};
    EXPECT_EQ(placement.note_no_memory(1, fleet, submitted + 1h), waits);
  }
}

}  // namespace
}  // namespace troth::keeper
