#include "keeper/rules/silence_record.hpp"

#include <gtest/gtest.h>

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

SilenceRecord calm_record() {
  SilenceRecord record;
  record.watch(20s, 32);
  return record;
}

void lose(SilenceRecord& record, int machines) {
  for (int lost = 0; lost < machines; ++lost) record.note_loss(true);
}

TEST(SilenceRecord, ANewClusterMustFirstBeWatchedAtWork) {
  SilenceRecord record;
  record.watch(24h, 0);
  EXPECT_EQ(record.limit(), std::nullopt);
  record.watch(119s, 5);
  EXPECT_EQ(record.limit(), std::nullopt);
  record.watch(1s, 5);
  EXPECT_EQ(record.limit(), 750ms);
}

TEST(SilenceRecord, ManyMachinesDoNotMakeUpForAShortWatch) {
  SilenceRecord record;
  record.watch(9s, 1000);
  lose(record, 8);
  EXPECT_EQ(record.limit(), std::nullopt);
  record.watch(1s, 1000);
  EXPECT_EQ(record.limit(), 750ms);
}

TEST(SilenceRecord, OnlyASilentLossMakesASmallClusterQuickSooner) {
  SilenceRecord record;
  record.watch(10s, 4);
  record.note_loss(false);
  EXPECT_EQ(record.limit(), std::nullopt);
  record.note_loss(true);
  EXPECT_EQ(record.limit(), 750ms);
  EXPECT_EQ(record.losses().size(), 2U);
}

TEST(SilenceRecord, TheLimitKeepsClearOfTheLongestPause) {
  SilenceRecord record = calm_record();
  record.note_pause("m1", 550ms);
  EXPECT_EQ(record.limit(), 1050ms);
  record.note_pause("m2", 700ms);
  EXPECT_EQ(record.limit(), std::nullopt);
  lose(record, 1);
  EXPECT_EQ(record.limit(), 900ms);
}

TEST(SilenceRecord, AFalseAlarmIsNotRepeatedUntilFourLossesHavePaidForIt) {
  for (auto length = 750ms; length < 3s; length += 50ms) {
    SilenceRecord record = calm_record();
    record.note_pause("m1", length);
    for (int losses = 0; losses < 4; ++losses) {
      EXPECT_GT(record.limit().value_or(Duration::max()), length);
      lose(record, 1);
    }
    EXPECT_EQ(record.limit(), 750ms);
    record.watch(5s, 32);
    record.note_pause("m2", length);
    EXPECT_GT(record.limit().value_or(Duration::max()), length);
  }
}

TEST(SilenceRecord, MachinesThatPauseTogetherMakeOnePause) {
  SilenceRecord record = calm_record();
  for (int machine = 0; machine < 1000; ++machine)
    record.note_pause("m" + std::to_string(machine), machine == 7 ? 900ms : 500ms);
  EXPECT_EQ(record.summary().at("longest_pauses"),
            Json::parse(R"([{"machine": "m7", "seconds": 0.9, "at": 20.0}])"));
}

TEST(SilenceRecord, PausesAndLossesAreForgottenAfterAnHourOfWorkAndNotOfRest) {
  SilenceRecord record = calm_record();
  record.note_pause("m1", 2s);
  lose(record, 1);
  record.watch(24h, 0);
  record.watch(1h, 32);
  EXPECT_EQ(record.limit(), std::nullopt);
  record.watch(1s, 32);
  EXPECT_EQ(record.limit(), 750ms);
  EXPECT_TRUE(record.losses().empty());
}

TEST(SilenceRecord, ALimitIsWorthHavingForAsLongAsItBeatsTheLinksOwn) {
  for (const std::size_t machines : {32, 1000}) {
    SilenceRecord record;
    record.watch(20s, machines);
    record.note_pause("m1", 1300ms);
    lose(record, 1);
    EXPECT_EQ(record.limit(), machines == 32 ? std::nullopt : std::optional<Duration>(1800ms));
  }
}

TEST(SilenceRecord, ACrowdIsNeverGivenUpQuickly) {
  const SilenceRecord record;
  EXPECT_EQ(record.most_at_once(2), 1U);
  EXPECT_EQ(record.most_at_once(12), 3U);
  EXPECT_EQ(record.most_at_once(2000), 8U);
}

}  // namespace
}  // namespace troth::keeper
