// Threads that start when they are first needed, and then sleep between uses.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/node/starting.hpp"

namespace troth::runtime {

class HelperThreads {
 public:
  // Returns once `work` has been called `calls` times, on as many threads. One caller at a time.
  void run(std::size_t calls, const std::function<void()>& work) {
    std::unique_lock hold(lock_);
    while (threads_.size() < calls)
      start_patiently([&] { threads_.emplace_back([this](const std::stop_token& stop) { serve(stop); }); });
    work_ = &work;
    unstarted_ = unfinished_ = calls;
    changed_.notify_all();
    changed_.wait(hold, [this] { return unfinished_ == 0; });
  }

 private:
  void serve(const std::stop_token& stop) {
    for (std::unique_lock hold(lock_); changed_.wait(hold, stop, [this] { return unstarted_ != 0; });) {
      --unstarted_;
      hold.unlock();
      (*work_)();
      hold.lock();
      if (--unfinished_ == 0) changed_.notify_all();
    }
  }

  std::mutex lock_;
  std::condition_variable_any changed_;
  const std::function<void()>* work_ = nullptr;
  std::size_t unstarted_ = 0;
  std::size_t unfinished_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace troth::runtime
