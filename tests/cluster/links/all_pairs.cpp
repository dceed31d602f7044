// Usage: all_pairs LOG FILE. In each round every machine reads a value from every other, and LOG gains a
// byte. It ends once FILE exists, with the number of values that were wrong.
#include <filesystem>
#include <fstream>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Arguments = std::vector<std::string>;
using Numbers = std::vector<std::uint32_t>;

troth::hints on(std::uint32_t machine) { return {.place = troth::on_machine(machine), .pinned = true}; }

Numbers numbers_from(std::uint32_t first) {
  Numbers numbers(50'000);
  std::iota(numbers.begin(), numbers.end(), first);
  return numbers;
}

int is_wrong(const Numbers& numbers, std::uint32_t first) { return numbers != numbers_from(first) ? 1 : 0; }

troth::future<int> play(const Arguments& arguments, std::uint32_t first, const std::vector<int>& verdicts) {
  const int wrong = std::reduce(verdicts.begin(), verdicts.end());
  std::ofstream(arguments.at(0), std::ios::app) << '.';
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  if (wrong != 0 || std::filesystem::exists(arguments.at(1))) return troth::ready(wrong);
  std::vector<troth::future<int>> next;
  for (std::uint32_t maker = 0; maker < troth::machines(); ++maker, ++first) {
    const auto numbers = troth::spawn<numbers_from>(on(maker), first);
    for (std::uint32_t reader = 0; reader < troth::machines(); ++reader)
      next.push_back(troth::spawn<is_wrong>(on(reader), numbers, first));
  }
  return troth::spawn<play>(arguments, first, next);
}

troth::future<int> root(const Arguments& arguments) { return play(arguments, 0, {}); }

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
