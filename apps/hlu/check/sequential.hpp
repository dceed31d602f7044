// The H-LU as a plain sequential recursion. It shares the geometry and the kernels with troth-hlu, and
// nothing else: it is written separately so that a mistake in either recursion shows as a different digest.
#pragma once

#include <cstdint>

namespace hlu::check {

struct Shape {
  uint64_t factor_bytes = 0;
  uint64_t dense_blocks = 0;
  uint64_t low_rank_blocks = 0;  // Those that split are counted, and so are their children.
  uint64_t rank_tests = 0;       // Low-rank blocks larger than a leaf.
  uint64_t splits = 0;
  uint64_t ranks = 0;  // The sum over the low-rank blocks that did not split.
  uint64_t hot_pivots = 0;
  uint64_t fewest_hot_readers = UINT64_MAX;
};

// Returns the system's summary word. Adds its blocks to `shape`, and its tasks to this thread's books.
uint64_t solve_system(uint32_t unknowns, uint64_t seed, Shape& shape);

}  // namespace hlu::check
