// Short pieces of work that each get a thread, and can all be waited for.
#pragma once

#include "control/loop.hpp"

namespace troth::keeper {

// Runs `work` on a thread that has nothing else to do, and logs what it throws. Returns false, and leaves
// `work` as it was, if there is none to be had.
//
// A thread waits a while for more. To start or end one takes a lock that the whole host shares, and where a
// hypervisor takes CPUs away, the queue for it can silence a keeper. See journal/testing/ci.md.
[[nodiscard]] bool give_to_thread(Action& work);

// Thread-safe. Its destructor waits for the work.
class ThreadGroup {
 public:
  ThreadGroup() = default;
  ~ThreadGroup() { close(); }
  ThreadGroup(const ThreadGroup&) = delete;
  ThreadGroup& operator=(const ThreadGroup&) = delete;
  ThreadGroup(ThreadGroup&&) = delete;
  ThreadGroup& operator=(ThreadGroup&&) = delete;

  // As give_to_thread(). It also returns false if the group is closed.
  bool start(Action work);
  [[nodiscard]] std::size_t running();
  // Refuses new work, and waits for the rest.
  void close();

 private:
  std::mutex mutex_;
  std::condition_variable ended_;
  // These are guarded by mutex_.
  std::size_t running_ = 0;
  bool closed_ = false;
};

}  // namespace troth::keeper
