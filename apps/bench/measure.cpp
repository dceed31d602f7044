#include "bench/measure.hpp"

#include <unistd.h>

#include <ctime>
#include <fstream>
#include <set>
#include <thread>
#include "base/linux.hpp"

namespace bench {
namespace {

double node_cpu_us() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return static_cast<double>(used.tv_sec) * 1e6 + static_cast<double>(used.tv_nsec) / 1e3;
}

int nap() {
  std::this_thread::sleep_for(std::chrono::milliseconds(4));
  return troth::thread_id();
}

// The API does not say how many workers a node has, so this offers naps until no new thread takes one.
troth::task<int> node_workers() {
  std::set<int> threads;
  for (std::size_t known = 0; threads.empty() || threads.size() > known;) {
    known = threads.size();
    std::vector<troth::future<int>> naps(4 * known + 8);
    for (auto& one : naps) one = troth::spawn<nap>({.pinned = true});
    for (const auto& one : naps) threads.insert(co_await one);
  }
  co_return static_cast<int>(threads.size());
}

template <class T, auto Measure>
troth::future<T> sum_over_nodes() {
  std::vector<troth::future<T>> parts(troth::nodes());
  for (std::size_t node = 0; node < parts.size(); ++node)
    parts[node] = troth::spawn<Measure>(pinned_to(node));
  return troth::spawn<sum<T>>(parts);
}

double checked_units(Word answer, Word expected, double units) {
  check(answer == expected, "the benchmark's result");
  return units;
}

}  // namespace

troth::future<double> cluster_cpu_us() { return sum_over_nodes<double, node_cpu_us>(); }

troth::future<int> cluster_workers() { return sum_over_nodes<int, node_workers>(); }

Stamp Stamp::now() {
  static const std::size_t this_host = [] {
    std::string boot;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
    return std::hash<std::string>{}(boot);
  }();
  return {now_us(), this_host};
}

troth::future<double> units_if(const troth::future<Word>& answer, Word expected, double units) {
  return troth::spawn<checked_units>(answer, expected, units);
}

}  // namespace bench
