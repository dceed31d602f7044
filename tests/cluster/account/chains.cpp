// Usage: chains FOLDER FILE COUNT [groups | reads]. That many chains of tasks go on until FILE exists, and
// log their steps in FOLDER. Each is a group if it says so, or else each step reads some of the input "x".
#include <filesystem>
#include <fstream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Words = std::vector<std::string>;
using Bytes = troth::buffer<char>;

troth::future<int> advance(const Words& words, std::uint64_t chain, std::uint64_t step, const Bytes&) {
  std::ofstream(std::filesystem::path(words.at(0)) / std::to_string(chain), std::ios::app) << step << '\n';
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  if (std::filesystem::exists(words.at(1))) return troth::ready(1);
  constexpr std::uint64_t mebibyte = 1 << 20;
  return troth::spawn<advance>(
      words, chain, step + 1,
      words.back() == "reads" ? troth::input("x", step, 3 * mebibyte) : troth::ready(Bytes()));
}

std::size_t count_ends(const std::vector<int>& ends) { return ends.size(); }

troth::future<std::size_t> root(const Words& words) {
  std::vector<troth::future<int>> ends;
  for (std::uint64_t chain = 0, count = std::stoull(words.at(2)); chain < count; ++chain) {
    ends.push_back(
        troth::spawn<advance>({.team = troth::part(chain, count), .group = words.back() == "groups"}, words,
                              chain, std::uint64_t{0}, Bytes()));
  }
  return troth::spawn<count_ends>(ends);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
