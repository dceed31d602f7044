// What the kernel has counted of the threads that main() started.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

namespace troth::runtime {

class MainThreads {
 public:
  using RunTimes = std::vector<std::int64_t>;

  // They are all that exist now, except the caller.
  MainThreads();

  [[nodiscard]] RunTimes run_times() const;
  // Whether those that have run since `before` may have read that much in their lives, from any files.
  [[nodiscard]] bool may_have_read(std::uint64_t bytes, const RunTimes& before);
  // This alone needs no lock.
  [[nodiscard]] bool has_caller() const;
  // For any thread that is about to end, and to take its count with it.
  void note_end();

 private:
  struct Thread {
    pid_t id = 0;
    std::uint64_t bytes_read = 0;  // at the least
    bool has_ended = false;
  };

  // threads_.size() if it is none of them.
  [[nodiscard]] std::size_t index_of_caller() const;

  std::vector<Thread> threads_;
};

}  // namespace troth::runtime
