// hoarder COUNT GATE: keeps COUNT values of 256 KiB, placed evenly, until the path GATE exists. Then it
// checks every word, and returns how many values were right.
#include <algorithm>
#include <filesystem>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Words = troth::buffer<std::uint64_t>;
constexpr std::uint64_t words = 32 << 10;

Words make(std::uint64_t index) {
  Words value(words);
  std::iota(value.mutable_data(), value.mutable_data() + words, index * words);
  return value;
}

bool is_right(const Words& value, std::uint64_t index) {
  std::uint64_t expected = index * words;
  return value.size() == words &&
         std::ranges::all_of(value, [&](std::uint64_t word) { return word == expected++; });
}

bool is_open(const std::string& gate) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return std::filesystem::exists(gate);
}

troth::task<long> root(std::vector<std::string> arguments) {
  std::vector<troth::future<Words>> values(std::stoul(arguments.at(0)));
  for (std::uint32_t index = 0; index < values.size(); ++index)
    values[index] =
        troth::spawn<make>({.place = troth::on_machine(index), .pinned = true}, std::uint64_t{index});
  for (bool open = false; !open;) open = co_await troth::spawn<is_open>(arguments.at(1));
  long right = 0;
  for (std::uint32_t index = 0; index < values.size(); ++index)
    right += co_await troth::spawn<is_right>(values[index], std::uint64_t{index}) ? 1 : 0;
  co_return right;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
