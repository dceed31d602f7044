// The advice of a job's report, and the correction of a trace's clocks.
#include <gtest/gtest.h>

#include <random>

#include "cli/trace_store.hpp"
#include "keeper/coordinator/efficiency.hpp"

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
  EXPECT_TRUE(
      advises({{"work_seconds", 90}}, "would help: the workers were busy, and there is work for up to 900"));
  EXPECT_TRUE(advises({{"work_seconds", 90}, {"path_seconds", 9}}, "would not help: the critical path"));
  EXPECT_TRUE(advises({{"work_seconds", 90}, {"path_seconds", 6}}, "would help little: the critical path"));
  EXPECT_TRUE(
      advises({{"work_seconds", 30}, {"network_seconds", 50}}, "50% of the time went to the network"));
  EXPECT_TRUE(advises({{"work_seconds", 30}, {"network_seconds", 10}}, "idle 60% of the time"));
  EXPECT_TRUE(advises({{"work_seconds", 30}, {"tasks", 3e8}}, "at 100 ns each"));
  EXPECT_TRUE(advises({{"work_seconds", 1}, {"run_seconds", 0.1}}, "took only 0.10 s"));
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
