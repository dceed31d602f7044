#include "folder/lives.hpp"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace troth::keeper {
namespace {

TEST(Lives, HoldExactlyWhatWasAddedInAnyOrder) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::array<Lives, 2> halves;
    std::set<std::string> added;
    for (unsigned step = 0; step < seed; ++step) {
      const std::string life = name_life(random() % 2 == 0 ? "a" : "b", random() % 60);
      halves.at(random() % 2).add(life);
      added.insert(life);
    }
    Lives all = Json::parse(to_text(halves[0]));
    all.add(halves[1]);
    for (const char* reign : {"a", "b", "c"}) {
      for (unsigned number = 0; number < 62; ++number)
        ASSERT_EQ(all.contains(name_life(reign, number)), added.contains(name_life(reign, number))) << seed;
    }
  }
}

TEST(Deletions, StayShortAndSayWhatTheyNoLongerKnow) {
  Deletions deleted;
  for (unsigned number = 100000; number > 0; --number) {
    deleted.add("job" + std::to_string(number), name_life("a", number), "");
    deleted.trim();
  }
  EXPECT_LT(to_text(deleted).size(), 4096U);
  EXPECT_EQ(deleted.has_since("job2", deleted.count - 2), true);
  EXPECT_EQ(deleted.has_since("job2", deleted.count - 1), false);
  EXPECT_EQ(deleted.has_since("job2", 0), std::nullopt);
  EXPECT_EQ(deleted.has_since("job2", deleted.count + 1), std::nullopt);
}

}  // namespace
}  // namespace troth::keeper
