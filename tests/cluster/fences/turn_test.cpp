#include "keeper/coordinator/turn.hpp"

#include <gtest/gtest.h>

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

std::uint64_t holder_under_new_coordinator(Duration watched_for, Duration urgent_age) {
  const std::vector<Turn::Rival> rivals{{1, 0, true, 0, watched_for, 1h}, {2, 5, false, 0, {}, urgent_age}};
  Turn turn;
  for (const Duration time : {0s, 1s}) turn.note(rivals, 2, Instant(2h) + time);
  return turn.holder();
}

TEST(Turn, CountsTheWaitUnderEarlierCoordinators) {
  EXPECT_EQ(holder_under_new_coordinator(11min, 10s), 1U);
  EXPECT_EQ(holder_under_new_coordinator(9min, 10s), 0U);
  EXPECT_EQ(holder_under_new_coordinator(11min, 5min), 0U);
}

}  // namespace
}  // namespace troth::keeper
