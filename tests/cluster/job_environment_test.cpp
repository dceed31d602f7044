#include "control/job_environment.hpp"

#include <gtest/gtest.h>

#include "control/variables_file.hpp"

namespace troth::keeper {
namespace {

TEST(JobOfAnEarlierRelease, KeepsItsKeepersVariables) {
  const Environment keepers{{"LICENCE", "here"}, {"SEED", "2"}, {"OMP_NUM_THREADS", "8"}};
  const Environment given = environment_for_node({{"SEED", "1"}}, keepers);
  EXPECT_EQ(given.at("LICENCE"), "here");
  EXPECT_EQ(given.at("SEED"), "1");
  EXPECT_EQ(given.at("OMP_NUM_THREADS"), "1");
  EXPECT_FALSE(environment_for_node(base_environment(), keepers).contains("LICENCE"));
}

TEST(JobOfAnEarlierRelease, KeepsTheVariablesThatPinThreads) {
  const Environment given = environment_for_node({{"OMP_PLACES", "cores"}}, {{"OMP_PROC_BIND", "false"}});
  EXPECT_TRUE(given.contains("OMP_PLACES") && given.contains("OMP_PROC_BIND"));
}

TEST(JobOfAnEarlierRelease, IsFoundOnlyByTheSameCommand) {
  const auto is_found_with = [](Environment offered) {
    offered.merge(base_environment());
    return is_same_job({.environment = {{"SEED", "1"}}}, {.environment = offered}, {{"MKL_CBWR", "AVX2"}});
  };
  EXPECT_TRUE(is_found_with({{"SEED", "1"}}));
  EXPECT_TRUE(is_found_with({{"SEED", "1"}, {"MKL_CBWR", "AVX2"}}));
  EXPECT_FALSE(is_found_with({{"SEED", "1"}, {"MKL_CBWR", "AVX"}}));
  EXPECT_FALSE(is_found_with({{"SEED", "1"}, {"TZ", "CET-1"}}));
  EXPECT_FALSE(is_found_with({{"SEED", "2"}}));
}

}  // namespace
}  // namespace troth::keeper
