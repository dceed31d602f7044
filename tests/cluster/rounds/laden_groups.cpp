// 40 groups, with arguments of 1 MiB each. Usage: laden_groups FOLDER
// Each lasts while FOLDER/stay exists, and adds a line to FOLDER/trail at each step.
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

std::filesystem::path folder;

future<int> chain(int index, long step) {
  std::ofstream(folder / "trail", std::ios::app) << index << '.' << step << ' ' << getpid() << '\n';
  usleep(10'000);
  return exists(folder / "stay") ? spawn<chain>(index, step + 1) : troth::ready(1);
}

future<int> group(int index, const troth::buffer<char>& /*load*/) { return spawn<chain>(index, 0); }
int count(const std::vector<int>& ends) { return static_cast<int>(ends.size()); }

future<int> root(const std::vector<std::string>& /*arguments*/) {
  std::vector<future<int>> ends(40);
  for (int index = 0; future<int> & end : ends) {
    troth::buffer<char> load(1 << 20);
    std::fill_n(load.mutable_data(), load.size(), 'x');
    end = spawn<group>({.team = troth::part(index, 40), .group = true}, index, std::move(load));
    ++index;
  }
  return spawn<count>(ends);
}

}  // namespace

int main(int argc, char** argv) {
  folder = argv[1];
  return troth::run<root>(argc, argv);
}
