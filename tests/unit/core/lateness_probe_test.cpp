#include "runtime/node/lateness_probe.hpp"

#include <gtest/gtest.h>

namespace troth::runtime {
namespace {

using namespace std::chrono_literals;

TEST(LatenessProbe, MeasuresOnlyWhileItIsAskedTo) {
  LatenessProbe probe;
  for (int round = 0; round < 2; ++round) {
    Lateness found;
    for (; found.tries == 0; found = probe.take(1h)) std::this_thread::sleep_for(10ms);
    EXPECT_GT(found.sum, 0ns);
    EXPECT_LE(found.sum, found.tries * Lateness::most);
    probe.take(0s);
    std::this_thread::sleep_for(20 * Lateness::nap);
    EXPECT_LE(probe.take(0s).tries, 1);  // the one that was under way
  }
}

}  // namespace
}  // namespace troth::runtime
