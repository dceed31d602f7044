#include "sim/sweep.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <map>
#include <system_error>

#include "memory/heap.hpp"
#include "sim/plants.hpp"

namespace troth::sim {
namespace {

// A loop inside one step never reaches the simulator's own checks.
constexpr rlim_t most_cpu_seconds = 1200;

[[noreturn]] void run_child(const std::function<Probes(std::uint64_t)>& run, std::uint64_t seed,
                            Probes& result) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit cpu{most_cpu_seconds, most_cpu_seconds};
  setrlimit(RLIMIT_CPU, &cpu);
  try {
    result = run(seed);
  } catch (const std::exception& problem) {
    violation(problem.what());
  }
  (void)std::fflush(nullptr);
  std::_Exit(0);
}

}  // namespace

Findings sweep(const Sweep& plan, const std::function<Probes(std::uint64_t)>& run) {
  struct Child {
    std::uint64_t seed;
    std::unique_ptr<memory::Mapping> result;
  };
  const std::string planting = planting_prefix();
  Findings findings;
  std::map<pid_t, Child> children;
  for (std::uint64_t started = 0;;) {
    const bool more = started < plan.seeds && findings.failed_seeds.size() < plan.most_failures;
    if (more && children.size() < plan.jobs) {
      Child child{plan.first_seed + started++, std::make_unique<memory::Mapping>(sizeof(Probes), true)};
      (void)std::fflush(nullptr);
      const pid_t pid = fork();
      if (pid < 0) throw std::system_error(errno, std::generic_category(), "cannot start a run");
      if (pid == 0) run_child(run, child.seed, *new (child.result->bytes().data()) Probes);
      children.emplace(pid, std::move(child));
      continue;
    }
    if (children.empty()) return findings;
    int status = 0;
    const auto ended = children.extract(wait(&status));
    if (ended.empty()) continue;
    const Child& child = ended.mapped();
    if (status == 0) {
      findings.probes.add(*reinterpret_cast<const Probes*>(child.result->bytes().data()));
      continue;
    }
    findings.failed_seeds.push_back(child.seed);
    if (WIFSIGNALED(status) && WTERMSIG(status) != SIGABRT) {
      fmt::print(stderr, "the run died of signal {}\n", WTERMSIG(status));
    }
    fmt::print(stderr, "seed {} failed; replay it with: {}{}\n", child.seed, planting,
               plan.replay(child.seed));
  }
}

}  // namespace troth::sim
