// process_habits steered|read GATE|fill FILE: things that a program may do in its process.
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>
#include <troth/troth.hpp>

extern "C" bool seek_large_stream(std::FILE* file, long place);

namespace {

std::FILE* table = nullptr;

// Writes a digit at its own place.
long fill(long digit) {
  if (!seek_large_stream(table, digit)) return 0;
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return std::fprintf(table, "%ld", digit) + std::fflush(table);
}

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
  if (arguments.at(0) == "fill") {
    std::vector<troth::future<long>> written(10);
    for (unsigned digit = 0; digit < written.size(); ++digit)
      written[digit] = troth::spawn<fill>(on(digit), digit);
    return written;
  }
  return {troth::spawn<read_number>(troth::spawn<hold>(arguments.at(1), troth::spawn<read_number>(0)))};
}

}  // namespace

int main(int argc, char** argv) {
  if (argv[1] == std::string_view("fill")) table = std::fopen(argv[2], "w");
  return troth::run<root>(argc, argv);
}
