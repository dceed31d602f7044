#include "runtime/domain/thread_sight.hpp"

#include <gtest/gtest.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>
#include <thread>

namespace troth::runtime {
namespace {

class Waiter : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends_.data()), 0); }
  void TearDown() override {
    if (child_ <= 0) return;
    kill(child_, SIGKILL);
    waitpid(child_, nullptr, 0);
  }

  void repeat_in_child(const std::function<void(int)>& wait) {
    for (child_ = fork(); child_ == 0;) wait(ends_[0]);
  }

  ThreadSight when_asleep(std::uint64_t least_sleeps, bool feeds = false) {
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
      const ThreadSight sight = sight_of(folder_of_thread(child_)).value_or(ThreadSight{});
      const bool waits = sight.wait == ThreadSight::Wait::polling || sight.wait == ThreadSight::Wait::other;
      if (waits && sight.sleeps >= least_sleeps) return sight;
      if (feeds) send(ends_[1], "", 1, 0);
    }
  }

  bool seems_to_get_data(bool feeds) {
    const auto began = std::chrono::steady_clock::now();
    ThreadSight before = when_asleep(0);
    before.quiet_seconds = before.limit_seconds;
    const ThreadSight after = when_asleep(before.sleeps + 30, feeds);
    return was_woken_by_data(before, after, std::chrono::steady_clock::now() - began);
  }

  static void receive(int socket, timeval limit) {
    setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof limit);
    char byte = 0;
    recv(socket, &byte, 1, 0);
  }

  [[nodiscard]] pid_t child() const { return child_; }

 private:
  std::array<int, 2> ends_{};
  pid_t child_ = 0;
};

TEST_F(Waiter, PollsThatTimeOutAreNoData) {
  repeat_in_child([](int /*socket*/) { poll(nullptr, 0, 20); });
  EXPECT_FALSE(seems_to_get_data(false));
}

TEST_F(Waiter, NorAreReadsThatTimeOut) {
  repeat_in_child([](int socket) { receive(socket, {0, 20'000}); });
  EXPECT_FALSE(seems_to_get_data(false));
}

TEST_F(Waiter, ReadsThatEndSoonerAre) {
  repeat_in_child([](int socket) { receive(socket, {600, 0}); });
  EXPECT_TRUE(seems_to_get_data(true));
}

TEST(LongLimit, OneWakeupIsDataUnlessTheLimitCouldHavePassed) {
  using namespace std::chrono_literals;
  const auto sight = [](double quiet_seconds, std::uint64_t sleeps) {
    return ThreadSight{.wait = ThreadSight::Wait::other,
                       .limit_seconds = 30,
                       .quiet_seconds = quiet_seconds,
                       .sleeps = sleeps};
  };
  EXPECT_TRUE(was_woken_by_data(sight(2, 0), sight(0, 1), 1s));
  EXPECT_FALSE(was_woken_by_data(sight(29.5, 0), sight(0, 1), 1s));
}

TEST_F(Waiter, AStoppedProcessIsNotShortOfACore) {
  repeat_in_child([](int /*socket*/) { (void)raise(SIGSTOP); });
  waitpid(child(), nullptr, WUNTRACED);
  EXPECT_EQ(sight_of(folder_of_thread(child())).value_or(ThreadSight{}).wait, ThreadSight::Wait::other);
}

}  // namespace
}  // namespace troth::runtime
