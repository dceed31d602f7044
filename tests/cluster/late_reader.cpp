// late_reader INPUT GATE: once the path GATE exists, every machine sums the bytes of INPUT.
#include <filesystem>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

namespace {

bool await_gate(const std::string& gate) {
  while (!std::filesystem::exists(gate)) std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return true;
}

long sum(const troth::buffer<char>& bytes) { return std::accumulate(bytes.begin(), bytes.end(), 0L); }

troth::future<long> load(const std::string& name, bool /*open*/) {
  return troth::spawn<sum>({.pinned = true}, troth::input(name));
}

std::vector<troth::future<long>> root(const std::vector<std::string>& arguments) {
  const troth::future<bool> open = troth::spawn<await_gate>(arguments.at(1));
  std::vector<troth::future<long>> sums;
  sums.reserve(troth::machines());
  for (std::uint32_t machine = 0; machine < troth::machines(); ++machine)
    sums.push_back(
        troth::spawn<load>({.place = troth::on_machine(machine), .pinned = true}, arguments.at(0), open));
  return sums;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
