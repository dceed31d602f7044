// Jobs that give a machine's progress thread much to do at once. Usage: long_steps list WORKERS | long_steps
// inputs
#include <chrono>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using List = std::vector<future<long>>;
using Block = troth::buffer<long>;

troth::hints on(std::size_t machine) { return {.place = troth::on_machine(machine), .pinned = true}; }

List make_list() {
  List list(2'000'000);
  for (future<long>& entry : list) entry = troth::ready(1L);
  return list;
}

long length_of(const List& list) { return static_cast<long>(list.size()); }

void spin() {
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(8);
  while (std::chrono::steady_clock::now() < end) {
  }
}

// The list arrives while every worker competes with the progress thread.
future<long> measure_while_busy(future<List> list, int workers) {
  for (int worker = 1; worker < workers; ++worker) spawn<spin>({.pinned = true});
  std::this_thread::sleep_for(std::chrono::milliseconds(500));
  future<long> length = spawn<length_of>({.pinned = true}, std::move(list));
  spin();
  return length;
}

Block make_block() { return Block(525); }
long count_blocks(const std::vector<Block>& blocks) { return static_cast<long>(blocks.size()); }
long add(long left, long right) { return left + right; }

// Each group nearly fills the reader, which evicts while thousands of its copies are pinned.
future<long> read_two_groups() {
  std::array<std::vector<future<Block>>, 2> groups;
  for (std::size_t index = 0; index < 68'000; ++index) {
    for (auto& group : groups) group.push_back(spawn<make_block>(on(1 + index % 2)));
  }
  return spawn<add>(spawn<count_blocks>(on(0), groups[0]), spawn<count_blocks>(on(0), groups[1]));
}

troth::task<future<long>> root(std::vector<std::string> arguments) {
  if (arguments.at(0) == "inputs") co_return read_two_groups();
  const future<List> list = spawn<make_list>(on(0));
  co_await spawn<length_of>(on(0), list);
  co_return spawn<measure_while_busy>(on(1), list, std::stoi(arguments.at(1)));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
