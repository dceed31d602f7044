#include "keeper/rules/stuck_watch.hpp"

#include <gtest/gtest.h>

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

class StuckWatchTest : public testing::Test {
 protected:
  // Returns how often a task is stopped before it has got through a wait of that length.
  int stops_in(Duration wait, launch::Stillness seen) {
    int stops = 0;
    for (; seen.seconds < wait / 1.0s; ++seen.seconds, now_ += 1s) {
      if (watch_.judge(seen, stirred_at_, now_).empty()) continue;
      ++stops;
      seen.seconds = -1;
    }
    return stops;
  }
  [[nodiscard]] std::set<std::string> shunned_after(Duration time) const {
    return watch_.shunned(now_ + time);
  }

 private:
  StuckWatch watch_;
  Instant now_;
  Instant stirred_at_;
};

TEST_F(StuckWatchTest, ASilentWaitEndsAndTheNextIsNotStopped) {
  EXPECT_EQ(stops_in(1h, {}), 5);
  EXPECT_EQ(stops_in(1h, {}), 0);
}

TEST_F(StuckWatchTest, ASleepIsLeftAloneForMinutesButNotForEver) {
  EXPECT_EQ(stops_in(299s, {.any_stirs = true}), 0);
  EXPECT_EQ(stops_in(1h, {.any_stirs = true}), 2);
}

TEST_F(StuckWatchTest, ALongComputationIsNotStoppedForAnotherTasksWait) {
  EXPECT_EQ(stops_in(100h, {.any_stirs = true, .any_long_at_work = true}), 0);
}

TEST_F(StuckWatchTest, TheMachineIsShunnedOnlyForAWhile) {
  EXPECT_EQ(stops_in(15s, {.machine = "m1"}), 1);
  EXPECT_EQ(shunned_after(1min), std::set<std::string>{"m1"});
  EXPECT_EQ(shunned_after(5min), std::set<std::string>{});
}

TEST_F(StuckWatchTest, BadMachinesThatAreFoundOneByOneAreAllShunnedInTheEnd) {
  for (Duration wait = 11s; const char* const machine : {"m1", "m2", "m3", "m4", "m5"})
    EXPECT_EQ(stops_in(std::exchange(wait, 4 * wait), {.machine = machine}), 1);
  EXPECT_EQ(shunned_after(1h).size(), 5U);
}

TEST(StuckWatch, StopsGroupsThatGotStuckTogetherTogether) {
  StuckWatch watch;
  for (const char* const machine : {"m1", "m2", "m3"}) {
    Instant stirred_at;
    EXPECT_NE(watch.judge({.seconds = 11, .machine = machine}, stirred_at, Instant(12s)), "");
  }
}

}  // namespace
}  // namespace troth::keeper
