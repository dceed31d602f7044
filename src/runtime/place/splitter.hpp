// Divides a loop of spawns among the machines, if a loop of that kind of task has been seen before.
//
// Thieves could spread it too. But a stolen task's result goes back to its spawner, and each round's thief is
// another, so every value would cross twice a round. Here each machine gets the same run of neighbours in
// every round. Its results live there, and what it has fetched once is there still.
#pragma once

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

// One worker's. A *loop* is one segment's spawns of one kind, up to any that reads the first one's result.
class Splitter {
 public:
  struct Turn {
    DomainIndex taker;
    std::uint32_t tasks;   // that the loop is expected to have
    std::uint32_t rounds;  // in a row that have had the same data; a move may well serve as many more
  };

  explicit Splitter(Domain& domain) : domain_(domain) {}

  // Counts the child into its loop. Returns nothing unless that is being divided.
  std::optional<Turn> turn_of(Task& child);
  // For every child, whether counted or not.
  void note_result(const Cell& result) {
    if (latest_ != nullptr) add_result(*std::exchange(latest_, nullptr), result);
  }
  void end_segment() {
    while (open_ != 0) close(loops_.at(--open_));
  }

 private:
  struct Loop {
    std::uint32_t kind = 0;
    std::uint32_t count = 0;
    std::uint32_t kept = 0;
    std::uint32_t expected = 0;  // for the count
    std::uint32_t takers = 1;
    std::uint32_t rounds = 1;
    Address first_result;
    Address largest_input;  // of the first task
  };

  [[nodiscard]] Loop plan(Task& first) const;
  void close(const Loop& loop) const;
  static void add_result(Loop& loop, const Cell& result);

  Domain& domain_;
  std::array<Loop, 4> loops_{};
  std::size_t open_ = 0;
  Loop* latest_ = nullptr;  // of a child that has no result yet
};

}  // namespace troth::runtime
