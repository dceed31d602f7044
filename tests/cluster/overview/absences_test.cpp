#include <gtest/gtest.h>

#include "keeper/monitor/event_log.hpp"

namespace troth::keeper {
namespace {

void note(EventLog& log, const std::string& machine, const std::string& state, double at) {
  const Json presence = Presence{"address", "boot", state};
  log.note_entry(board_key(member_prefix, machine), &presence, at);
}

TEST(EventLog, LearnsOnceWhatHappenedWhileItsKeeperWasAway) {
  EventLog present;
  EventLog absent;
  for (int second = 1; second <= 30; ++second) {
    for (EventLog* log : {&present, &absent}) {
      if (second == 1) {
        note(*log, "m1", "up", second);
        note(*log, "m2", "up", second);
      }
      if (log == &present || second < 10 || second >= 20) log->note_coordinator("m0", 1, second);
    }
    if (second == 12) note(present, "m1", "down", second);
    if (second == 15) note(present, "m1", "up", second);
    if (second == 17) note(present, "m2", "down", second);
    if (second == 20) note(absent, "m2", "down", second);
  }
  for (int election = 0; election < 2; ++election) {
    EventLog::Past past = absent.before(absent.since(), absent.absences());
    past.include(Json(present.before(absent.since(), absent.absences())));
    absent.inherit(past);
    EXPECT_EQ(absent.to_json()["events"], present.to_json()["events"]);
  }
}

}  // namespace
}  // namespace troth::keeper
