#pragma once

#include <cstddef>

namespace troth::runtime {

// Relocating the program and starting its libraries touch megabytes of their files that no job reads again.
// This takes them out of the process's resident memory. Those that are still used come back from the page
// cache, as they do in a forked node.
void shed_startup_pages();

// It saves 2 MiB for 2 ms of page faults, which is worth it only beside a small budget.
inline constexpr std::size_t most_budget_for_shedding = std::size_t{128} << 20;

}  // namespace troth::runtime
