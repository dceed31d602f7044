// Prints how many of troth-hlu's kernel steps each machine takes in a second, as a JSON list.
//
// One core of each machine steps for three seconds, all at once, and stands for the machine's other cores.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <chrono>
#include <troth/troth.hpp>

#include "hlu/steps.hpp"

namespace {

using Clock = std::chrono::steady_clock;

double steps_a_second() {
  const Clock::time_point start = Clock::now();
  std::chrono::duration<double> elapsed{};
  std::uint64_t steps = 0;
  for (std::uint64_t state = 1; elapsed < std::chrono::seconds(3); elapsed = Clock::now() - start) {
    state = hlu::run_steps(state, hlu::kFewestSteps);
    steps += hlu::kFewestSteps;
  }
  return troth::cores() * static_cast<double>(steps) / elapsed.count();
}

std::string list(const std::vector<double>& speeds) {
  return fmt::format("[{:.0f}]", fmt::join(speeds, ","));
}

troth::future<std::string> root(const std::vector<std::string>& /*arguments*/) {
  std::vector<troth::future<double>> speeds(troth::machines());
  for (std::size_t machine = 0; machine < speeds.size(); ++machine)
    speeds[machine] = troth::spawn<steps_a_second>({.place = troth::on_machine(machine), .pinned = true});
  return troth::spawn<list>(speeds);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
