// The nodes of a machine share one heap, which holds coroutines' variables and buffers. A child that a task
// forks must not write there, so it maps the same pages privately. A copy of them all would make each fork
// cost as much as the heap, so it copies only what the program can reach, while its parent waits: the task's
// frames, arguments and inputs, and the buffers and awaited values of its process.
#pragma once

#include "memory/heap.hpp"

namespace troth::runtime {

class ForkedHeap {
 public:
  ForkedHeap(std::size_t bytes, bool shared);
  ~ForkedHeap();
  ForkedHeap(const ForkedHeap&) = delete;
  ForkedHeap& operator=(const ForkedHeap&) = delete;

  [[nodiscard]] std::span<std::byte> bytes() const { return mapping_.bytes(); }
  // Each node calls it once it forks no more nodes.
  void hide_from_children() const;

 private:
  static void before_fork();
  static void in_parent();
  static void in_child();

  const bool is_shared_;
  const int file_;  // -1 unless it is shared, and `ulimit -f` allows a file of its size
  const memory::Mapping mapping_;
};

}  // namespace troth::runtime
