// Clocks and counts that span the cluster.
#pragma once

#include "bench/benchmarks.hpp"

namespace bench {

inline troth::hints pinned_to(std::uint64_t node) { return {.place = troth::on_node(node), .pinned = true}; }

inline Word next(Word word) { return word + 1; }

template <class T>
T sum(const std::vector<T>& terms) {
  return std::reduce(terms.begin(), terms.end());
}

// The CPU time of every node's process so far, agents and the kernel's share included.
troth::future<double> cluster_cpu_us();

troth::future<int> cluster_workers();

// Times from different hosts cannot be compared.
struct Stamp {
  double us;
  std::size_t host;

  static Stamp now();
};

// Some work, which gives the number of units that it did. The settings say how much.
using Work = troth::future<double> (*)(const Settings&);

enum class Cost { elapsed, cpu };

// Does the work twice, so that memory is touched and connections are made before it is timed.
template <Work Run, Cost Measured>
troth::task<double> time_each(Settings settings, double figure_per_us) {
  co_await Run(settings);
  const double cpu_before = co_await cluster_cpu_us();
  const double start = now_us();
  const double units = co_await Run(settings);
  const double elapsed = now_us() - start;
  const double cpu_after = co_await cluster_cpu_us();
  co_return figure_per_us*(Measured == Cost::cpu ? cpu_after - cpu_before : elapsed) / units;
}

template <Work Run, Cost Measured>
Figure ns_each(const Settings& settings) {
  return troth::spawn<time_each<Run, Measured>>(settings, 1000.0);
}

template <Work Run>
Figure us_each(const Settings& settings) {
  return troth::spawn<time_each<Run, Cost::elapsed>>(settings, 1.0);
}

// Gives `units` once `answer` is set to the expected word.
troth::future<double> units_if(const troth::future<Word>& answer, Word expected, double units);

}  // namespace bench
