// Where the H-LU's hints put its blocks, on clusters of several shapes.
#include "hmatrix/hints.hpp"

#include <set>

#include "../../sim/scenario.hpp"
#include "runtime/task/worker.hpp"

namespace troth::sim {
namespace {

using hmatrix::Job;
using hmatrix::Side;

// How many machines keep the leaves between the first `rows` rows and the diagonal, up to 512 columns away.
template <std::uint32_t Unknowns, std::uint32_t Rows>
std::uint64_t count_keepers(const Arguments& /*arguments*/) {
  const hmatrix::Tree tree = hmatrix::make_tree(Unknowns, 64, 512);
  hmatrix::Hints hints;
  hints.fit_to_team();
  runtime::Domain& domain = runtime::Worker::current()->domain();
  std::set<std::uint32_t> keepers;
  for (std::uint32_t row = 0; row < Rows / 64; ++row) {
    for (std::uint32_t column = row - std::min(row, 8U); column <= row; ++column) {
      for (const Side side : {Side::lower, Side::upper}) {
        const hmatrix::BlockId leaf{{tree.leaf_level, row}, {tree.leaf_level, column}, side};
        keepers.insert(domain.locate({}, hints.place(tree, {Job::sum, leaf})).domain);
      }
    }
  }
  return keepers.size();
}

template <std::uint32_t Unknowns, std::uint32_t Rows>
void expect_keepers(std::uint32_t machines, std::uint32_t cores, std::uint64_t expected) {
  run_seeds(1, {.domains = machines, .shape = {1, cores}, .monitored = false},
            program_of<count_keepers<Unknowns, Rows>>(expected, 1));
}

// The first strip has no tile left of its pivots, and the second has one.
TEST(Hints, SmallMachinesShareTheRowsThatLargerOnesKeepWhole) {
  expect_keepers<65536, 1024>(64, 8, 7);
  expect_keepers<65536, 1024>(64, 1, 1 + 3 + 6 * 5);
}

TEST(Hints, LargeMachinesKeepWiderStrips) {
  expect_keepers<65536, 1024>(16, 24, 7);
  expect_keepers<65536, 1024>(16, 32, 3);
  expect_keepers<65536, 1024>(16, 64, 1);
}

TEST(Hints, AStripHasAsManyLeavesAtAnySize) { expect_keepers<40001, 1024>(64, 8, 7); }

TEST(Hints, FewSmallMachinesKeepWholeStrips) { expect_keepers<65536, 1024>(16, 1, 7); }

TEST(Hints, OneSystemLeavesMostOfAHugeClusterAloneUnlessItNeedsTheMemory) {
  expect_keepers<1 << 18, 1 << 18>(600, 1, 128);
  expect_keepers<1 << 21, 1 << 21>(200, 1, 200);
  expect_keepers<1 << 21, 1 << 21>(600, 1, 256);
  expect_keepers<1 << 22, 1 << 22>(600, 1, 512);
}

}  // namespace
}  // namespace troth::sim
