#include <gtest/gtest.h>

#include "control/checks.hpp"
#include "dashboard/metrics.hpp"
#include "keeper/monitor/metrics_collector.hpp"

namespace troth::keeper {
namespace {

using namespace std::chrono_literals;

void note_member(EventLog& event_log, const std::string& name, const char* boot, const char* state,
                 double at) {
  const Json presence = Presence{"", boot, state};
  event_log.note_entry(board_key(member_prefix, name), &presence, at);
}

TEST(EventLog, TellsOnlyWhatChanged) {
  EventLog event_log;
  note_member(event_log, "m0", "a", "up", 1);
  note_member(event_log, "m1", "a", "up", 1);
  event_log.note_coordinator("m0", 1, 2);
  EXPECT_TRUE(event_log.to_json()["events"].empty());

  note_member(event_log, "m1", "a", "suspect", 10);
  note_member(event_log, "m1", "a", "up", 11);
  note_member(event_log, "m0", "a", "down", 12);
  event_log.note_coordinator("m1", 2, 13);
  note_member(event_log, "m0", "b", "up", 20);
  note_member(event_log, "m0", "c", "up", 30);
  Names told;
  for (const EventLog::Event& event : event_log.to_json()["events"].get<std::vector<EventLog::Event>>())
    told.push_back(event.subjects.at(0) + " " + event.text);
  EXPECT_EQ(told, (Names{"m0 went down", "m1 became the coordinator", "m0 came back", "m0 restarted"}));
}

TEST(EventLog, AnAttemptThatStopsToGrowHasNotFailed) {
  EventLog event_log;
  event_log.note_coordinator("m0", 1, 1);
  for (const Json order : {Order{.token = "a", .working = 1},
                           Order{.stopped_because = "more machines can join", .gave_way = true},
                           Order{.token = "b", .working = 1}, Order{.stopped_because = "m1 was lost"}})
    event_log.note_entry("order/j", &order, 2);
  const Json events = event_log.to_json()["events"];
  EXPECT_EQ(events.at(1)["kind"], "attempt");
  EXPECT_EQ(events.at(3)["kind"], "stop");
}

TEST(EventLog, MachinesThatFailTogetherMakeOneSmallEvent) {
  EventLog event_log;
  for (int machine = 1; machine <= 1000; ++machine)
    note_member(event_log, "m" + std::to_string(machine), "a", "up", 0);
  event_log.note_coordinator("m0", 1, 1);
  for (int machine = 1; machine <= 1000; ++machine)
    note_member(event_log, "m" + std::to_string(machine), "a", "down", 5 + machine * 1e-3);
  const Json events = event_log.to_json()["events"];
  ASSERT_EQ(events.size(), 1U);
  EXPECT_EQ(events[0]["count"], 1000);
  EXPECT_LT(events.dump().size(), 200U);
}

TEST(EventLog, ALossKeepsItsTimeThroughElectionsAndManyJobs) {
  EventLog elder;
  note_member(elder, "m1", "a", "up", 1);
  elder.note_coordinator("m0", 1, 1);
  note_member(elder, "m1", "a", "down", 10);
  elder.note_entry(board_key(member_prefix, "m1"), nullptr, 20);
  note_member(elder, "m1", "a", "down", 21);
  for (int job = 0; job < 1000; ++job) {
    const Json order = Order{.token = "t"};
    elder.note_entry("order/" + std::to_string(job), &order, 30);
  }
  EventLog newcomer;
  newcomer.note_coordinator("m2", 3, 40);
  note_member(newcomer, "m1", "a", "down", 41);
  newcomer.inherit(Json(elder.before(newcomer.since())));
  for (const EventLog& log : {elder, newcomer}) {
    auto events = log.to_json()["events"].get<std::vector<EventLog::Event>>();
    std::erase_if(events, [](const EventLog::Event& event) { return event.kind != "down"; });
    ASSERT_EQ(events.size(), 1U);
    EXPECT_EQ(events.front().at, 10);
  }
}

// It hears a coordinator each second up to 100, except between `from` and `to`.
EventLog away_between(int from, int to) {
  EventLog event_log;
  for (int at = 1; at <= 100; at = at == from ? to : at + 1) event_log.note_coordinator("m0", 1, at);
  return event_log;
}

TEST(EventLog, AnOutageIsATimeInWhichNoKeeperHeardACoordinator) {
  const auto outages_beside = [](const EventLog& other) {
    EventLog own = away_between(10, 50);
    EventLog::Past past = own.before(own.since(), own.absences());
    past.include(Json(other.before(own.since(), own.absences())));
    own.inherit(past);
    return own.to_json()["outages"].get<EventLog::Absences>();
  };
  EXPECT_EQ(outages_beside(away_between(11, 51)), (EventLog::Absences{{11, 50}}));
  EXPECT_EQ(outages_beside(away_between(40, 49)), (EventLog::Absences{{40, 50}}));
  EXPECT_EQ(outages_beside(away_between(10, 200)), (EventLog::Absences{{10, 50}}));
  EXPECT_EQ(outages_beside(EventLog()), (EventLog::Absences{{10, 50}}));
  EXPECT_EQ(outages_beside(away_between(70, 80)), EventLog::Absences());
}

TEST(EventLog, ADayFitsWithNothingLostAndTheLastMinuteInDetail) {
  EventLog event_log;
  event_log.note_coordinator("m0", 1, 1);
  const Json order = Order{.attempt = 1, .token = "t"};
  event_log.note_entry("order/j", &order, 1);
  constexpr int ticks = 86400 * 2;
  for (int tick = 0; tick <= ticks; ++tick) {
    const Json signal = Signal{.attempt = 1, .committed = {1, tick / 100}};
    if (tick % 50 == 0) event_log.note_entry("signal/j", &signal, 0);
    event_log.note_load(1000, tick == 777 ? 99 : 1, 1 + tick * 0.5);
  }
  const Json spans = event_log.to_json()["spans"];
  EXPECT_LE(spans.size(), EventLog::max_spans);
  double covered = 1;
  int checkpoints = 0;
  int peaks = 0;
  for (const Json& span : spans) {
    const double from = span[0];
    EXPECT_EQ(from, std::exchange(covered, span[1]));
    EXPECT_LE(covered - from, std::max(2.0, (86401 - from) / 25));
    EXPECT_EQ(span[2], 1000);
    peaks += span[3] == 99 ? 1 : 0;
    checkpoints += span[4].get<int>();
  }
  EXPECT_EQ(covered, 86401);
  EXPECT_EQ(checkpoints, ticks / 100 + 1);
  EXPECT_EQ(peaks, 1);
}

TEST(Activity, APromiseIsRankedByItsReadersEverywhereAndNamedByWhoeverCan) {
  Activity activity{.hot = {{"j", "1", "", "", 6}, {"j", "2", "local", "f", 10}, {"other", "1", "", "", 7}}};
  activity.include({.hot = {{"j", "1", "pivot", "factor", 0}, {"j", "1", "", "", 5}}});
  activity.keep_hottest(2);
  EXPECT_EQ(Json(activity.hot),
            Json(std::vector<HotPromise>{{"j", "1", "pivot", "factor", 11}, {"j", "2", "local", "f", 10}}));
}

TEST(Activity, AProgramThatDoesNotTellItsNodesApartStillHasARate) {
  DomainActivity domain;
  domain.note({{"tasks", 100}}, Instant(10s));
  domain.note({{"tasks", 600}, {"memory_bytes", 25}}, Instant(10500ms));
  Activity activity{.machines = {{}}};
  domain.add_to(activity, 2, 100);
  EXPECT_EQ(activity.machines[0].task_rate, (std::vector<std::uint64_t>{500, 500}));
  EXPECT_EQ(activity.machines[0].busy_percent, (std::vector{-1, -1}));
  EXPECT_EQ(activity.machines[0].memory_percent, (std::vector{25, 25}));
}

Json overview_with(const Activity& activity) {
  const Json status{{"coordinator", "m0"},
                    {"term", 1},
                    {"problem", ""},
                    {"machines", Json::array()},
                    {"jobs", Json::array()}};
  return Json::parse(
      overview_text(overview_of(status, {{"activity", activity}, {"history", EventLog().to_json()}})));
}

TEST(Metrics, LabelsAreEscapedAndNoSeriesIsRepeated) {
  using namespace std::string_literals;
  const std::string label = "a\"b\\c\nd\0e\xff"s;
  const Activity activity{.hot = {{"j", "1", label, "f", 9}, {"j", "2", label, "f", 4}}};
  const std::string text = dashboard::metrics_of(overview_with(activity));
  EXPECT_NE(text.find(R"(gauge
troth_hot_promise_readers{job_id="j",label="a\"b\\c\nd\\x00e)"
                      "\uFFFD\",maker=\"f\"} 9\n# HELP"),
            std::string::npos)
      << text;
}

}  // namespace
}  // namespace troth::keeper
