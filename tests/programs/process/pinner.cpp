// With PIN_AT_LOAD it pins the thread that loads it. With MANY_CPUS it answers as a host of 1,152 CPUs does.
#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>

extern "C" void pin_this_thread() {
  cpu_set_t one{};
  CPU_SET(sched_getcpu(), &one);
  sched_setaffinity(0, sizeof one, &one);
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int sched_getaffinity(pid_t thread, std::size_t bytes, cpu_set_t* mask) noexcept {
  if (secure_getenv("MANY_CPUS") != nullptr && bytes * 8 < 1152) {
    errno = EINVAL;
    return -1;
  }
  std::memset(mask, 0, bytes);
  return syscall(SYS_sched_getaffinity, thread, bytes, mask) < 0 ? -1 : 0;
}

[[gnu::constructor]] static void pin_at_load() {
  if (secure_getenv("PIN_AT_LOAD") != nullptr) pin_this_thread();
}
