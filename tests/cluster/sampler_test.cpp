#include "keeper/node/sampler.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <future>

#include "control/policy.hpp"

namespace troth::keeper {
namespace {

// A process that waits, or that `signal` has ended and that nobody has reaped.
class StandIn {
 public:
  explicit StandIn(int signal) {
    while (pid == 0) ::pause();
    if (signal == 0) return;
    ::kill(pid, signal);
    siginfo_t ending{};
    ::waitid(P_PID, static_cast<id_t>(pid), &ending, WEXITED | WNOWAIT);
  }
  ~StandIn() {
    ::kill(pid, SIGKILL);
    ::waitpid(pid, nullptr, 0);
  }
  StandIn(const StandIn&) = delete;
  StandIn& operator=(const StandIn&) = delete;

  const pid_t pid = ::fork();
};

TEST(Sampler, ANodeThatDiesWithTheFirstOfItsDomainWasNotKilledFromOutside) {
  const StandIn crashed(SIGALRM);
  const StandIn orphan(SIGKILL);
  const StandIn sound(0);
  const StandIn victim(SIGKILL);
  auto heard = std::make_shared<std::promise<Verdict>>();
  std::future<Verdict> first = heard->get_future();
  Sampler sampler([heard](const Verdict& verdict) mutable {
    if (heard) std::exchange(heard, nullptr)->set_value(verdict);
  });
  sampler.add_domain({crashed.pid, orphan.pid}, 0);
  sampler.add_domain({sound.pid, victim.pid}, 2);
  const Verdict verdict = first.get();
  EXPECT_EQ(verdict.text, "node 3 was killed by signal 9 (SIGKILL)");
  EXPECT_EQ(verdict.subject, signalled);
}

}  // namespace
}  // namespace troth::keeper
