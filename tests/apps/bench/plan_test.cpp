// The schedule that StarPU is given. It needs none of StarPU, so every build checks that it still follows
// troth-hlu.
#include "../../../bench/starpu_hlu/plan.hpp"

#include <gtest/gtest.h>

#include <set>

namespace bench {
namespace {

TEST(Plan, UsesEveryRankAndSubmitsEachTaskAfterThoseThatItReads) {
  const hlu::BinaryGraph graph(GRAPH_FILE);
  ASSERT_GT(graph.tasks.size(), 1000U);
  for (const char* mapping : {"troth", "fixed", "mixed", "strips", "tiles"}) {
    SCOPED_TRACE(mapping);
    const Plan plan(graph, {.mapping = mapping, .hints = {.wide_strip = 512}}, 4);
    EXPECT_EQ(std::set(plan.owners.begin(), plan.owners.end()), (std::set<uint8_t>{0, 1, 2, 3}));
    std::vector<bool> submitted(graph.tasks.size());
    for (const uint32_t task : plan.order) {
      for (const uint32_t input : graph.inputs_of(task)) ASSERT_TRUE(submitted[graph.values[input].task]);
      submitted[task] = true;
    }
    EXPECT_EQ(std::ranges::count(submitted, false), 0);
  }
}

TEST(Plan, TheSitesKeepMostReadsOnTheirOwnRank) {
  const hlu::BinaryGraph graph(GRAPH_FILE);
  const Plan plan(graph, {.mapping = "fixed"}, 8);
  std::size_t local = 0;
  for (uint32_t task = 0; task < graph.tasks.size(); ++task) {
    for (const uint32_t input : graph.inputs_of(task))
      local += plan.owners[graph.values[input].task] == plan.owners[task] ? 1 : 0;
  }
  EXPECT_GT(local, graph.inputs.size() / 3);  // chance would give an eighth
}

}  // namespace
}  // namespace bench
