#include "control/child_deaths.hpp"

#include <gtest/gtest.h>

namespace troth::keeper {
namespace {

TEST(ChildDeaths, NodesOwnDeathsProveNoHabit) {
  ChildDeaths deaths;
  std::uint32_t count = 0;
  while (count < 15) EXPECT_FALSE(deaths.note("", ++count));
  EXPECT_FALSE(deaths.note(ChildDeaths::subject(1, "task"), ++count));
  EXPECT_FALSE(deaths.note(ChildDeaths::subject(1, "task"), ++count));
  EXPECT_TRUE(deaths.note(ChildDeaths::subject(1, "task"), ++count));
}

}  // namespace
}  // namespace troth::keeper
