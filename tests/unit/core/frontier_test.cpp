// How long a message may wait, given what is due now.
#include "runtime/domain/frontier.hpp"

#include <gtest/gtest.h>

#include "runtime/domain/hastened_readers.hpp"

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

// It has risen by one a millisecond, and has just reached 1,000.
struct MovingFrontier : testing::Test, Clock {
  MovingFrontier() {
    frontier.set_round_trip(2ms);
    for (int priority = 1; priority <= 1000; ++priority) advance_after(1ms, priority);
  }

  [[nodiscard]] Instant now() const final { return time; }
  void advance_after(Duration wait, std::int64_t priority) {
    time += wait;
    frontier.advance(priority, *this);
  }
  [[nodiscard]] Duration patience(std::int64_t priority) const {
    return frontier.patience_for(priority, *this);
  }

  Instant time;
  Frontier frontier;
};

TEST_F(MovingFrontier, PatienceGrowsWithTheTimeToSpareUpToTwoRoundTrips) {
  EXPECT_EQ(patience(INT64_MIN), 0ms);
  EXPECT_EQ(patience(1019), 0ms);
  EXPECT_EQ(patience(1100), 2ms);
  EXPECT_EQ(patience(INT64_MAX), 4ms);
}

TEST_F(MovingFrontier, OldNewsIsIgnoredAndTheWaitForNewsCounts) {
  advance_after(40ms, 500);
  EXPECT_EQ(patience(1100), 1ms);
}

TEST_F(MovingFrontier, NothingWaitsOnceItStandsStill) {
  time += 100ms;
  EXPECT_EQ(patience(INT64_MAX), 0ms);
}

TEST_F(MovingFrontier, NothingWaitsBesideAFastNetwork) {
  frontier.set_round_trip({});
  EXPECT_EQ(patience(INT64_MAX), 0ms);
}

TEST_F(MovingFrontier, AStallDoesNotMakeTheNextTasksWait) {
  advance_after(10s, 1001);
  EXPECT_EQ(patience(1011), 0ms);
}

TEST(HastenedReaders, NewsServesOnlyItsOwnReaderOnce) {
  HastenedReaders readers;
  readers.note(3, 77, -5);
  EXPECT_EQ(readers.take(4, 77, 100), 100);
  EXPECT_EQ(readers.take(3, 78, 100), 100);
  EXPECT_EQ(readers.take(3, 77, 100), -5);
  EXPECT_EQ(readers.take(3, 77, 100), 100);
}

}  // namespace
}  // namespace troth::runtime
