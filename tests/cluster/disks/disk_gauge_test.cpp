#include "folder/disk_gauge.hpp"

#include <gtest/gtest.h>

#include "control/policy.hpp"

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t mib = 1 << 20;
constexpr DiskPace quick{.sync_seconds = 0.002, .bytes_a_second = 500 * mib};

class Gauge : public testing::Test {
 protected:
  // The device moves that many MiB a second, if it counts them.
  void pass(Duration time, std::optional<double> rate) {
    for (; time > 0s; time -= tick_period) {
      moved += static_cast<std::uint64_t>(rate.value_or(0) * mib * (tick_period / 1.0s));
      gauge.tick(rate ? std::optional(moved) : std::nullopt);
    }
  }

  DiskGauge gauge;
  std::uint64_t moved = 0;
};

TEST_F(Gauge, ADiskThatMovesNothingIsSilentAndThenDead) {
  const auto call = gauge.begin(0);
  pass(11s, 0);
  EXPECT_FALSE(gauge.lag() || gauge.is_silent());
  pass(2s, 0);
  EXPECT_TRUE(gauge.is_silent() && !gauge.is_dead());
  EXPECT_TRUE(gauge.lag().value_or(DiskWork()).is_far_slower_than(quick));
  pass(28s, 0);
  EXPECT_TRUE(gauge.is_dead());
  gauge.end(call);
  EXPECT_FALSE(gauge.lag() || gauge.is_silent() || gauge.is_dead());
}

TEST_F(Gauge, ASlowDiskLagsOnlyBehindQuickOnesAndNeverHangs) {
  (void)gauge.begin(16 * mib);
  pass(5min, 5);
  EXPECT_FALSE(gauge.is_silent() || gauge.is_dead());
  const DiskWork work = gauge.lag().value_or(DiskWork());
  const DiskPace slow{.sync_seconds = 0.002, .bytes_a_second = 8 * mib};
  EXPECT_TRUE(work.is_far_slower_than_most({quick, quick, slow}));
  EXPECT_FALSE(work.is_far_slower_than_most({quick, slow}));
  EXPECT_FALSE(work.is_far_slower_than_most({{.fails = true}, {.sync_seconds = 0.002}}));
}

TEST_F(Gauge, ADiskWhoseStallHasPassedNeitherLagsNorServesAsAnExample) {
  (void)gauge.begin(0);
  pass(14s, 0);
  pass(3s, 60);
  EXPECT_FALSE(gauge.lag());
  EXPECT_TRUE(gauge.has_lately_been_slow());
  pass(12s, 60);
  EXPECT_FALSE(gauge.has_lately_been_slow());
}

TEST_F(Gauge, ASoundDiskWithMuchToWriteDoesNotLag) {
  (void)gauge.begin(10'000 * mib);
  pass(100s, 100);
  EXPECT_FALSE(gauge.lag());
}

TEST_F(Gauge, NorDoesOneThatSyncsSmallFilesWithoutPause) {
  for (int tick = 0; tick < 200; ++tick) {
    for (int sync = 0; sync < 10; ++sync) gauge.end(gauge.begin(100));
    const auto call = gauge.begin(100);
    pass(tick_period, 0.1);
    ASSERT_FALSE(gauge.lag());
    gauge.end(call);
  }
}

TEST_F(Gauge, AFileSystemThatStandsStillOnABusyDeviceLagsAtItsDeadline) {
  (void)gauge.begin(0);
  pass(39s, 200);
  EXPECT_FALSE(gauge.lag());
  pass(2s, 200);
  EXPECT_TRUE(gauge.lag().value_or(DiskWork()).is_far_slower_than(quick));
}

TEST_F(Gauge, WithNoCountOfTheDeviceTheSizesOfFilesServe) {
  (void)gauge.begin(100 * mib);
  pass(55s, std::nullopt);
  EXPECT_EQ(gauge.lag().value_or(DiskWork()).bytes, 100 * mib);
  EXPECT_FALSE(gauge.is_silent() || gauge.is_dead());
  pass(6s, std::nullopt);
  EXPECT_TRUE(gauge.is_dead());
}

}  // namespace
}  // namespace troth::keeper
