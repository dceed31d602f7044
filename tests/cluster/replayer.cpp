// Coroutines that are costly to restore. Usage: replayer slow RELEASE_FILE DELAY_FILE | replayer film
// RELEASE_FILE Each goes on until RELEASE_FILE exists.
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

troth::future<long> root(const std::vector<std::string>& arguments) {
  const troth::hints second{.place = troth::on_machine(1), .pinned = true};
  return arguments.at(0) == "slow" ? spawn<slow>(second, arguments) : spawn<film>(second, arguments);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
