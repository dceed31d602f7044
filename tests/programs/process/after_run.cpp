// after_run FOLDER HABIT...: a job with a task on every node, and a main() that goes on after it.
// Each process that gets that far adds its id to FOLDER/after.
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <troth/troth.hpp>

namespace {

int one() { return 1; }

troth::task<int> visit_nodes(int /*index*/) {
  int sum = 0;
  for (unsigned node = 0; node < troth::nodes(); ++node)
    sum = co_await troth::spawn<one>({.place = troth::on_node(node), .pinned = true});
  co_return sum;
}

troth::task<troth::report> root(std::vector<std::string> words) {
  const bool group = std::ranges::count(words, "groups") != 0;
  const auto first = troth::spawn<visit_nodes>({.team = troth::part(0, group ? 2 : 1), .group = group}, 0);
  const auto second =
      troth::spawn<visit_nodes>({.team = troth::part(group ? 1 : 0, group ? 2 : 1), .group = group}, 1);
  troth::report result;
  const int sum = co_await troth::future<int>(first);
  result.text = std::to_string(sum + co_await troth::future<int>(second));
  result.files.push_back({"made", troth::buffer<char>(1)});
  co_return result;
}

}  // namespace

// NOLINTBEGIN(cert-env33-c,concurrency-mt-unsafe)
int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const auto has = [&](const char* habit) { return std::ranges::count(words, habit) != 0; };
  const std::filesystem::path folder = words.at(0);
  std::ofstream log;
  if (has("logs")) log.open(folder / "log");
  if (troth::run<root>(argc, argv) != 0) return 1;
  std::ofstream(folder / "after", std::ios::app) << getpid() << '\n';
  while (has("waits") && !std::filesystem::exists(folder / "release")) usleep(10'000);
  if (has("prints")) std::cout << "main goes on";
  if (has("again")) (void)troth::run<root>(argc, argv);
  if (has("aborts")) std::abort();
  if (has("handler")) return std::atexit([] { std::_Exit(4); });
  if (long number = 0; has("reads")) return std::cin >> number && number == 12 ? 0 : 5;
  if (has("tool")) return std::system("true");
  return has("fails") ? 3 : 0;
}
// NOLINTEND(cert-env33-c,concurrency-mt-unsafe)
