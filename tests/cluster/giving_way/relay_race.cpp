// Usage: relay_race LOG FILE. Runners go from machine to machine until FILE exists, so no machine can save
// its work by itself. Each leg adds a line to LOG, which so shows what was run twice.
#include <filesystem>
#include <fstream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Arguments = std::vector<std::string>;
using Baton = std::vector<std::uint32_t>;

constexpr std::uint32_t runners = 16;

troth::future<bool> run_leg(const Arguments& arguments, std::uint32_t runner, std::uint32_t leg,
                            Baton baton) {
  std::ofstream(arguments.at(0), std::ios::app) << runner << ':' << leg << '\n';
  std::this_thread::sleep_for(std::chrono::milliseconds(10));
  if (std::filesystem::exists(arguments.at(1))) return troth::ready(baton == Baton(leg, runner));
  baton.push_back(runner);
  return troth::spawn<run_leg>({.place = troth::on_machine(runner + leg), .pinned = true}, arguments, runner,
                               leg + 1, std::move(baton));
}

int count_right(int so_far, bool is_right) { return so_far + (is_right ? 1 : 0); }

troth::future<int> root(const Arguments& arguments) {
  troth::future<int> right = troth::ready(0);
  for (std::uint32_t runner = 0; runner < runners; ++runner)
    right = troth::spawn<count_right>(right, troth::spawn<run_leg>(arguments, runner, 0U, Baton()));
  return right;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
