// The rules by which jobs share machines, on examples and on generated streams of jobs.
#include "keeper/rules/allotment.hpp"

#include <gtest/gtest.h>

#include <random>

#include "keeper/coordinator/machines/turn.hpp"

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;
using Action = Grant::Action;

Names machines(std::size_t first, std::size_t end) {
  Names names;
  while (first < end) names.push_back("m" + std::to_string(first++));
  return names;
}

Bid waiting(std::string job, std::int32_t priority, std::size_t least, std::size_t most, std::size_t of = 4) {
  return {.job = std::move(job),
          .priority = priority,
          .acceptable = std::make_shared<const Names>(machines(0, of)),
          .least = least,
          .most = most};
}

Bid running(std::string job, std::int32_t priority, Names on) {
  return {.job = std::move(job),
          .priority = priority,
          .stance = Bid::Stance::runs,
          .machines = std::move(on),
          .since = Instant() + 1s};
}

TEST(Allotment, AnUrgentJobTakesIdleMachinesFirstAndThenThoseOfTheLastJob) {
  std::vector bids{waiting("urgent", 1, 1, 1), running("a", 0, {"m0"}), running("b", 0, {"m1", "m2"})};
  EXPECT_EQ(allot(machines(0, 4), bids)[0].machines, Names{"m3"});
  bids[0].most = 2;
  const std::vector<Grant> grants = allot(machines(0, 4), bids);
  EXPECT_EQ(grants[0].jobs, Names{"b"});
  EXPECT_EQ(grants[1].action, Action::none);
  EXPECT_EQ(grants[2].action, Action::give_way);
}

TEST(Allotment, AJobThatHasLentItsMachinesTakesAllBackFromOneThatRunsOrHasJustStopped) {
  std::vector bids{waiting("lender", 0, 1, 4), running("borrower", 0, machines(0, 4))};
  bids[0].lent_since = Instant();
  EXPECT_EQ(allot(machines(0, 4), bids)[1].machines, machines(0, 4));
  bids[1].stance = Bid::Stance::rests;
  bids[1].claims = true;
  EXPECT_EQ(allot(machines(0, 4), bids)[0].machines, machines(0, 4));
}

TEST(Allotment, ALaterJobFillsIdleMachinesOnlyUntilAnEarlierOneCanStart) {
  std::vector bids{running("long", 0, machines(0, 3)), waiting("wide", 0, 4, 4), waiting("small", 0, 1, 1)};
  EXPECT_EQ(allot(machines(0, 4), bids)[1].jobs, Names{"long"});
  EXPECT_EQ(allot(machines(0, 4), bids)[2].machines, Names{"m3"});
  bids[2].gives_way = false;
  EXPECT_EQ(allot(machines(0, 4), bids)[2].jobs, Names{"wide"});
  bids[2] = running("small", 0, {"m3"});
  EXPECT_EQ(allot(machines(0, 4), bids)[2].action, Action::none);
  bids.erase(bids.begin());
  EXPECT_EQ(allot(machines(0, 4), bids)[1].action, Action::give_way);
  bids[0].since = Instant() + 2s;  // it has lost a machine since the other began
  EXPECT_EQ(allot(machines(0, 4), bids)[1].action, Action::none);
}

TEST(Allotment, JobsThatLastRanOnTheSameMachinesDoNotWaitForEachOther) {
  std::vector bids{waiting("a", 0, 2, 5, 5), waiting("b", 0, 1, 5, 5), running("c", 0, {"m3"}),
                   waiting("d", 0, 1, 5, 5)};
  bids[0].machines = machines(0, 2);
  bids[1].machines = machines(0, 4);
  bids[0].claims = bids[1].claims = true;
  const std::vector<Grant> grants = allot(machines(0, 5), bids);
  EXPECT_EQ(grants[0].machines, (Names{"m0", "m1", "m4"}));
  EXPECT_EQ(grants[1].machines, Names{"m2"});
  EXPECT_EQ(grants[3].action, Action::wait);
}

