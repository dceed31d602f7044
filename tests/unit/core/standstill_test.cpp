// A standstill ends, though it takes too long for a job to show that.
#include "runtime/budget/standstill.hpp"

#include <gtest/gtest.h>

#include "silence.hpp"

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

TEST(Standstill, TheWholeBudgetIsYieldedInStepsAndThenItIsOver) {
  constexpr std::size_t budget_bytes = 64 << 20;
  const Attempt attempt{Topology({Topology::Shape{}, Topology::Shape{}})};
  const memory::Mapping mapping{Domain::mapping_bytes(budget_bytes, {}, 2), false};
  const SteadyClock clock;
  Silence signals;
  Domain& domain = Domain::create(mapping.bytes(), attempt, 0, budget_bytes, clock, signals);
  domain.uplink.withholds_credit.store(true);

  Standstill standstill(domain);
  Duration waited{};
  for (; !standstill.is_over() && waited < 48h; waited += 1s) {
    standstill.tend(Instant(waited));
    if (waited == 1min) EXPECT_FALSE(domain.budget.has_yielded_room_for(budget_bytes / 8 * 7));
  }
  EXPECT_TRUE(standstill.is_over());
  EXPECT_GT(waited, 24h);
  EXPECT_TRUE(domain.budget.has_yielded_room_for(budget_bytes - domain.budget.firm()));

  domain.uplink.withholds_credit.store(false);
  standstill.tend(Instant(waited));
  EXPECT_EQ(domain.budget.yielded(), 0U);
}

}  // namespace
}  // namespace troth::runtime
