// What each node's process uses while the job only waits for one task, on the last node, that sleeps.
// The result is a JSON list with each node's wakeups a second, and its share of a core.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/resource.h>

#include <chrono>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

struct Use {
  double seconds;
  double cpu_seconds;
  double wakeups;
};

troth::hints on(std::size_t node) { return {.place = troth::on_node(node), .pinned = true}; }

Use use_so_far() {
  rusage used{};
  getrusage(RUSAGE_SELF, &used);
  const auto seconds = [](timeval time) {
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  };
  return {std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count(),
          seconds(used.ru_utime) + seconds(used.ru_stime), static_cast<double>(used.ru_nvcsw)};
}

int nap() {
  std::this_thread::sleep_for(std::chrono::seconds(2));
  return 0;
}

// Reading every node's figures gives each connection, copy and release a part to play first.
Use use_after(const std::vector<Use>& /*everyone*/) { return use_so_far(); }

std::string use_since(Use before, int /*woken*/) {
  const Use after = use_so_far();
  const double seconds = after.seconds - before.seconds;
  return fmt::format(R"({{"wakeups": {}, "cpu": {}}})", (after.wakeups - before.wakeups) / seconds,
                     (after.cpu_seconds - before.cpu_seconds) / seconds);
}

std::string as_list(const std::vector<std::string>& uses) {
  return fmt::format("[{}]", fmt::join(uses, ", "));
}

troth::task<future<std::string>> root(std::vector<std::string> /*arguments*/) {
  const std::size_t nodes = troth::nodes();
  std::vector<future<Use>> first(nodes);
  std::vector<future<Use>> before(nodes);
  std::vector<future<std::string>> uses(nodes);
  for (std::size_t node = 0; node < nodes; ++node) first[node] = spawn<use_so_far>(on(node));
  for (std::size_t node = 0; node < nodes; ++node) before[node] = spawn<use_after>(on(node), first);
  for (const future<Use>& use : before) co_await use;
  const future<int> woken = spawn<nap>(on(nodes - 1));
  for (std::size_t node = 0; node < nodes; ++node)
    uses[node] = spawn<use_since>(on(node), before[node], woken);
  co_return spawn<as_list>(uses);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