TEST(Growth, MustRepayARestartThatIsNotCheap) {
  EXPECT_EQ(least_to_grow_to({32, 1s, 2s, 2s}), 33);
  EXPECT_EQ(least_to_grow_to({32, 1s, 500ms, 1h}), std::nullopt);
  EXPECT_EQ(least_to_grow_to({32, 1s, 1h, 1h, 2s}), std::nullopt);
  EXPECT_EQ(least_to_grow_to({1000, 30s, 11min, 11min}), 1101);
}

TEST(Growth, MustPayBeforeTheNextLossWouldBringTheMachines) {
  EXPECT_EQ(least_to_grow_to({9, 500ms, 5s, 1h, 1h, 10s}), 12);
  EXPECT_EQ(least_to_grow_to({9, 500ms, 5s, 1h, 1h, 30s}), 10);
  EXPECT_EQ(least_to_grow_to({2, 500ms, 5s, 1h, 1h, 10s}), 3);
}

// Plays the coordinator's part, in steps of a second. A job that gives way takes one to stop.
class Stream {
 public:
  struct Entry {
    Bid bid;
    std::size_t least;
    std::uint64_t sequence;
    std::int64_t work;  // in seconds of one machine
    std::uint32_t checkpoints = 0;
  };

  explicit Stream(unsigned seed) : random_(seed), all_(machines(0, 1 + below(8))) {}

  std::size_t below(std::size_t limit) { return random_() % limit; }

  void submit(std::int32_t priority, std::size_t work) {
    const std::size_t least = 1 + below(all_.size());
    Bid bid = waiting(std::to_string(++sequence_), priority, least, least + below(all_.size() - least + 1),
                      all_.size());
    bid.gives_way = below(5) != 0;
    const auto place =
        std::ranges::find_if(jobs, [&](const Entry& other) { return other.bid.priority < priority; });
    jobs.insert(place, {bid, least, sequence_, static_cast<std::int64_t>(work)});
  }

  void step() {
    now_ += 1s;
    std::vector<Entry*> ranked;
    for (Entry& job : jobs)
      ranked.insert(job.sequence == turn_.holder() ? ranked.begin() : ranked.end(), &job);
    std::vector<Bid> bids;
    for (const Entry* job : ranked) {
      bids.push_back(job->bid);
      if (job->sequence == turn_.holder()) bids.back().priority = INT32_MAX;
    }
    const std::vector<Grant> grants = allot(all_, bids);
    check(bids, grants);
    std::vector<Turn::Rival> rivals;
    for (std::size_t index = 0; Entry * job : ranked) {
      follow(*job, grants[index++]);
      rivals.push_back(
          {job->sequence, job->bid.priority, job->bid.stance == Bid::Stance::waits, job->checkpoints});
    }
    turn_.note(rivals, sequence_, now_);
    has_had_turn = has_had_turn || turn_.holder() != 0;
    std::erase_if(jobs, [](const Entry& job) { return job.work <= 0; });
  }

  std::vector<Entry> jobs;
  bool has_had_turn = false;

 private:
  void check(const std::vector<Bid>& bids, const std::vector<Grant>& grants) const {
    std::set<std::string> used;
    for (std::size_t index = 0; index < bids.size(); ++index) {
      const Bid& bid = bids[index];
      for (const std::string& name : bid.stance == Bid::Stance::runs ? bid.machines : grants[index].machines)
        EXPECT_TRUE(used.insert(name).second) << name << " has two jobs";
      if (grants[index].action == Action::start) {
        EXPECT_EQ(std::clamp(grants[index].machines.size(), bid.least, bid.most),
                  grants[index].machines.size());
      } else if (grants[index].action == Action::give_way) {
        EXPECT_TRUE(bid.gives_way);
        EXPECT_LT(&*std::ranges::find(bids, grants[index].jobs.at(0), &Bid::job), &bid);
      }
    }
    const auto is_in_the_way = [](const Bid& bid) {
      return bid.stance == Bid::Stance::runs && !bid.gives_way;
    };
    if (bids.size() > 1 && bids[0].priority > bids[1].priority && grants[0].action == Action::wait &&
        std::ranges::none_of(bids, is_in_the_way)) {
      EXPECT_GE(grants[0].available, bids[0].least) << "nothing gives way to the most urgent job";
    }
    const auto is_changing = [](const Grant& grant) {
      return grant.action == Action::give_way || grant.action == Action::grow;
    };
    for (std::size_t index = 0; index < bids.size() && std::ranges::none_of(grants, is_changing); ++index) {
      if (grants[index].action == Action::wait && bids[index].gives_way) {
        EXPECT_GT(bids[index].least, all_.size() - used.size()) << "it waits beside enough idle machines";
      }
    }
  }

