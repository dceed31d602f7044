#include "keeper/coordinator/machines/turn.hpp"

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

// An urgent job takes the machines for 10 s of every 2 minutes, and checkpoints go on in between.
TEST(Turn, LastsUntilALongTaskThatKeepsStartingAgainHasEnded) {
  Turn turn;
  Turn::Rival slow{.sequence = 1};
  Duration running{};
  for (Duration time{}; running < 30min; time += 1s, slow.set_back_for += 1s) {
    ASSERT_LT(time, 3h);
    const auto last = static_cast<std::uint64_t>(2 + time / 2min);
    if (turn.holder() == 1) slow.set_back_for = {};
    slow.waits = turn.holder() != 1 && time % 2min < 10s;
    if (slow.waits) {
      slow.lost_task = std::max(slow.lost_task, std::exchange(running, {}));
      turn.note({slow, {.sequence = last, .priority = 5, .age = time % 2min}}, last, Instant(9h) + time);
    } else {
      running += 1s;
      ++slow.checkpoints;
      turn.note({slow}, last, Instant(9h) + time);
    }
  }
}

}  // namespace
}  // namespace troth::keeper
