// What /proc says of a thread. Each is given by its folder there.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace troth::runtime {

struct SystemCall {
  long number = -1;  // if it is in none, or /proc does not say
  std::array<std::uintptr_t, 5> arguments{};
};

struct ThreadSight {
  enum class Wait : std::uint8_t {
    none,     // it runs, or would if it were let
    limited,  // for a time, or for a lock on a file
    polling,  // for descriptors, with a time limit
    futex,    // for a lock or a signal of another thread's
    file,     // for a file system
    other,    // as for a pipe, a socket or a child, or for SIGCONT
  };

  Wait wait = Wait::none;
  bool is_runtimes = false;
  double cpu_seconds = 0;
  double limit_seconds = 0;  // after which a wait for descriptors ends by itself, if that is known
  double quiet_seconds = 0;  // the most since it last woke; for whoever looks again and again
  std::uint64_t sleeps = 0;
  std::uint64_t traffic = 0;  // bytes that it has read and written, and pages that were read for it
};

// The kernel does not count what recv() and send() move, so only their wakeups show. Those that its time
// limit explains do not count.
[[nodiscard]] bool was_woken_by_data(const ThreadSight& before, const ThreadSight& after,
                                     std::chrono::duration<double> between);

// Marks the calling thread, and those that it starts, as running none of the program's code.
void name_runtime_thread();

[[nodiscard]] std::filesystem::path folder_of_thread(int id);
// These are empty for a thread that has gone.
[[nodiscard]] SystemCall system_call_of(const std::filesystem::path& thread);
[[nodiscard]] std::optional<ThreadSight> sight_of(const std::filesystem::path& thread);
[[nodiscard]] std::vector<int> children_of(const std::filesystem::path& thread);
// The ids of all the threads of its process, the first first.
[[nodiscard]] std::vector<int> threads_beside(const std::filesystem::path& thread);

}  // namespace troth::runtime
