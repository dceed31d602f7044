#include "runtime/guest/main_threads.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace troth::runtime {
namespace {

// More than any file has, if the kernel does not say.
std::uint64_t bytes_read_by(pid_t thread) {
  std::string label;
  std::uint64_t bytes = 0;
  return std::ifstream(fmt::format("/proc/self/task/{}/io", thread)) >> label >> bytes ? bytes : UINT64_MAX;
}

}  // namespace

MainThreads::MainThreads() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/task")) {
    const pid_t id = std::stoi(entry.path().filename());
    if (id != syscall(SYS_gettid)) threads_.push_back({id});
  }
}

MainThreads::RunTimes MainThreads::run_times() const {
  constexpr unsigned threads_run_time = 6;
  RunTimes times;
  for (const Thread& thread : threads_) {
    timespec time{};  // which stays 0 once it has ended
    clock_gettime(static_cast<clockid_t>(~static_cast<unsigned>(thread.id) << 3U | threads_run_time), &time);
    times.push_back(time.tv_sec * std::nano::den + time.tv_nsec);
  }
  return times;
}

bool MainThreads::may_have_read(std::uint64_t bytes, const RunTimes& before) {
  const RunTimes now = run_times();
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    Thread& thread = threads_[index];
    if (now[index] == before[index]) continue;
    if (thread.bytes_read < bytes && !thread.has_ended) thread.bytes_read = bytes_read_by(thread.id);
    if (thread.bytes_read >= bytes) return true;
    bytes -= thread.bytes_read;
  }
  return false;
}

std::size_t MainThreads::index_of_caller() const {
  return std::ranges::find(threads_, syscall(SYS_gettid), &Thread::id) - threads_.begin();
}

bool MainThreads::has_caller() const { return index_of_caller() < threads_.size(); }

void MainThreads::note_end() {
  if (!has_caller()) return;
  Thread& thread = threads_[index_of_caller()];
  thread.bytes_read = bytes_read_by(thread.id);
  thread.has_ended = true;
}

}  // namespace troth::runtime
