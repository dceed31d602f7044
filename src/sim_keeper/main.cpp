// troth-sim-keeper: runs the real coordinator on a modelled cluster. See docs/internals/testing.md.
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "control/files.hpp"
#include "sim_keeper/scenario.hpp"

namespace troth::keeper::simulated {
namespace {

using Counts = std::map<std::string, std::uint64_t>;

// Each seed has a process to itself, so that no run can affect another.
class Sweep {
 public:
  explicit Sweep(std::string replay) : replay_(std::move(replay)) {}

  void start(const Scenario& scenario) {
    std::array<int, 2> ends{};
    if (::pipe(ends.data()) != 0) throw_errno("cannot start a run");
    Child child{scenario.seed, Descriptor(ends[0])};
    const Descriptor writer(ends[1]);
    (void)std::fflush(nullptr);
    const pid_t pid = ::fork();
    if (pid < 0) throw_errno("cannot start a run");
    if (pid > 0) return (void)children_.emplace(pid, std::move(child));
    // A loop that takes no simulated time would never reach the run's own limit.
    const rlimit seconds{600, 600};
    ::setrlimit(RLIMIT_CPU, &seconds);
    const std::string counts = to_text(play(scenario));
    (void)std::fflush(nullptr);
    std::_Exit(::write(writer.get(), counts.data(), counts.size()) == std::ssize(counts) ? 0 : 1);
  }

  void finish_one() {
    int status = 0;
    const auto ended = children_.extract(::wait(&status));
    if (!ended) throw_errno("cannot wait for a run");
    std::array<char, 4096> text{};
    if (status == 0 && ::read(ended.mapped().counts.get(), text.data(), text.size() - 1) > 0) {
      for (const auto& [event, count] : Json::parse(text.data()).get<Counts>()) counts_[event] += count;
      return;
    }
    ++failures_;
    if (WIFSIGNALED(status)) fmt::print(stderr, "the run died of signal {}\n", WTERMSIG(status));
    fmt::print(stderr, "seed {0} failed; replay it with: {1} --seed {0} --trace\n", ended.mapped().seed,
               replay_);
  }

  [[nodiscard]] std::size_t running() const { return children_.size(); }
  [[nodiscard]] std::size_t failures() const { return failures_; }
  [[nodiscard]] const Counts& counts() const { return counts_; }

 private:
  struct Child {
    std::uint64_t seed;
    Descriptor counts;
  };

  const std::string replay_;
  std::map<pid_t, Child> children_;
  Counts counts_;
  std::size_t failures_ = 0;
};

int run(int argc, char** argv) {
  CLI::App app("Runs Troth's coordinator on a modelled cluster with faults, and checks its guarantees.");
  Scenario scenario;
  std::uint64_t seeds = 1;
  std::size_t jobs = 1;
  std::size_t most_failures = 10;
  app.add_option("--seed", scenario.seed, "The first seed");
  app.add_option("--seeds", seeds, "How many seeds to run");
  app.add_option("--jobs", jobs, "How many to run at a time")->check(CLI::Range(1, 1024));
  app.add_option("--most-failures", most_failures, "Start no more seeds once this many have failed");
  app.add_option("--machines", scenario.machines, "The default is three to six")->check(CLI::Range(2, 10000));
  app.add_flag("--site", scenario.is_at_site, "The catalog is a site's etcd, which may be restored unseen");
  app.add_flag("--groups", scenario.has_groups, "The jobs have groups");
  app.add_flag("--trace", scenario.traces,
               "Print the keepers' logs, the faults, and each file that is kept or lost");
  CLI11_PARSE(app, argc, argv);

  std::string replay = argv[0];
  if (scenario.machines != 0) replay += fmt::format(" --machines {}", scenario.machines);
  if (scenario.is_at_site) replay += " --site";
  if (scenario.has_groups) replay += " --groups";
  Sweep sweep(replay);
  for (; seeds > 0 && sweep.failures() < most_failures; --seeds, ++scenario.seed) {
    sweep.start(scenario);
    if (sweep.running() == jobs) sweep.finish_one();
  }
  while (sweep.running() > 0) sweep.finish_one();
  for (const auto& [event, count] : sweep.counts()) fmt::print("{} {}\n", event, count);
  fmt::print("failed {}\n", sweep.failures());
  return sweep.failures() == 0 ? 0 : 1;
}

}  // namespace
}  // namespace troth::keeper::simulated

int main(int argc, char** argv) { return troth::keeper::simulated::run(argc, argv); }
