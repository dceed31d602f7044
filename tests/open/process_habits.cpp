// process_habits steered|read GATE: things that a program may do in its process.
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>
#include <troth/troth.hpp>

namespace {

// As a static library may choose its kernels.
long steered() { return std::getenv("HASTE") != nullptr ? 2 : 1; }  // NOLINT(concurrency-mt-unsafe)

long read_number(long before) {
  long number = 0;
  std::cin >> number;
  return 10 * before + number;
}

troth::future<long> hold(const std::string& gate, long number) {
  const std::ofstream mark(gate + ".reached");
  if (std::filesystem::exists(gate)) return troth::ready(number);
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return troth::spawn<hold>(gate, number);
}

std::vector<troth::future<long>> root(const std::vector<std::string>& arguments) {
  const auto on = [](unsigned node) { return troth::hints{.place = troth::on_node(node), .pinned = true}; };
  if (arguments.at(0) == "steered") return {troth::spawn<steered>(on(0)), troth::spawn<steered>(on(1))};
  return {troth::spawn<read_number>(troth::spawn<hold>(arguments.at(1), troth::spawn<read_number>(0)))};
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
