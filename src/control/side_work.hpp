// Work on another thread, whose outcome this one will wait for. Destroying it waits too.
#pragma once

#include "control/loop.hpp"
#include "control/records/basics.hpp"

namespace troth::keeper {

class SideWork {
 public:
  explicit SideWork(std::function<Json()> work) {
    in_background([this, work = std::move(work)] {
      try {
        answer_ = work();
      } catch (...) {
        error_ = std::current_exception();
      }
      const std::lock_guard lock(mutex_);
      is_over_ = true;
      changed_.notify_all();
    });
  }
  ~SideWork() { wait(); }
  SideWork(const SideWork&) = delete;
  SideWork& operator=(const SideWork&) = delete;

  // Returns or throws what the work did.
  [[nodiscard]] Json get() {
    wait();
    if (error_) std::rethrow_exception(error_);
    return answer_;
  }

 private:
  void wait() {
    for (std::unique_lock lock(mutex_); !is_over_;) changed_.wait_until(lock, now() + std::chrono::hours(1));
  }

  Json answer_;
  std::exception_ptr error_;
  std::mutex mutex_;
  Condition changed_;
  bool is_over_ = false;  // guarded by mutex_
};

}  // namespace troth::keeper
