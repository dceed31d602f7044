#include "control/job_environment.hpp"

#include <gtest/gtest.h>

#include "control/variables_file.hpp"

namespace troth::keeper {
namespace {

TEST(JobEnvironment, HasNoneOfItsKeepersVariablesEvenIfItNamesNone) {
  const Environment keepers{{"LICENCE", "here"}, {"SEED", "2"}, {"OMP_NUM_THREADS", "8"}};
  const Environment given = environment_for_node({{"SEED", "1"}}, keepers);
  EXPECT_FALSE(given.contains("LICENCE"));
  EXPECT_EQ(given.at("SEED"), "1");
  EXPECT_EQ(given.at("OMP_NUM_THREADS"), "1");
}

TEST(JobEnvironment, TellsTwoJobsApartWithOrWithoutItsValues) {
  const Submission first{.environment = {{"SEED", "1"}}};
  Submission recorded = first;
  withdraw_variables(recorded);
  EXPECT_TRUE(is_same_job(recorded, first));
  EXPECT_TRUE(is_same_job(first, recorded));
  EXPECT_FALSE(is_same_job(recorded, {.environment = {{"SEED", "2"}}}));
  EXPECT_FALSE(is_same_job(recorded, {.environment = {{"SEED", "1"}, {"TZ", "CET-1"}}}));
}

}  // namespace
}  // namespace troth::keeper
