// The memory that Slurm has allotted, as the variables that base/limits.hpp reads. Slurm's own are sbatch's:
// they know nothing of a step's --mem or of a job's later parts, and an srun that makes its own allocation
// sets none.
#pragma once

#include <map>
#include <string>

namespace troth::cli {

// By node, or under "" for all: a variable and its value.
using MemoryLimits = std::map<std::string, std::pair<std::string, std::string>>;

// None if Slurm does not say.
[[nodiscard]] MemoryLimits ask_memory_limits();

// For the keepers that start from now on. Requires: no other thread uses the environment.
void export_memory_limit(const MemoryLimits& limits);

}  // namespace troth::cli
