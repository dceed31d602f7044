// Reports which task was running when a node died of a fault signal, or was made to exit.
#pragma once

#include <array>
#include <cstddef>
#include <memory>

namespace troth::runtime {

struct Task;
class Worker;

// The report goes to the keeper's descriptor, or to stderr if that is negative. The process then dies as
// usual.
void report_crashes(int control_fd);

// It is not held against the job, as a kill from outside is not. A direct run exits with 1.
[[noreturn]] void die_of_machines_fault();

// For a forked node. A process that a task has forked does not call it, and its death is not reported.
void note_node_process();
[[nodiscard]] bool is_node_process();

// The task that is to answer for what this thread does, or null. Unless this is its worker, it may end at any
// time.
[[nodiscard]] Task* task_behind_thread();

// Lets a crash in any thread that this worker's tasks start be traced to the worker.
class WorkerMark {
 public:
  explicit WorkerMark(const Worker& worker);
  ~WorkerMark();
  WorkerMark(const WorkerMark&) = delete;
  WorkerMark& operator=(const WorkerMark&) = delete;

 private:
  std::size_t slot_;
};

// Gives its thread a stack for the handler, so that a task that overflows its own is reported too.
class CrashStack {
 public:
  CrashStack();
  ~CrashStack();
  CrashStack(const CrashStack&) = delete;
  CrashStack& operator=(const CrashStack&) = delete;

 private:
  using Memory = std::array<std::byte, std::size_t{128} << 10>;
  std::unique_ptr<Memory> memory_;
};

}  // namespace troth::runtime
