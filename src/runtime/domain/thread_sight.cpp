#include "runtime/domain/thread_sight.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <iterator>
#include <sstream>

namespace troth::runtime {
namespace {

constexpr const char* runtime_thread_name = "troth-runtime";

ThreadSight::Wait kind_of_wait(const SystemCall& call) {
  using enum ThreadSight::Wait;
  switch (call.number) {
    case -1:
    case SYS_nanosleep:
    case SYS_clock_nanosleep:
    case SYS_restart_syscall:
    case SYS_flock:
    case SYS_fcntl:
    case SYS_semop:
    case SYS_semtimedop:
      return limited;
    case SYS_futex:
      return call.arguments[3] != 0 ? limited : futex;
    case SYS_poll:
      return static_cast<int>(call.arguments[2]) >= 0 ? polling : other;
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return static_cast<int>(call.arguments[3]) >= 0 ? polling : other;
    case SYS_ppoll:
    case SYS_rt_sigtimedwait:
      return call.arguments[2] != 0 ? polling : other;
    case SYS_select:
    case SYS_pselect6:
      return call.arguments[4] != 0 ? polling : other;
    case SYS_open:
    case SYS_openat:
    case SYS_stat:
    case SYS_newfstatat:
    case SYS_pread64:
      return file;
    default:
      return other;
  }
}

// Of a socket of that thread's. It needs Linux 5.6.
double receiving_limit(const std::filesystem::path& thread, std::uintptr_t descriptor) {
  constexpr long pidfd_open_call = 434;
  constexpr long pidfd_getfd_call = 438;
  const std::vector<int> threads = threads_beside(thread);
  // Closing the copy of any other file would give up this process's locks on it.
  if (std::error_code gone; threads.empty() || !is_socket(thread / "fd" / std::to_string(descriptor), gone))
    return 0;
  const auto process = static_cast<int>(syscall(pidfd_open_call, threads.front(), 0));
  const auto copy = static_cast<int>(syscall(pidfd_getfd_call, process, descriptor, 0));
  timeval limit{};
  socklen_t size = sizeof limit;
  if (copy >= 0) getsockopt(copy, SOL_SOCKET, SO_RCVTIMEO, &limit, &size);
  for (const int each : {copy, process}) close(each);
  return static_cast<double>(limit.tv_sec) + 1e-6 * static_cast<double>(limit.tv_usec);
}

double limit_of_wait(const std::filesystem::path& thread, const SystemCall& call) {
  const auto milliseconds = [&](std::size_t argument) {
    return 1e-3 * std::max(static_cast<int>(call.arguments.at(argument)), 0);
  };
  const auto stored = [&](std::size_t argument, double unit) {
    std::array<long, 2> time{};
    const iovec to{time.data(), sizeof time};
    const iovec from{reinterpret_cast<void*>(call.arguments.at(argument)),
                     sizeof time};  // NOLINT(*-no-int-to-ptr)
    process_vm_readv(std::stoi(thread.filename()), &to, 1, &from, 1, 0);
    return static_cast<double>(time[0]) + unit * static_cast<double>(time[1]);
  };
  switch (call.number) {
    case SYS_poll:
      return milliseconds(2);
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return milliseconds(3);
    case SYS_ppoll:
    case SYS_rt_sigtimedwait:
      return stored(2, 1e-9);
    case SYS_select:
      return stored(4, 1e-6);
    case SYS_pselect6:
      return stored(4, 1e-9);
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_recvmsg:
      return receiving_limit(thread, call.arguments[0]);
    default:
      return 0;
  }
}

// Of the numbers that follow these words in the file.
std::uint64_t sum_after(const std::filesystem::path& path, std::initializer_list<std::string_view> labels) {
  std::ifstream in(path);
  std::uint64_t sum = 0;
  for (std::string word; in >> word;) {
    if (std::uint64_t number = 0; std::ranges::count(labels, word) != 0 && in >> number) sum += number;
  }
  return sum;
}

}  // namespace

bool was_woken_by_data(const ThreadSight& before, const ThreadSight& after,
                       std::chrono::duration<double> between) {
  using enum ThreadSight::Wait;
  constexpr std::uint64_t most_timeouts = 16;
  constexpr double slack = 1.1;
  const std::uint64_t wakeups = after.sleeps - before.sleeps;
  const double if_timeouts = static_cast<double>(wakeups) * after.limit_seconds -
                             std::min(before.quiet_seconds, after.limit_seconds);
  if (after.limit_seconds != 0 && if_timeouts <= slack * between.count()) return false;
  return after.wait == polling ? wakeups > most_timeouts
                               : wakeups != 0 && after.wait == other && before.wait == other;
}

void name_runtime_thread() { prctl(PR_SET_NAME, runtime_thread_name); }

std::filesystem::path folder_of_thread(int id) { return fmt::format("/proc/{0}/task/{0}", id); }

SystemCall system_call_of(const std::filesystem::path& thread) {
  std::ifstream in(thread / "syscall");
  SystemCall call;
  in >> call.number >> std::hex;
  for (std::uintptr_t& argument : call.arguments) in >> argument;
  return in ? call : SystemCall{};
}

std::optional<ThreadSight> sight_of(const std::filesystem::path& thread) {
  std::string line;
  std::getline(std::ifstream(thread / "stat"), line, '\0');
  const std::size_t after_name = line.rfind(')') + 1;
  std::istringstream in(line.substr(after_name));
  char state = 0;
  in >> state;
  // They are numbered as in proc(5).
  std::array<std::int64_t, 16> fields{};
  for (std::size_t field = 4; field < fields.size(); ++field) in >> fields.at(field);
  if (!in || state == 'Z') return std::nullopt;
  using enum ThreadSight::Wait;
  const SystemCall call = state == 'S' ? system_call_of(thread) : SystemCall{};
  return ThreadSight{
      .wait = state == 'S'   ? kind_of_wait(call)
              : state == 'D' ? file
              : state == 'T' ? other
                             : none,
      .is_runtimes = line.find(fmt::format("({})", runtime_thread_name)) < after_name,
      .cpu_seconds = static_cast<double>(fields[14] + fields[15]) / static_cast<double>(sysconf(_SC_CLK_TCK)),
      .limit_seconds = limit_of_wait(thread, call),
      .sleeps = sum_after(thread / "status", {"voluntary_ctxt_switches:"}),
      .traffic = sum_after(thread / "io", {"rchar:", "wchar:"}) + fields[12]};
}

std::vector<int> children_of(const std::filesystem::path& thread) {
  std::ifstream in(thread / "children");
  return {std::istream_iterator<int>(in), {}};
}

std::vector<int> threads_beside(const std::filesystem::path& thread) {
  std::vector<int> ids;
  std::error_code failed;
  for (std::filesystem::directory_iterator each(thread.parent_path(), failed), end; each != end;
       each.increment(failed))
    ids.push_back(std::stoi(each->path().filename()));
  return ids;
}

}  // namespace troth::runtime
