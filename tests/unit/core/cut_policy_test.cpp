#include "runtime/checkpoint/cut_policy.hpp"

#include <gtest/gtest.h>

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

TEST(CutPolicy, WithNoLossesTheIntervalFollowsThePrice) {
  EXPECT_EQ(cut_policy.interval({.is_jobs_first = true}), 2s);
  EXPECT_EQ(cut_policy.interval({.price = 1ms}), 700ms);
  EXPECT_EQ(cut_policy.interval({.price = 100ms}), 6s);
  EXPECT_EQ(cut_policy.interval({.price = 100ms, .is_alone = true}), 12s);
  EXPECT_EQ(cut_policy.interval({.price = 1s}), 20s);
}

TEST(CutPolicy, RareLossesChangeNothing) {
  EXPECT_EQ(cut_policy.interval({.seconds_between_losses = 3600, .is_jobs_first = true}), 2s);
  EXPECT_EQ(cut_policy.interval({.price = 100ms, .seconds_between_losses = 3600}), 6s);
}

TEST(CutPolicy, FrequentLossesBalanceCutsAgainstRepeatedWork) {
  EXPECT_EQ(cut_policy.interval({.price = 250ms, .seconds_between_losses = 8}), 2s);
}

TEST(CutPolicy, AnAttemptCutsWellBeforeTheNextLoss) {
  EXPECT_EQ(cut_policy.interval({.seconds_between_losses = 1.25, .is_jobs_first = true}), 250ms);
  EXPECT_EQ(cut_policy.interval({.seconds_between_losses = 1.25}), 250ms);
  EXPECT_EQ(cut_policy.interval({.seconds_between_losses = 0.001}), 100ms);
}

}  // namespace
}  // namespace troth::runtime
