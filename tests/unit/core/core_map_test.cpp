#include "runtime/node/core_map.hpp"

#include <gtest/gtest.h>
#include <linux/mempolicy.h>
#include <sys/syscall.h>

#include <fstream>

#include "../security/scratch_folder.hpp"
#include "runtime/node/numa.hpp"

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

AffinityMask mask_of(std::initializer_list<std::uint32_t> cpus) {
  AffinityMask mask;
  for (const std::uint32_t cpu : cpus) mask.add(cpu);
  return mask;
}

const Instant noon = Instant{} + 12h;

TEST(CoreMap, AWorkerGoesFromAnothersCoreToAFreeOne) {
  const CoreMap map;
  CoreMap::Tenant first(map, 0, std::nullopt);
  CoreMap::Tenant second(map, 1, std::nullopt);
  EXPECT_TRUE(first.try_take(5, noon));
  EXPECT_TRUE(first.try_take(3, noon));
  EXPECT_FALSE(second.try_take(3, noon + 500us));
  EXPECT_EQ(second.free_among(mask_of({3, 4, 5})), mask_of({4, 5}));
  EXPECT_TRUE(first.try_take(3, noon + 600us));
}

TEST(CoreMap, ACoreIsNotKeptForAWorkerThatSleepsOrMayHaveBeenMoved) {
  const CoreMap map;
  CoreMap::Tenant first(map, 0, std::nullopt);
  CoreMap::Tenant second(map, 1, std::nullopt);
  EXPECT_TRUE(first.try_take(3, noon));
  first.leave();
  EXPECT_TRUE(second.try_take(3, noon));
  EXPECT_TRUE(first.try_take(3, noon + 1s));
  second.leave();
  EXPECT_FALSE(second.try_take(3, noon + 1s));
}

TEST(CoreMap, AMoveLeavesTheThreadItsMask) {
  AffinityMask before;
  ASSERT_TRUE(before.read());
  const CoreMap map;
  CoreMap::Tenant first(map, 0, std::nullopt);
  CoreMap::Tenant second(map, 1, std::nullopt);
  first.settle(noon);
  second.settle(noon);
  EXPECT_LT(first.free_among(before).count(), before.count());
  AffinityMask after;
  ASSERT_TRUE(after.read());
  EXPECT_EQ(after, before);
}

// Two sockets whose CPUs alternate, and a node that has only memory.
class TwoSockets : public ::testing::Test {
 protected:
  TwoSockets() {
    for (int cpu = 0; cpu < 8; ++cpu)
      create_directories(root_ / (cpu % 2 == 0 ? "node0" : "node10") / ("cpu" + std::to_string(cpu)));
    create_directories(root_ / "node2");
    std::ofstream(root_ / "online") << "0,2,10\n";
  }
  [[nodiscard]] NumaLayout layout(std::initializer_list<std::uint32_t> allowed, std::uint32_t workers) const {
    return {mask_of(allowed), workers, root_};
  }

 private:
  security::ScratchFolder folder_;
  std::filesystem::path root_ = folder_ / "node";
};

TEST_F(TwoSockets, EachHasItsShareOfTheWorkers) {
  const NumaLayout numa = layout({0, 1, 2, 3, 4, 6}, 6);
  for (std::uint32_t worker = 0; worker < 6; ++worker)
    EXPECT_EQ(numa.home_of(worker), worker < 4 ? mask_of({0, 2, 4, 6}) : mask_of({1, 3}));
}

TEST_F(TwoSockets, WorkersThatNeedOnlyOneHaveNoHome) {
  EXPECT_EQ(layout({0, 1, 2, 3, 4, 6}, 4).home_of(0), std::nullopt);
  EXPECT_EQ(layout({1, 3}, 4).home_of(0), std::nullopt);
  EXPECT_EQ(NumaLayout(mask_of({0, 1}), 2, "/no/such/folder").home_of(0), std::nullopt);
}

TEST_F(TwoSockets, AWorkerThatHasStrayedGoesHome) {
  const CoreMap map;
  CoreMap::Tenant last(map, 3, layout({0, 1, 2, 3}, 4).home_of(3));
  EXPECT_FALSE(last.try_take(2, noon));
  EXPECT_EQ(last.free_among(mask_of({0, 1, 2, 3})), mask_of({1, 3}));
  EXPECT_TRUE(last.try_take(3, noon));
}

TEST_F(TwoSockets, MemoryIsInterleavedIfWorkersSpanBoth) {
  int policy = -1;
  syscall(SYS_get_mempolicy, &policy, nullptr, 0UL, nullptr, 0UL);
  if (policy != MPOL_DEFAULT)
    GTEST_SKIP() << "this process may not choose a memory policy, or has been given one";
  const memory::Mapping mapping(1 << 20, true);
  const auto policy_for = [&](std::uint32_t workers) {
    layout({0, 1, 2, 3}, workers).interleave(mapping.bytes());
    syscall(SYS_get_mempolicy, &policy, nullptr, 0UL, &mapping.bytes().back(), std::uint64_t{MPOL_F_ADDR});
    return policy;
  };
  EXPECT_EQ(policy_for(2), MPOL_DEFAULT);
  EXPECT_EQ(policy_for(4), MPOL_INTERLEAVE);
}

}  // namespace
}  // namespace troth::runtime
