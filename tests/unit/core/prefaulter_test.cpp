#include "runtime/node/prefaulter.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include "runtime/domain/thread_context.hpp"
#include "silence.hpp"

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

class Prefaulting : public testing::Test, private Clock {
 protected:
  static constexpr std::size_t budget_bytes = 64 << 20;
  static constexpr std::size_t value_bytes = 256 << 10;

  [[nodiscard]] Instant now() const override { return time_; }

  void grow() { context_.allocate(value_bytes); }

  // Whether the room for one more value gets its pages in that time.
  [[nodiscard]] bool is_prepared_within(Duration limit) const {
    const std::size_t offset = domain_.heap.peak_bytes() + value_bytes;
    std::byte* const page =
        reinterpret_cast<std::byte*>(&domain_.heap) + offset - offset % memory::page_bytes;
    for (; limit > 0ms; limit -= 1ms) {
      unsigned char resident = 0;
      if (mincore(page, memory::page_bytes, &resident) == 0 && resident == 1) return true;
      std::this_thread::sleep_for(1ms);
    }
    return false;
  }

  Instant time_{1h};
  const Attempt attempt_{Topology({Topology::Shape{}, Topology::Shape{}})};
  const memory::Mapping mapping_{Domain::mapping_bytes(budget_bytes, {}, 2), false};
  Silence signals_;
  Domain& domain_ = Domain::create(mapping_.bytes(), attempt_, 0, budget_bytes, *this, signals_);
  ThreadContext context_{domain_};
};

TEST_F(Prefaulting, AHostWithCoresToSparePreparesAtOnce) {
  Prefaulter prefaulter(domain_, false);
  grow();
  prefaulter.tend();
  EXPECT_TRUE(is_prepared_within(60s));
}

TEST_F(Prefaulting, ACrowdedHostWaitsUntilTheHeapHasStoppedGrowing) {
  Prefaulter prefaulter(domain_, true);
  for (int value = 0; value < 2; ++value, time_ += 1s) {
    grow();
    prefaulter.tend();
    EXPECT_FALSE(is_prepared_within(50ms));
  }
  prefaulter.tend();
  EXPECT_TRUE(is_prepared_within(60s));
}

}  // namespace
}  // namespace troth::runtime
