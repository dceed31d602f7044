// Usage: relay_race LOG FILE [groups]. Runners go from machine to machine until FILE exists, so no machine
// can save its work by itself. Each leg adds a line to LOG, which so shows what was run twice. With `groups`
// they run in two.
#include <filesystem>
#include <fstream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Arguments = std::vector<std::string>;
using Baton = std::vector<std::uint32_t>;

constexpr std::uint32_t runners = 16;

troth::future<int> run_leg(const Arguments& arguments, std::uint32_t runner, std::uint32_t leg, Baton baton) {
  std::ofstream(arguments.at(0), std::ios::app) << runner << ':' << leg << '\n';
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  if (std::filesystem::exists(arguments.at(1))) return troth::ready(baton == Baton(leg, runner) ? 1 : 0);
  baton.push_back(runner);
  return troth::spawn<run_leg>({.place = troth::on_machine(runner + leg), .pinned = true}, arguments, runner,
                               leg + 1, std::move(baton));
}

int add(int so_far, int more) { return so_far + more; }

// Returns how many of its runners arrive with the right baton.
troth::future<int> run_half(const Arguments& arguments, std::uint32_t half) {
  troth::future<int> right = troth::ready(0);
  for (std::uint32_t runner = half * runners / 2; runner < (half + 1) * runners / 2; ++runner)
    right = troth::spawn<add>(right, troth::spawn<run_leg>(arguments, runner, 0U, Baton()));
  return right;
}

troth::future<int> root(const Arguments& arguments) {
  const auto start = [&](std::uint32_t half) {
    const troth::hints as_group{.team = troth::part(half, 2), .group = true};
    return troth::spawn<run_half>(arguments.size() > 2 ? as_group : troth::hints(), arguments, half);
  };
  const troth::future<int> first = start(0);
  return troth::spawn<add>(first, start(1));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
