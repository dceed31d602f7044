#include "runtime/node/spin_brake.hpp"

#include <gtest/gtest.h>

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

// How many turns of 5 us a second has, if no wait sleeps unless the brake says so.
int turns_in_a_second(SpinBrake& brake) {
  int turns = 0;
  for (Duration time{}, waited{}; time < 1s; time += 5us + waited, ++turns)
    waited = brake.pause_after_turn(waited, 0);
  return turns;
}

TEST(SpinBrake, HoldsAFruitlessLoopToAFewTurnsAMillisecond) {
  SpinBrake brake;
  EXPECT_LT(turns_in_a_second(brake), 2000);
}

TEST(SpinBrake, NeverDelaysTurnsThatMoveBytesOrFollowASleep) {
  SpinBrake brake;
  turns_in_a_second(brake);
  for (std::uint64_t bytes = 1; bytes <= 100; ++bytes) EXPECT_EQ(brake.pause_after_turn(0us, bytes), 0us);
  for (int turn = 0; turn < 100; ++turn) EXPECT_EQ(brake.pause_after_turn(turn % 2 * 1ms, 100), 0us);
}

TEST(SpinBrake, BeginsWithAShortPause) {
  SpinBrake brake;
  turns_in_a_second(brake);
  Duration pause = brake.pause_after_turn(0us, 1);
  for (int turn = 0; turn < 10 && pause == 0us; ++turn) pause = brake.pause_after_turn(0us, 1);
  EXPECT_EQ(pause, 50us);
}

}  // namespace
}  // namespace troth::runtime
