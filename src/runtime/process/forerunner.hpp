// Touches the heap's fresh memory a little ahead of its users.
//
// The first touch of a huge page can take 10 ms on a virtual machine. Met by the agent, that stops all of the
// domain's traffic; met by a task on the critical path, it stops the job.
#pragma once

#include <thread>

#include "runtime/core/domain.hpp"

namespace troth::runtime {

class Forerunner {
 public:
  explicit Forerunner(const Domain& domain);

  // Call now and then, from one thread. It is cheap.
  void tend();

 private:
  [[nodiscard]] std::size_t wanted_bytes() const;
  void run();

  const Domain& domain_;
  std::atomic<std::size_t> touched_{0};  // from the start of the heap
  std::atomic<bool> running_{false};
  std::jthread thread_;
};

}  // namespace troth::runtime
