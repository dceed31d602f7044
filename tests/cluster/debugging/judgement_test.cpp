// The advice of a job's report, and the correction of a trace's clocks.
#include <gtest/gtest.h>

#include <random>

#include "cli/trace/trace_store.hpp"
#include "control/policy.hpp"
#include "keeper/coordinator/attempts/efficiency.hpp"
#include "keeper/coordinator/attempts/job_progress.hpp"
#include "runtime/domain/claimed_progress.hpp"

namespace troth {
namespace {

using keeper::Json;

// A job that had 10 workers for 10 s.
Json judged(const Json& measures) {
  Json figures{{"workers", 10}, {"run_seconds", 10}, {"tasks", 1000}, {"path_seconds", 0.1}};
  figures.update(measures);
  keeper::judge_efficiency(figures);
  return figures;
}

bool advises(const Json& measures, std::string_view words) {
  return judged(measures)["advice"].get<std::string>().find(words) != std::string::npos;
}

TEST(Efficiency, AdviceNamesWhatLimitsTheJob) {
  EXPECT_TRUE(advises({{"work_seconds", 90}},
                      "would probably help: the workers were busy, and there is work for up to 900"));
  EXPECT_TRUE(advises({{"work_seconds", 90}, {"path_seconds", 9}}, "would not help: the critical path"));
  EXPECT_TRUE(advises({{"work_seconds", 90}, {"path_seconds", 6}}, "would help little: the critical path"));
  EXPECT_TRUE(
      advises({{"work_seconds", 30}, {"network_seconds", 50}}, "50% of the time went to the network"));
  EXPECT_TRUE(advises({{"work_seconds", 30}, {"network_seconds", 10}}, "idle 60% of the time"));
  EXPECT_TRUE(advises({{"work_seconds", 30}, {"tasks", 3e8}}, "at 100 ns each"));
  EXPECT_TRUE(advises({{"work_seconds", 1}, {"run_seconds", 0.1}}, "took only 0.10 s"));
}

TEST(Efficiency, BusyWorkersAreNotEnoughToAdviseMoreMachines) {
  const auto advice_with = [](const keeper::Usage& usage) {
    Json figures{
        {"workers", 10}, {"run_seconds", 10}, {"work_seconds", 90}, {"tasks", 1000}, {"path_seconds", 0.1}};
    keeper::judge_efficiency(figures, usage);
    return figures["advice"].get<std::string>();
  };
  EXPECT_TRUE(
      advice_with({.cpu_seconds = 95, .system_seconds = 5}).starts_with("More machines would probably help"));
  EXPECT_NE(advice_with({.cpu_seconds = 95, .system_seconds = 60}).find("kernel took 60%"),
            std::string::npos);
  EXPECT_NE(advice_with({.cpu_seconds = 300}).find("threads of their own"), std::string::npos);
  EXPECT_NE(advice_with({.cpu_seconds = 300, .early_cpu_seconds = 205}).find("probably help"),
            std::string::npos);
  EXPECT_NE(advice_with({.cpu_seconds = 9}).find("only 10% of their time"), std::string::npos);
  EXPECT_TRUE(advises({{"work_seconds", 90}, {"bytes_read", 450e9}}, "5.0 GB for each second"));
  EXPECT_TRUE(
      advises({{"work_seconds", 90}, {"bytes_read", 135e9}}, "second machine may slow it: if a tenth"));
  EXPECT_TRUE(advises({{"work_seconds", 90}, {"bytes_read", 135e9}, {"machines", 2}}, "probably help"));
  EXPECT_TRUE(
      advises({{"work_seconds", 90}, {"tasks", 9e7}}, "second machine may slow it: tasks take 1.0 us"));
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
  keeper::judge_efficiency(figures);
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
