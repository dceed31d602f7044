// Usage: young_trunk COUNT FILE. That many groups wait for FILE, some in a task that holds up a final cut.
// The trunk has done little, and is too large for one machine until the message "shrink" comes.
#include <filesystem>
#include <thread>
#include <troth/troth.hpp>

namespace {

using Bytes = troth::buffer<char>;

int await_file(const std::string& file, bool holds_up_cuts) {
  for (int left = holds_up_cuts ? 70000 : 0; left > 0; --left) (void)troth::ready(left);
  if (holds_up_cuts) std::filesystem::create_directory(file + ".awaited");
  while (!std::filesystem::exists(file)) std::this_thread::sleep_for(std::chrono::milliseconds(50));
  return 1;
}

int let_go(const Bytes&, const Bytes&) { return 0; }

std::size_t count_groups(const std::vector<int>& ends) { return std::ranges::count(ends, 1); }

troth::future<std::size_t> root(const std::vector<std::string>& arguments) {
  std::vector<troth::future<int>> ends;
  for (std::uint64_t index = 0, count = std::stoull(arguments.at(0)); index < count; ++index) {
    ends.push_back(troth::spawn<await_file>({.team = troth::part(index, count), .group = true},
                                            arguments.at(1), index % 8 == 7));
  }
  ends.push_back(troth::spawn<let_go>(troth::ready(Bytes(100 << 20)), troth::receive("shrink")));
  return troth::spawn<count_groups>(ends);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
