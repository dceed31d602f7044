// Short-lived threads that can all be waited for.
#pragma once

#include <future>
#include <list>
#include <mutex>

#include "control/loop.hpp"

namespace troth::keeper {

// Thread-safe. Its destructor waits for the threads.
class ThreadGroup {
 public:
  // Runs `work` on a new thread, and logs what it throws. Returns false if there is no thread to be had, or
  // the group is closed.
  bool start(Action work) {
    const std::lock_guard lock(mutex_);
    reap();
    if (closed_) return false;
    try {
      threads_.push_back(std::async(std::launch::async, [work = std::move(work)]() mutable {
        run_logged(std::exchange(work, nullptr));
      }));
      return true;
    } catch (const std::system_error&) {
      return false;
    }
  }

  [[nodiscard]] std::size_t running() {
    const std::lock_guard lock(mutex_);
    reap();
    return threads_.size();
  }

  // Refuses new work, and waits for the rest.
  void close() {
    std::list<std::future<void>> last;  // waited for once the lock is released
    const std::lock_guard lock(mutex_);
    closed_ = true;
    last.swap(threads_);
  }

 private:
  void reap() {
    std::erase_if(threads_, [](const std::future<void>& thread) {
      return thread.wait_for(Duration()) == std::future_status::ready;
    });
  }

  std::mutex mutex_;
  // These are guarded by mutex_.
  std::list<std::future<void>> threads_;
  bool closed_ = false;
};

}  // namespace troth::keeper
