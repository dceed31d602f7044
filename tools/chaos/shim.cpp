// Preloaded into each keeper under test. It does four things that cannot be done from outside a process:
//   - appends every completed fsync under a "kept" folder to the file CHAOS_SYNC_LOG;
//   - kills the keeper just before or just after such an fsync, once, if CHAOS_TRAP.before or .after exists;
//   - shifts the wall clock by CHAOS_CLOCK_SKEW seconds;
//   - logs where a keeper crashes, in offsets that addr2line takes.
#include <dlfcn.h>
#include <execinfo.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <ctime>
#include <string>
#include <string_view>

namespace {

std::string setting(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing sets these
  return value != nullptr ? value : "";
}

// Removing the file is the claim, so one trap kills one keeper.
void spring_trap(const char* moment) {
  if (unlink((setting("CHAOS_TRAP") + moment).c_str()) == 0) kill(getpid(), SIGKILL);
}

// The line is "NANOSECONDS file|folder SIZE PATH".
void log_sync(int descriptor, const std::string& path) {
  struct stat facts {};
  timespec now{};
  fstat(descriptor, &facts);
  clock_gettime(CLOCK_MONOTONIC, &now);
  const std::string line = std::to_string(now.tv_sec * 1'000'000'000 + now.tv_nsec) +
                           (S_ISDIR(facts.st_mode) ? " folder " : " file ") + std::to_string(facts.st_size) +
                           " " + path + "\n";
  const int log = open(setting("CHAOS_SYNC_LOG").c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  if (write(log, line.data(), line.size()) < 0) std::abort();
  close(log);
}

int watched_sync(long call, int descriptor) {
  std::array<char, 4096> target{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  const std::string path = readlink(link.c_str(), target.data(), target.size() - 1) > 0 ? target.data() : "";
  const bool watched = path.find("/kept/") != std::string::npos;
  if (watched) spring_trap(".before");
  if (syscall(call, descriptor) != 0) return -1;
  if (watched) {
    log_sync(descriptor, path);
    struct stat facts {};
    if (fstat(descriptor, &facts) == 0 && S_ISDIR(facts.st_mode)) spring_trap(".after");
  }
  return 0;
}

void log_crash(int number) {
  std::array<void*, 64> frames{};
  backtrace_symbols_fd(frames.data(), backtrace(frames.data(), frames.size()), STDERR_FILENO);
  kill(getpid(), number);
}

[[gnu::constructor]] void watch_for_crashes() {
  if (std::string_view(program_invocation_short_name) != "troth") return;
  void* frame = nullptr;
  backtrace(&frame, 1);  // its first call loads a library, which a handler cannot
  struct sigaction action {};
  action.sa_handler = log_crash;
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int number : {SIGSEGV, SIGBUS, SIGABRT}) sigaction(number, &action, nullptr);
}

// They are set as the library loads. AddressSanitizer reads the clock before that, inside malloc, where
// finding them would deadlock.
const auto real_clock = reinterpret_cast<int (*)(clockid_t, timespec*)>(dlsym(RTLD_NEXT, "clock_gettime"));
const long skew = std::strtol(setting("CHAOS_CLOCK_SKEW").c_str(), nullptr, 10);

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return watched_sync(SYS_fsync, descriptor); }

extern "C" int fdatasync(int descriptor) { return watched_sync(SYS_fdatasync, descriptor); }

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int outcome = real_clock != nullptr ? real_clock(clock, time)
                                            : static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (outcome == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec += skew;
  return outcome;
}

extern "C" time_t time(time_t* out) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (out != nullptr) *out = now.tv_sec;
  return now.tv_sec;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
