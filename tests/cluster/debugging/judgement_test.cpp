// The advice of a job's report, and the correction of a trace's clocks.
#include <gtest/gtest.h>

#include <random>

#include "cli/trace/trace_store.hpp"
#include "control/diagnosis.hpp"
#include "control/policy.hpp"
#include "keeper/coordinator/attempts/job_progress.hpp"
#include "launch/spending.hpp"
#include "runtime/domain/claimed_progress.hpp"

namespace troth {
namespace {

using keeper::Json;

// A job that had 10 workers for 10 s.
Json judged(const Json& measures, const keeper::Usage& usage = {}) {
  Json figures{{"workers", 10}, {"machines", 2}, {"run_seconds", 10}, {"tasks", 1000}, {"path_seconds", 0.1}};
  figures.update(measures);
  keeper::diagnose(figures, usage);
  return figures;
}

bool advises(const Json& job, std::string_view words) {
  return job["advice"].get<std::string>().find(words) != std::string::npos;
}

// Two domains of 5 workers, each of which goes round its own states.
Json seen_in(const std::vector<launch::Moment>& first, const std::vector<launch::Moment>& second) {
  launch::Spending sum;
  for (const auto& states : {first, second}) {
    launch::Spending own{.names = {{7, "step"}}};
    for (std::size_t tick = 0; tick < 100; ++tick) {
      launch::Moment& moment = own.moments.emplace_back(states[tick % states.size()]);
      moment.tick = static_cast<std::int64_t>(tick);
      moment.workers = 5;
    }
    sum.include(Json(own));
  }
  Json figures = sum.figures();
  figures["work_seconds"] = 50;
  return figures;
}

TEST(Efficiency, IdlenessIsBesideAQueueOnlyIfBothCameAtOnce) {
  const launch::Moment idle{.idle = 5};
  const launch::Moment full{.queued = 100, .queued_kind = 7};
  const Json at_once = judged(seen_in({full, idle}, {idle, full}));
  EXPECT_DOUBLE_EQ(at_once["time"]["queued"], 50);
  EXPECT_TRUE(advises(at_once, "tasks of step were queued on another machine"));
  EXPECT_DOUBLE_EQ(judged(seen_in({full, idle}, {full, idle}))["time"]["queued"], 0);
  EXPECT_TRUE(advises(judged(seen_in({{.queued = 100, .tied = 90}}, {idle})), "drop .pinned"));
  EXPECT_TRUE(advises(judged(seen_in({{.held = 100}}, {idle})), "held back for memory"));
  EXPECT_DOUBLE_EQ(judged(seen_in({{.queued = 100, .leaving = 100}}, {idle}))["time"]["values"], 25);
}

TEST(Efficiency, AMomentCountsForAsLongAsItStands) {
  const Json seen = seen_in({{.idle = 5}, {.stride = 2}}, {{.idle = 5}, {.stride = 4}})["idleness"];
  EXPECT_DOUBLE_EQ(seen["idle"], 0.2);
  EXPECT_EQ(seen["moments"], 100);
}

TEST(Efficiency, TheCriticalPathExplainsNoMoreIdlenessThanItLasts) {
  Json figures = seen_in({{.kind = 7}}, {{.idle = 5}});
  figures["path_seconds"] = 2;
  EXPECT_DOUBLE_EQ(judged(figures)["time"]["chain"], 10);
  EXPECT_DOUBLE_EQ(judged(figures)["time"]["values"], 40);
  EXPECT_FALSE(advises(judged(figures), "critical path"));
  figures["path_seconds"] = 9;
  EXPECT_TRUE(advises(judged(figures), "mostly while step ran: the critical path is 90% of the run"));
}

TEST(Efficiency, TrafficIsBlamedOnlyIfTimeWentToIt) {
  Json figures = seen_in({{}}, {{.idle = 5}});
  figures.update({{"network_bytes", 3e9}, {"network_packets", 1e4}});
  figures["functions"] = {{{"name", "make"}, {"sent_bytes", 3e9}},
                          {{"name", "use"}, {"received_bytes", 3e9}}};
  EXPECT_TRUE(advises(judged(figures), "3.0 GB of what make made went to other machines, and use read"));
  figures["functions"][1]["received_argument_bytes"] = 2e9;
  EXPECT_TRUE(advises(judged(figures), "Tasks of use took 2.0 GB to other machines as arguments"));
  figures["network_packets"] = 1e7;
  EXPECT_TRUE(advises(judged(figures), "10000000 small packets"));
  figures["awaits_client"] = true;
  EXPECT_EQ(judged(figures)["advice"], "No one cause stands out.");
  figures.update({{"awaits_client", false}, {"work_seconds", 90}});
  EXPECT_EQ(judged(figures)["advice"],
            "The workers were busy, and the critical path leaves work for about 900.");
}

TEST(Efficiency, TimeInTasksMayBeWastedToo) {
  const Json busy{{"work_seconds", 90}};
  EXPECT_TRUE(advises(judged(busy, {.cpu_seconds = 95, .system_seconds = 5}), "were busy, and"));
  EXPECT_TRUE(
      advises(judged(busy, {.cpu_seconds = 95, .system_seconds = 60}), "at least 50% of the workers'"));
  EXPECT_TRUE(advises(judged(busy, {.cpu_seconds = 300}), "threads of their own"));
  EXPECT_TRUE(advises(judged(busy, {.cpu_seconds = 300, .early_cpu_seconds = 205}), "were busy, and"));
  EXPECT_TRUE(advises(judged(busy, {.cpu_seconds = 9}), "at most 10% of their time"));
  const Json tiny = Json::array({{{"name", "leaf"}, {"seconds", 90}, {"segments", 3e8}}});
  EXPECT_TRUE(
      advises(judged({{"work_seconds", 90}, {"tasks", 3e8}, {"functions", tiny}}), "leaf take 300 ns each"));
}

TEST(JobProgress, TheEndIsJudgedByThisAttemptsPace) {
  using std::chrono::seconds;
  keeper::JobProgress progress({.tasks = 110, .work_seconds = 11, .fraction = 0.5});
  const auto at = [&](int second) {
    Json summary = Json::object();
    progress.describe(summary, Instant(seconds(second)));
    return summary;
  };
  EXPECT_EQ(at(0), (Json{{"tasks", 110}, {"progress", 0.5}, {"seconds_left", nullptr}}));
  progress.note_restored(100);
  progress.note({.tasks = 10, .fraction = 0.625}, Instant(seconds(10)));
  progress.note({.tasks = 20, .work_seconds = 2, .fraction = 0.75}, Instant(seconds(20)));
  EXPECT_EQ(at(25), (Json{{"tasks", 120}, {"progress", 0.75}, {"seconds_left", 15.0}}));
  EXPECT_TRUE(at(41)["seconds_left"].is_null());
  EXPECT_DOUBLE_EQ(progress.total().work_seconds, 12);
}

TEST(JobProgress, EveryPartCountsOnceWhoeverReportsIt) {
  const auto tally_of = [](std::initializer_list<std::pair<std::uint32_t, double>> claims) {
    runtime::ClaimedProgress domain;
    for (const auto& [index, fraction] : claims) domain.claim(fraction, part(index, 4));
    return Json{{"fraction", domain.whole()}, {"parts", domain.parts()}}.get<keeper::Tally>();
  };
  keeper::Tally tally = tally_of({{3, 0.96}, {3, 0.2}});
  merge(tally, tally_of({{1, 1.0}, {3, 0.5}}));
  merge(tally, tally_of({}));
  keeper::JobProgress first({});
  first.note(tally, {});
  EXPECT_NEAR(first.total().fraction, 0.49, 0.01);

  keeper::JobProgress second(Json(first.total()).get<keeper::Effort>());
  second.note_restored(1);
  second.note(tally_of({{0, 1.0}, {3, 1.0}}), {});
  EXPECT_DOUBLE_EQ(second.total().fraction, 0.75);
  second.note_restored(0);
  second.note(tally_of({{2, 1.0}}), {});
  EXPECT_DOUBLE_EQ(second.total().fraction, 0.25);
}

TEST(JobProgress, AGroupThatHasLostItsMachineRunsAfterAnother) {
  using std::chrono::seconds;
  keeper::JobProgress progress({});
  // A group gains one level of its 91 in a second.
  const auto left_at = [&](int second, int last_groups, keeper::GroupTally groups) {
    const auto level = [](int steps) { return static_cast<char>(launch::PartProgress::nothing + steps); };
    const std::string levels = std::string(3, level(second)) + level(last_groups);
    progress.note({.parts = {4, 0, levels}, .groups = std::move(groups)}, Instant(seconds(second)));
    return progress.seconds_left(Instant(seconds(second))).value_or(-1);
  };
  left_at(1, 1, {.out = 4, .running = 4});
  EXPECT_NEAR(left_at(31, 31, {.out = 4, .running = 4}), 60, 0.01);
  EXPECT_NEAR(left_at(31, 31, {.out = 4, .running = 3, .recovering = 1}), 120, 0.01);
  EXPECT_NEAR(left_at(81, 31, {.out = 4, .running = 3, .recovering = 1}), 70, 0.01);
  EXPECT_EQ(left_at(82, 31, {.out = 4, .recovering = 4}), -1);
}

TEST(JobProgress, TasksFallOnlyByWhatIsLost) {
  keeper::JobProgress progress({});
  const auto tasks_at = [&](std::uint64_t of_trunk, keeper::GroupTally groups) {
    progress.note({.tasks = of_trunk, .groups = std::move(groups)}, {});
    return progress.tasks_with_groups();
  };
  EXPECT_EQ(tasks_at(2, {.tasks = 200}), 202U);
  EXPECT_EQ(tasks_at(2, {.tasks = 100, .done = 1}), 202U);
  EXPECT_EQ(tasks_at(102, {.tasks = 110, .done = 1}), 212U);
  EXPECT_EQ(tasks_at(102, {.tasks = 80, .done = 1, .tasks_rerun = 30}), 182U);
  EXPECT_EQ(tasks_at(102, {.done = 1, .tasks_rerun = 30}), 102U);
}

TEST(JobProgress, ManyPartsTakeNoMoreRoom) {
  runtime::ClaimedProgress domain;
  for (std::uint32_t index = 70'000; index < 100'000; ++index) domain.claim(1, part(index, 100'000));
  EXPECT_NEAR(domain.parts().fraction(), 0.3, 0.001);
  EXPECT_LT(domain.parts().levels.size(), 2000U);
}

TEST(Efficiency, ParallelismCountsTheWorkBeforeTheCheckpoint) {
  EXPECT_DOUBLE_EQ(
      judged({{"work_seconds", 50}, {"path_seconds", 2}, {"restored_tasks", 750}})["parallelism"], 100);
}

TEST(Efficiency, AnOlderProgramGetsNoAdvice) {
  Json figures{{"work_seconds", 1}, {"path_seconds", 1}};
  keeper::diagnose(figures);
  EXPECT_FALSE(figures.contains("advice"));
}

// A minute on a link of 400 µs each way, whose one direction is crowded for 20 s of it.
TEST(ClockMap, FollowsADriftingClockThroughCongestion) {
  constexpr std::int64_t second = 1'000'000'000;
  const auto parent_time = [](std::int64_t time) { return time + 37'000'000 + time / 50'000; };
  std::mt19937_64 random(1);  // NOLINT(cert-msc*)
  const auto delay = [&] { return static_cast<std::int64_t>(400'000 + random() % 2'000'000); };
  cli::ClockMap clock;
  for (std::int64_t time = 0; time < 60 * second; time += second / 20) {
    const std::int64_t there = delay() + (time > 20 * second && time < 40 * second ? 30'000'000 : 0);
    clock.add({.priority = parent_time(time + there), .start = time, .duration = there + delay()});
  }
  for (std::int64_t time = 0; time < 60 * second; time += second)
    EXPECT_LT(std::abs(clock.to_parent(time) - parent_time(time)), 400'000) << time;
}

}  // namespace
}  // namespace troth
