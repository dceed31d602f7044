#include "runtime/node/courtesy.hpp"

#include <gtest/gtest.h>

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

// A thread that asks every millisecond, and gets `percent` of its core while it spins.
struct Spinner {
  static Courtesy::Usage usage() { return used; }

  // Returns for how many milliseconds it spun.
  int live(Duration length, int percent, bool naps = false) {
    int spun = 0;
    for (const Instant end = now + length; now < end; now += 1ms) {
      const bool spins = courtesy.may_spin(now, usage);
      spun += spins ? 1 : 0;
      used.ran += spins ? 10us * percent : 0us;
      used.sleeps += !spins || naps ? 1 : 0;
      used.preemptions += spins && !naps ? 1 : 0;
    }
    return spun;
  }

  static inline Courtesy::Usage used;
  Courtesy courtesy;
  Instant now{1h};
};

TEST(Courtesy, AThreadSpinsWhileItHasItsCoreOrGivesItUpItself) {
  Spinner spinner;
  EXPECT_EQ(spinner.live(1s, 90), 1000);
  EXPECT_EQ(spinner.live(1s, 10, true), 1000);
}

TEST(Courtesy, ItHardlySpinsBesideARivalAndGoesBackWhenThatEnds) {
  Spinner spinner;
  EXPECT_LT(spinner.live(3s, 5), 400);
  spinner.live(1s, 100);
  EXPECT_EQ(spinner.live(1s, 100), 1000);
}

TEST(Courtesy, ABriefRivalCostsNoRest) {
  Spinner spinner;
  spinner.live(1s, 100);
  spinner.live(30ms, 5);
  EXPECT_EQ(spinner.live(1s, 100), 1000);
}

}  // namespace
}  // namespace troth::runtime
