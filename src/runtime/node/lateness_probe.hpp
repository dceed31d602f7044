// Measures how late this machine runs its threads, by a thread that takes short naps and does a short task
// after each. Its waits behind this machine's own threads are left out, so a machine looks the same whether
// it is in use or not. What remains is what its host, and its processor's speed, do to every thread here.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "runtime/job/host.hpp"

namespace troth::runtime {

class LatenessProbe {
 public:
  // Returns what has been measured since the last call, and goes on measuring for `time`.
  Lateness take(Duration time);

 private:
  void run(const std::stop_token& stop);

  std::mutex lock_;
  std::condition_variable_any wanted_;
  std::chrono::steady_clock::time_point until_;
  Lateness sums_;
  std::jthread thread_;
};

}  // namespace troth::runtime
