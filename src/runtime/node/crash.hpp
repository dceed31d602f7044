// Reports which task was running when a worker died of a fault signal.
#pragma once

#include <array>
#include <cstddef>
#include <memory>

namespace troth::runtime {

// The report goes to the keeper's descriptor, or to stderr if that is negative. The process then dies as
// usual.
void report_crashes(int control_fd);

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
