// Work on a thread of its own that nobody need join, so that a job which fails leaks none that has ended.
#pragma once

#include <functional>
#include <future>
#include <thread>
#include <utility>

#include "runtime/domain/thread_sight.hpp"

namespace troth::runtime {

class BackgroundWork {
 public:
  BackgroundWork() = default;
  ~BackgroundWork() { wait(); }
  BackgroundWork(const BackgroundWork&) = delete;
  BackgroundWork& operator=(const BackgroundWork&) = delete;

  // It begins when the last has ended.
  void start(std::function<void()> work) {
    std::promise<void> ends;
    std::future<void> before = std::exchange(ended_, ends.get_future());
    std::thread([work = std::move(work), before = std::move(before), ends = std::move(ends)]() mutable {
      name_runtime_thread();
      if (before.valid()) before.wait();
      std::exchange(work, {})();
      ends.set_value();
    }).detach();
  }

  void wait() const {
    if (ended_.valid()) ended_.wait();
  }

 private:
  std::future<void> ended_;
};

}  // namespace troth::runtime
