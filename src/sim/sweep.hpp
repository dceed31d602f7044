// Runs many seeds, each in a process of its own, so that no run can affect another.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "sim/verdict.hpp"

namespace troth::sim {

struct Sweep {
  std::uint64_t first_seed = 1;
  std::uint64_t seeds = 1;
  std::uint32_t jobs = 1;  // processes at a time
  std::size_t most_failures = 10;
  // Says how to replay a seed that failed.
  std::function<std::string(std::uint64_t seed)> replay;
};

struct Findings {
  Probes probes;  // over the runs that passed
  std::vector<std::uint64_t> failed_seeds;
};

Findings sweep(const Sweep& plan, const std::function<Probes(std::uint64_t seed)>& run);

}  // namespace troth::sim
