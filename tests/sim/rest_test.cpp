// Orders of steps that random preemption meets too seldom to be relied on.
#include <gtest/gtest.h>

#include "runtime/domain/scheduler.hpp"

namespace troth::runtime {
namespace {

struct NoWakeups final : Signals {
  void wake_worker(std::uint32_t /*thread*/, std::atomic<std::uint32_t>& /*state*/) override {}
  void wake_agent() override {}
};

TEST(RestTrap, AWorkerSleepsAgainBeforeItsWakerHasCountedItOff) {
  NoWakeups signals;
  std::vector<WorkerState> threads(2 + Scheduler::other_threads);
  Scheduler scheduler(threads, 1, signals);
  scheduler.begin_search(1);
  ASSERT_TRUE(scheduler.fall_asleep(1));
  // Worker 0 claims it from inside a task, and then loses its core.
  threads[1].state.store(WorkerState::searching);
  ASSERT_TRUE(scheduler.fall_asleep(1));

  ASSERT_EQ(scheduler.sleepers(), scheduler.workers());
  EXPECT_FALSE(scheduler.is_at_rest(0));
}

}  // namespace
}  // namespace troth::runtime
