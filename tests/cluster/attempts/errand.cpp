// Small jobs that meet the machine they run on. The first argument chooses one.
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <mutex>
#include <sstream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::report;
using Bytes = troth::buffer<char>;

constexpr std::chrono::milliseconds nap{20};
constexpr troth::hints first{.place = troth::on_machine(0), .pinned = true};
constexpr troth::hints second{.place = troth::on_machine(1), .pinned = true};

report say(std::string text) { return {.text = std::move(text), .files = {}}; }
report say_number(long number) { return say(std::to_string(number)); }

void await_gate(const std::string& gate) {
  const std::ofstream mark(gate + ".reached");
  while (!std::filesystem::exists(gate)) std::this_thread::sleep_for(nap);
}

long sum_of(std::istream&& numbers) {
  long sum = 0;
  for (long number = 0; numbers >> number;) sum += number;
  return sum;
}

troth::task<long> sum_of_input() {
  const Bytes text = co_await troth::standard_input();
  co_return sum_of(std::istringstream(std::string(text.data(), text.size())));
}

long sum_in_main = 0;

// main() maps the standard input, so that tasks see its file as it is later, and unchecked.
const char* mapped_input = nullptr;

long sum_of_mapping() { return sum_of(std::istringstream(mapped_input)); }

// Passes the number on, with checkpoints, until the gate opens.
future<long> hold(const std::string& gate, long number) {
  if (std::filesystem::exists(gate)) return troth::ready(number);
  std::this_thread::sleep_for(nap);
  return troth::spawn<hold>(first, gate, number);
}

future<long> sum_then_hold(const std::string& gate, long /*after*/) {
  const long sum = sum_of_mapping();
  const std::ofstream mark(gate + ".read");
  return troth::spawn<hold>(first, gate + ".end", sum);
}

Bytes row(int index, int bad) {
  if (index == bad) throw std::runtime_error("a singular block");
  Bytes text(1000);
  std::fill_n(text.mutable_data(), text.size(), static_cast<char>('0' + index));
  return text;
}

Bytes mebibyte() {
  Bytes bytes(1 << 20);
  std::fill_n(bytes.mutable_data(), bytes.size(), 'x');
  return bytes;
}

report table(int bad) {
  troth::file file{.name = "table", .bytes = {}};
  for (int index = 0; index < 8; ++index) file.pieces.push_back(troth::spawn<row>(index, bad));
  return {.text = "written", .files = {std::move(file)}};
}

void print(long index) {
  static std::mutex mutex;
  const std::lock_guard hold(mutex);
  std::cout << "block " << index << '\n';
  std::clog << "remark " << index << '\n';
}

void untie_and_print() {
  std::ios::sync_with_stdio(false);
  print(0);
}

long raises(int signal) { return std::raise(signal); }

long uses_scratch(const std::string& gate) {
  await_gate(gate);
  std::cout << "still here\n";
  return std::ofstream("scratch-file") ? 1 : 0;
}

troth::task<report> root(std::vector<std::string> arguments) {
  const std::string what = arguments.at(0);
  if (what == "sum") co_return say_number(sum_in_main);
  if (what == "sum-late") {
    await_gate(arguments.at(1));
    co_return say_number(sum_of_mapping());
  }
  if (what == "sum-asked-late") {
    await_gate(arguments.at(1));
    co_return say_number(co_await troth::spawn<sum_of_input>(first));
  }
  if (what == "sum-elsewhere") co_return say_number(co_await troth::spawn<sum_of_input>(second));
  if (what == "sum-between") {
    const std::string& gate = arguments.at(1);
    co_return say_number(
        co_await troth::spawn<sum_then_hold>(first, gate, troth::spawn<hold>(first, gate, 0L)));
  }
  if (what == "table") co_return table(std::stoi(arguments.at(1)));
  if (what == "table-late") {
    await_gate(arguments.at(1));
    co_return table(-1);
  }
  if (what == "table-with-gap") {
    report made = table(-1);
    made.files.front().pieces.at(3) = {};
    co_return made;
  }
  if (what == "mebibytes") {
    troth::file file{.name = "large", .bytes = {}};
    for (int left = std::stoi(arguments.at(1)); left > 0; --left)
      file.pieces.push_back(troth::spawn<mebibyte>());
    co_return report{.text = "large", .files = {std::move(file)}};
  }
  if (what == "many-files") {
    report made = say("many");
    for (int left = std::stoi(arguments.at(1)); left > 0; --left)
      made.files.push_back({std::to_string(left), {}});
    co_return made;
  }
  if (what == "print-untied") {
    co_await troth::spawn<untie_and_print>({.place = troth::on_node(1), .pinned = true});
    untie_and_print();
    co_return say("printed");
  }
  if (what == "print") {
    co_await troth::parallel_for<print>({0, 20});
    co_return say("printed");
  }
  if (what == "raise") co_return say_number(co_await troth::spawn<raises>(std::stoi(arguments.at(1))));
  if (what == "throw") throw troth::user_error(arguments.at(1));
  if (what == "scratch") {
    const troth::hints there{.place = troth::on_machine(std::stoul(arguments.at(2))), .pinned = true};
    co_return say_number(co_await troth::spawn<uses_scratch>(there, arguments.at(1)));
  }
  std::string text;
  for (const std::string& argument : arguments) text += "<" + argument + ">";
  co_return say(text);
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv, argv + argc);
  if (words.back() == "untied") std::ios::sync_with_stdio(false);
  if (words.back() == "threaded") std::thread(pause).detach();
  if (words.at(1) == "print") std::cout << "from main\n";
  if (words.at(1) == "sum") sum_in_main = sum_of(std::ifstream(words.at(2)));
  if (words.at(1) == "sum-late" || words.at(1) == "sum-between")
    mapped_input = static_cast<const char*>(mmap(nullptr, 4096, PROT_READ, MAP_SHARED, STDIN_FILENO, 0));
  return troth::run<root>(argc, argv);
}
