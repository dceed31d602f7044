// A list that any thread pushes on with no lock, and that is taken whole.
#pragma once

#include <atomic>
#include <utility>

namespace troth::rma {

// A Node has a member `next`.
template <class Node>
class Stack {
 public:
  [[nodiscard]] bool empty() const { return newest_.load() == nullptr; }
  void push(Node& node) {
    node.next = newest_.load(std::memory_order_relaxed);
    while (!newest_.compare_exchange_weak(node.next, &node)) {
    }
  }
  // The oldest comes first.
  Node* take_all() {
    Node* oldest = nullptr;
    for (Node* node = empty() ? nullptr : newest_.exchange(nullptr); node != nullptr;) {
      Node* const older = std::exchange(node->next, oldest);
      oldest = std::exchange(node, older);
    }
    return oldest;
  }

 private:
  std::atomic<Node*> newest_{nullptr};
};

}  // namespace troth::rma
