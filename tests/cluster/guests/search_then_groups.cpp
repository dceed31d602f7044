// Two groups read the outcome of a droppable task, which takes longer than marked tasks wait for such work.
#include <thread>
#include <troth/troth.hpp>

namespace {

int search() {
  std::this_thread::sleep_for(std::chrono::seconds(2));
  return 1;
}
int add(int left, int right) { return left + right; }

troth::future<int> root(const std::vector<std::string>& /*arguments*/) {
  const troth::future<int> found = troth::spawn<search>({.droppable = true});
  const troth::future<int> first = troth::spawn<add>({.team = troth::part(0, 2), .group = true}, found, 10);
  return troth::spawn<add>(first, troth::spawn<add>({.team = troth::part(1, 2), .group = true}, found, 20));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
