#include "keeper/rules/final_cut.hpp"

#include <gtest/gtest.h>

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;
using Step = FinalCut::Step;

FinalCut::Facts running_at(Duration time, Duration at_stake = 1s) {
  return {.now = Instant() + time, .has_worked = true, .at_stake = at_stake + time, .settled_epoch = 4};
}

TEST(FinalCut, TheCutOfAPauseThatWasCalledOffIsNotFinal) {
  const Demand demand;
  FinalCut cut;
  FinalCut::Facts facts{.has_worked = true, .settled_epoch = 4};
  EXPECT_EQ(cut.decide(&demand, facts), FinalCut::Step::pause);
  EXPECT_EQ(cut.decide(nullptr, facts), FinalCut::Step::go_on);
  EXPECT_EQ(cut.decide(&demand, facts), FinalCut::Step::pause);
  EXPECT_FALSE(cut.ends_with(5, 5));
  facts.settled_epoch = 5;
  EXPECT_EQ(cut.decide(&demand, facts), FinalCut::Step::pause);
  EXPECT_FALSE(cut.ends_with(5, 5));
  EXPECT_TRUE(cut.ends_with(6, 5));
}

TEST(FinalCut, OnlyACutThatBeganAfterThePauseEndsTheAttempt) {
  FinalCut cut;
  EXPECT_FALSE(cut.ends_with(4, -1));
  const Demand demand;
  EXPECT_EQ(cut.decide(&demand, running_at(0s)), Step::pause);
  EXPECT_FALSE(cut.ends_with(5, -1));
  EXPECT_FALSE(cut.ends_with(5, 3));
  EXPECT_FALSE(cut.ends_with(5, 6));
  EXPECT_TRUE(cut.ends_with(6, 6));
  EXPECT_TRUE(cut.ends_with(7, 6));
  EXPECT_EQ(cut.decide(nullptr, running_at(1s)), Step::go_on);
  EXPECT_FALSE(cut.ends_with(6, 6));
}

TEST(FinalCut, WaitsForAsLongAsTheWorkAtStakeTookWithinBounds) {
  const Demand demand;
  for (const auto& [at_stake, patience] : {std::pair{0s, 2s}, {9s, 9s}, {9000s, 30s}}) {
    FinalCut cut;
    EXPECT_EQ(cut.decide(&demand, running_at(0s, at_stake)), Step::pause);
    EXPECT_EQ(cut.decide(&demand, running_at(patience - 1ms, at_stake)), Step::pause);
    EXPECT_EQ(cut.decide(&demand, running_at(patience, at_stake)), Step::stop);
  }
}

TEST(FinalCut, AnAttemptThatNeedNotGoWorksOnUntilItsNextCheckpoint) {
  const Demand demand{.delay = 1s, .patience = 10s, .forced = false};
  FinalCut cut;
  EXPECT_EQ(cut.decide(&demand, running_at(0s)), Step::go_on);
  EXPECT_FALSE(cut.ends_with(5, -1));
  EXPECT_EQ(cut.decide(&demand, running_at(1s)), Step::pause);
  EXPECT_EQ(cut.decide(&demand, running_at(11s)), Step::go_on);
  EXPECT_TRUE(cut.ends_with(5, -1));
  const Demand notice{.patience = 5s};
  EXPECT_EQ(cut.decide(&notice, running_at(1h)), Step::pause);
  EXPECT_EQ(cut.decide(&notice, running_at(1h + 5s)), Step::stop);
}

TEST(FinalCut, AnAttemptWithNothingToSaveStopsAtOnceAndOneThatCannotSaveAtTheDeadline) {
  const Demand demand{.patience = 10s};
  EXPECT_EQ(FinalCut().decide(&demand, {}), Step::stop);
  FinalCut cut;
  EXPECT_EQ(cut.decide(&demand, {.has_worked = true, .saves = false}), Step::go_on);
  EXPECT_EQ(cut.decide(&demand, {.now = Instant() + 10s, .has_worked = true, .saves = false}), Step::stop);
}

}  // namespace
}  // namespace troth::keeper
