// Usage: places FILE. Gives the working folder of each node's machine at first, and again once FILE exists.
#include <filesystem>
#include <iostream>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::spawn;

troth::hints pinned_to(std::uint32_t node) { return {.place = troth::on_node(node), .pinned = true}; }

std::string folder() { return std::filesystem::current_path().string() + "\n"; }

troth::task<std::string> folders(std::uint32_t places) {
  std::string lines;
  for (std::uint32_t place = 0; place < places; ++place) lines += co_await spawn<folder>(pinned_to(place));
  co_return lines;
}

bool soon_exists(const std::string& file) {
  std::this_thread::sleep_for(std::chrono::milliseconds(20));
  return std::filesystem::exists(file);
}

// Node 1 does the placing, since it is not the process that loads a checkpoint.
troth::task<std::string> root(std::vector<std::string> arguments) {
  const std::uint32_t places = troth::nodes();
  const std::string before = co_await spawn<folders>(pinned_to(1), places);
  std::cerr << "the first folders are known\n";
  for (bool released = false; !released;) released = co_await spawn<soon_exists>(arguments.at(0));
  const std::string after = co_await spawn<folders>(pinned_to(1), places);
  co_return before + after;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
