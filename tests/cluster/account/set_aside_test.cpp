#include "folder/set_aside.hpp"

#include <gtest/gtest.h>

namespace troth::keeper {
namespace {

const std::string life = "000002a41f09c3-7";

StrayCopy head(const std::string& token, bool is_listed, bool is_marked = false) {
  return {"m0",
          {.job = "a",
           .blob = {"ead" + token},
           .life = life,
           .is_result = true,
           .is_provisional = is_marked,
           .token = token},
          is_listed};
}

StrayCopy segment(const std::string& token, bool is_listed, bool is_marked = false) {
  return {"m1",
          {.job = "a",
           .blob = {"5e" + token},
           .life = life,
           .is_provisional = is_marked,
           .is_annex = true,
           .token = token},
          is_listed};
}

// The hashes of the files that must have two copies, by the names of their entries.
std::map<std::string, Names> kept_of(const std::vector<StrayCopy>& copies) {
  std::map<std::string, Names> kept;
  for (const SetAside& entry : group_strays(copies)) {
    for (const KeptFile& file : entry.kept_files()) kept[entry.name].push_back(file.blobs.front().hash);
  }
  return kept;
}

TEST(SetAside, KeepsTheSegmentsOfEachResultWhoseHeadIsAwayBesideAnotherResult) {
  for (const bool is_listed : {false, true}) {
    EXPECT_EQ(kept_of({head("aa", is_listed), segment("aa", is_listed), segment("bb", is_listed),
                       segment("cc", is_listed), segment("dd", is_listed, true)}),
              (std::map<std::string, Names>{
                  {"a@eadaa", {"5eaa", "eadaa"}}, {"a@bb", {"5ebb"}}, {"a@cc", {"5ecc"}}}));
  }
}

TEST(SetAside, KeepsAConfirmedSegmentOfAHeadThatIsMarked) {
  EXPECT_EQ(kept_of({head("aa", false, true), segment("aa", false)}),
            (std::map<std::string, Names>{{"a@" + life, {"5eaa"}}}));
  EXPECT_TRUE(kept_of({head("aa", false, true), segment("aa", false, true)}).empty());
}

}  // namespace
}  // namespace troth::keeper
