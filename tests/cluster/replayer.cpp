// Coroutines that are hard to restore. Each goes on until RELEASE_FILE exists.
// Usage: replayer slow RELEASE_FILE DELAY_FILE | replayer film|scratch|table RELEASE_FILE
#include <algorithm>
#include <filesystem>
#include <thread>
#include <troth/troth.hpp>

namespace {

using namespace std::chrono_literals;
using troth::spawn;
using Frame = troth::buffer<int>;

constexpr int frames = 400;
constexpr std::size_t frame_words = 1 << 17;

bool is_released(const std::string& path) {
  std::this_thread::sleep_for(20ms);
  return std::filesystem::exists(path);
}

// Its first segment, and so its replay, lasts for as long as the file exists.
troth::task<long> slow(std::vector<std::string> arguments) {
  while (std::filesystem::exists(arguments.at(2))) std::this_thread::sleep_for(10ms);
  // The compiler may keep this call's address of `errno` across the await.
  const std::string one = "1";
  while (std::stoi(one) == 1 && !co_await spawn<is_released>(arguments.at(1))) {
  }
  co_return 1;
}

Frame render(int number) {
  Frame frame(frame_words);
  std::fill_n(frame.mutable_data(), frame.size(), number);
  return frame;
}

// It awaits 200 MiB, and leaves a file beside the release file when it has.
troth::task<long> film(std::vector<std::string> arguments) {
  long total = 0;
  for (int number = 0; number < frames; ++number) {
    const Frame frame = co_await spawn<render>({.place = troth::on_machine(number)}, number);
    total += std::ranges::count(frame, number) == frame_words ? number : -1;
  }
  std::filesystem::create_directory(arguments.at(1) + ".watched");
  while (!co_await spawn<is_released>(arguments.at(1))) {
  }
  co_return total;
}

thread_local long scratch = 0;
[[gnu::noinline]] void fill_scratch(long number) { scratch = number; }

// Returns its node, or -1 if the address that it keeps is ever another thread's.
troth::task<long> keep_an_address(std::string release_file) {
  const volatile long* const filled = &scratch;
  for (long step = 1; !co_await spawn<is_released>(release_file); ++step) {
    fill_scratch(step);
    if (*filled != step) co_return -1;
  }
  co_return troth::this_node();
}

// How many of them were right, and ended on the node where they began.
troth::task<long> scratch_on_every_node(std::vector<std::string> arguments) {
  std::vector<troth::future<long>> ends;
  for (unsigned node = 0; node < troth::nodes(); ++node)
    ends.push_back(spawn<keep_an_address>({.place = troth::on_node(node), .pinned = true}, arguments.at(1)));
  long right = 0;
  for (std::size_t node = 0; node < ends.size(); ++node)
    right += co_await ends[node] == static_cast<long>(node) ? 1 : 0;
  co_return right;
}

long length_of(const Frame& table) { return static_cast<long>(table.size()); }

// It fills 40 MiB, and so does its replay.
troth::task<long> table(std::vector<std::string> arguments) {
  Frame made(10 << 20);
  std::fill_n(made.mutable_data(), made.size(), 1);
  const troth::future<Frame> kept = troth::ready(std::move(made));
  while (!co_await spawn<is_released>(arguments.at(1))) {
  }
  co_return co_await spawn<length_of>({.pinned = true}, kept);
}

troth::future<long> root(const std::vector<std::string>& arguments) {
  const troth::hints second{.place = troth::on_machine(1), .pinned = true};
  if (arguments.at(0) == "scratch") return spawn<scratch_on_every_node>(arguments);
  if (arguments.at(0) == "table") return spawn<table>(second, arguments);
  return arguments.at(0) == "slow" ? spawn<slow>(second, arguments) : spawn<film>(second, arguments);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
