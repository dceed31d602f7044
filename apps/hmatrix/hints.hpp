// Every scheduling hint of the H-LU. Nothing here can change a result.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "hmatrix/kernels.hpp"
#include "troth/hints.hpp"

namespace hmatrix {

// A block of L or of W. The rows never come before the columns.
struct BlockId {
  Cluster rows;
  Cluster columns;
  Side side = Side::lower;

  [[nodiscard]] bool diagonal() const { return rows == columns; }
};

enum class Job : uint8_t { assemble, sum, multiply, solve, other };

// What a task does, as far as scheduling cares.
struct Site {
  Job job = Job::sum;
  BlockId block;     // The block that it works for.
  uint32_t row = 0;  // Where in that block its result goes.
  uint32_t column = 0;
  uint32_t home = 0;             // The first row of the panels that it reads most of.
  Factor factor = Factor::left;  // Which of the block's factors those panels are for.
  bool unfolds = false;          // It runs no kernel, and only spawns the tasks of this job.
};

struct Hints {
  bool enabled = true;
  int64_t first_priority = 0;  // Added to every priority, to put one system behind another.

  [[nodiscard]] troth::place place(const Tree& /*tree*/, const Site& site) const {
    if (!enabled) return {};
    return troth::on_machine(site.home / 1024);
  }

  [[nodiscard]] troth::hints of(const Tree& tree, const Site& site) const {
    if (!enabled) return {};
    const int64_t lead = site.unfolds ? 4096 : 0;
    const int64_t position = site.job == Job::solve ? int64_t{site.row} + site.column
                                                    : int64_t{tree.range(site.block.rows).begin} +
                                                          tree.range(site.block.columns).begin;
    return {.priority = first_priority + position - lead, .place = place(tree, site)};
  }
};

// The hints of system `index` of `count`, and those with which to spawn its first task.
inline std::pair<Hints, troth::hints> hints_for_system(bool enabled, uint32_t index, uint32_t count,
                                                       uint32_t unknowns) {
  if (!enabled) return {{.enabled = false}, {}};
  const int64_t first = int64_t{index} * 4 * unknowns;
  return {{.first_priority = first}, {.priority = first, .team = troth::part(index, count)}};
}

}  // namespace hmatrix