  void follow(Entry& job, const Grant& grant) const {
    Bid& bid = job.bid;
    bid.claims = grant.action == Action::give_way || grant.action == Action::grow;
    if (bid.claims) {
      bid.stance = Bid::Stance::waits;
      bid.least = job.least;
      bid.since = now_;
    } else if (grant.action == Action::start) {
      bid.stance = Bid::Stance::runs;
      bid.machines = grant.machines;
      bid.least = grant.machines.size() + 1;
      bid.has_run = true;
      bid.since = now_;
    } else if (grant.action == Action::none) {
      job.work -= std::ssize(bid.machines);
      ++job.checkpoints;
    }
  }

  std::mt19937 random_;
  const Names all_;
  Instant now_;
  std::uint64_t sequence_ = 0;
  Turn turn_;
};

TEST(Allotment, EveryJobEndsBehindAnEndlessStreamOfOthers) {
  constexpr std::uint64_t early_jobs = 6;
  for (unsigned seed = 0; seed < 200 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Stream stream(seed);
    const std::size_t priorities = 1 + seed % 4;
    for (std::uint64_t count = 0; count < early_jobs; ++count)
      stream.submit(static_cast<std::int32_t>(stream.below(priorities)), 1 + stream.below(150));
    const auto is_early = [](const Stream::Entry& job) { return job.sequence <= early_jobs; };
    const auto urgency = static_cast<std::int32_t>(priorities == 1 ? 0 : priorities);
    for (Duration time{}; time < 6h && std::ranges::any_of(stream.jobs, is_early) && !HasFailure();
         time += 1s) {
      while (stream.jobs.size() < 2 * early_jobs) stream.submit(urgency, 1 + stream.below(40));
      stream.step();
    }
    EXPECT_TRUE(std::ranges::none_of(stream.jobs, is_early));
  }
}

TEST(Allotment, AnUrgentJobDoesNotStartOnTheGroupsOfAJobThatIsBetweenAttempts) {
  const Names machines{"m0", "m1"};
  const auto all = std::make_shared<const Names>(machines);
  for (const bool has_groups : {false, true}) {
    const std::vector<Grant> grants =
        allot(machines, {{.job = "urgent", .priority = 5, .acceptable = all, .most = 2},
                         {.job = "sweep",
                          .acceptable = all,
                          .most = 2,
                          .machines = machines,
                          .claims = true,
                          .has_groups = has_groups,
                          .has_run = true}});
    EXPECT_EQ(grants[has_groups ? 1 : 0].machines, machines);
    EXPECT_EQ(grants[has_groups ? 0 : 1].action, Grant::Action::wait);
  }
}

TEST(Allotment, NoJobStartsBesideAGroupWhoseTrunkAvoidsThatMachine) {
  const Names machines{"m0", "m1"};
  const std::vector<Grant> grants =
      allot(machines, {{.job = "sweep",
                        .acceptable = std::make_shared<const Names>(Names{"m0"}),
                        .most = 1,
                        .machines = machines,
                        .claims = true,
                        .has_groups = true,
                        .has_run = true},
                       {.job = "next", .acceptable = std::make_shared<const Names>(machines), .most = 1}});
  EXPECT_EQ(grants[0].machines, Names{"m0"});
  EXPECT_EQ(grants[1].action, Grant::Action::wait);
}

TEST(Allotment, UrgentJobsThatWereThereAllAlongAreNeverInterruptedForATurn) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    Stream stream(seed);
    for (const std::int32_t priority : {0, 0, 5, 5, 9}) stream.submit(priority, 5000);
    while (!stream.jobs.empty() && !HasFailure()) stream.step();
    EXPECT_FALSE(stream.has_had_turn);
  }
}

}  // namespace
}  // namespace troth::keeper
