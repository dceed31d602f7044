// Two groups wait until the folder GATE has gone, and then 64 plain tasks wait until GATE.wide has.
// The result is what troth::machines() said in between.
//   phases GATE
#include <filesystem>
#include <thread>
#include <troth/troth.hpp>

namespace {

troth::future<int> wait_at(const std::string& gate) {
  if (!std::filesystem::exists(gate)) return troth::ready(0);
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return troth::spawn<wait_at>(gate);
}

std::uint32_t pass_on(std::uint32_t machines, const std::vector<int>& /*after*/) { return machines; }

troth::future<std::uint32_t> go_wide(const std::string& gate, const std::vector<int>& /*after*/) {
  std::vector<troth::future<int>> waits(64);
  for (troth::future<int>& wait : waits) wait = troth::spawn<wait_at>(gate + ".wide");
  return troth::spawn<pass_on>(troth::machines(), waits);
}

troth::future<std::uint32_t> root(const std::vector<std::string>& arguments) {
  std::vector<troth::future<int>> waits;
  for (const std::uint32_t index : {0, 1})
    waits.push_back(troth::spawn<wait_at>({.team = troth::part(index, 2), .group = true}, arguments.at(0)));
  return troth::spawn<go_wide>(arguments.at(0), waits);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
