#include "control/thread_group.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <latch>
#include <set>

#include "base/linux.hpp"

namespace troth::keeper {
namespace {

pid_t thread_that_works() {
  pid_t thread = 0;
  (void)ThreadGroup().start([&] { thread = thread_id(); });
  return thread;
}

TEST(ThreadGroup, WorkThatComesInTurnStartsFewThreads) {
  std::set<pid_t> threads;
  for (int turn = 0; turn < 1000; ++turn) threads.insert(thread_that_works());
  EXPECT_FALSE(threads.contains(0));
  EXPECT_LT(threads.size(), 500U);
}

TEST(ThreadGroup, NoWorkWaitsForAnother) {
  constexpr int pieces = 50;
  for (int round = 0; round < 3; ++round) {
    std::latch all(pieces);
    ThreadGroup group;
    for (int piece = 0; piece < pieces; ++piece) ASSERT_TRUE(group.start([&] { all.arrive_and_wait(); }));
    group.close();
    EXPECT_TRUE(all.try_wait());
    EXPECT_FALSE(group.start([] {}));
  }
}

TEST(ThreadGroup, AForkedChildStartsItsOwnThreads) {
  for (int turn = 0; turn < 10; ++turn) (void)thread_that_works();
  const pid_t child = ::fork();
  if (child == 0) ::_exit(thread_that_works() == 0 ? 1 : 0);
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace troth::keeper
