#include "runtime/checkpoint/compaction.hpp"

#include <gtest/gtest.h>

namespace troth::runtime {
namespace {

using Ids = std::vector<std::uint32_t>;

// 300 bytes, of which 190 are live.
std::vector<FileUse> files() { return {{1, 100, 100}, {2, 100, 60}, {3, 100, 30}}; }

TEST(Compaction, NothingIsRewrittenWhileTheFilesTakeHalfOfTheRoom) {
  EXPECT_EQ(choose_rewrites(files(), 50, 400), Ids{});
}

TEST(Compaction, TheEmptiestGoFirstAndWholeFilesNever) {
  EXPECT_EQ(choose_rewrites(files(), 50, 300), Ids{3});
  EXPECT_EQ(choose_rewrites(files(), 50, 180), (Ids{3, 2}));
}

TEST(Compaction, NoRewriteMakesACheckpointTooLargeForTheDisk) {
  EXPECT_EQ(choose_rewrites(files(), 50, 120), Ids{3});
  EXPECT_EQ(choose_rewrites(files(), 50, 60), Ids{});
}

}  // namespace
}  // namespace troth::runtime
