#include "hmatrix/cluster_tree.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "hmatrix/seafloor.hpp"

namespace hmatrix {
namespace {

bool contains(const Box& box, const Point& point) {
  for (size_t axis = 0; axis < 3; ++axis) {
    if (point[axis] < box.low[axis] || point[axis] > box.high[axis]) return false;
  }
  return true;
}

TEST(ClusterTree, EveryPointIsInOneLeafAndInsideEveryBoxAboveIt) {
  for (const uint32_t count : {1U, 2U, 64U, 65U, 1000U, 4097U}) {
    const Tree tree = make_tree(count, 64, 256);
    const std::vector<Point> points = seafloor(count, 7);
    const Clustering clustering = cluster_points(tree, points);
    std::vector<uint32_t> numbers(count);
    std::iota(numbers.begin(), numbers.end(), 0);
    EXPECT_TRUE(std::ranges::is_permutation(clustering.order, numbers));
    for (uint32_t level = 0; level <= tree.leaf_level; ++level) {
      uint32_t row = 0;
      for (Cluster cluster{level, 0}; cluster.index < 1U << level; ++cluster.index) {
        const Range rows = tree.range(cluster);
        ASSERT_EQ(rows.begin, row);
        ASSERT_GT(rows.size(), 0U);
        EXPECT_TRUE(!tree.is_leaf(cluster) || rows.size() <= 64);
        for (; row < rows.end; ++row)
          ASSERT_TRUE(contains(clustering.boxes[cluster.slot()], points[clustering.order[row]]));
      }
      EXPECT_EQ(row, count);
    }
  }
}

TEST(ClusterTree, CoincidentPointsKeepTheirOrderAndAreNeverAdmissible) {
  const std::vector<Point> points(300, Point{1, 2, 3});
  const Clustering clustering = cluster_points(make_tree(300, 64, 64), points);
  EXPECT_TRUE(std::ranges::is_sorted(clustering.order));
  EXPECT_FALSE(admissible(clustering.boxes[1], clustering.boxes[2], 2));
}

TEST(ClusterTree, AdmissibilityComparesTheSmallerDiameterWithTheGap) {
  const Box small{{0, 0, 0}, {3, 4, 0}};
  EXPECT_TRUE(admissible(small, {{5.5, 0, 0}, {100, 100, 0}}, 2));
  EXPECT_FALSE(admissible(small, {{5.4, 0, 0}, {100, 100, 0}}, 2));
}

}  // namespace
}  // namespace hmatrix
