// Two groups last while FOLDER/wait does. Then a long task and COUNT chains run until FOLDER/release.
//   crowded_trunk FOLDER COUNT
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

std::filesystem::path folder;

future<long> chain(const std::string& file, bool until_there) {
  usleep(10'000);
  return exists(folder / file) == until_there ? troth::ready(0L) : spawn<chain>(file, until_there);
}

long long_task() {
  std::ofstream(folder / "trail", std::ios::app) << "long " << getpid() << '\n';
  while (!exists(folder / "release")) usleep(10'000);
  return 0;
}

future<long> crowd(long count, const std::vector<long>& /*earlier*/) {
  for (long index = 0; index < count; ++index)
    (void)spawn<chain>({.priority = 1}, std::string("release"), true);
  return spawn<long_task>({.priority = 0});
}

future<long> root(const std::vector<std::string>& arguments) {
  const auto group = [](long index) {
    return spawn<chain>({.team = troth::part(index, 2), .group = true}, std::string("wait"), false);
  };
  return spawn<crowd>(std::stol(arguments.at(1)), std::vector{group(0), group(1)});
}

}  // namespace

int main(int argc, char** argv) {
  folder = argv[1];
  troth::let_linger<long_task>();
  return troth::run<root>(argc, argv);
}
