#include "base/biased_lock.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/node/threads.hpp"

namespace troth::runtime {
namespace {

void count_from_both_sides(Wakeups& wakeups) {
  constexpr long visits = 2000;
  BiasedLock lock;
  if (wakeups.can_fence()) lock.favour_owner();
  long count = 0;
  std::atomic<bool> is_over{false};
  std::thread visitor([&] {
    for (long made = 0; made < visits;) {
      const auto visit = [&] {
        ++count;
        ++made;
      };
      lock.try_visit([&] { wakeups.fence_all_threads(); }, visit);
    }
    is_over.store(true);
  });
  long own = 0;
  for (; !is_over.load(std::memory_order_relaxed); ++own) {
    ++count;
    lock.unlock();
    for (long pauses = own % 64; pauses > 0; --pauses) _mm_pause();
    lock.lock();
  }
  visitor.join();
  EXPECT_EQ(count, own + visits);
}

TEST(BiasedLock, LosesNoUpdateOfEitherSide) {
  Wakeups wakeups;
  wakeups.allow_fences();
  count_from_both_sides(wakeups);
}

TEST(BiasedLock, NorWhereFencesAreRefused) {
  Wakeups wakeups;
  count_from_both_sides(wakeups);
}

}  // namespace
}  // namespace troth::runtime
