// Wraps lstat() as a profiler does, or with HIDDEN as a sanitizer does, which has found the C library's
// before Troth could watch it.
#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <cerrno>

int wrapped_lstat(const char* path, struct stat* file) asm("lstat");
int wrapped_lstat(const char* path, struct stat* file) {
#ifdef HIDDEN
  long outcome = SYS_lstat;
  asm volatile("syscall" : "+a"(outcome) : "D"(path), "S"(file) : "rcx", "r11", "memory");
  if (outcome < 0) errno = static_cast<int>(-outcome);
  return outcome < 0 ? -1 : 0;
#else
  static std::atomic<long> calls;
  const int outcome = reinterpret_cast<decltype(&wrapped_lstat)>(dlsym(RTLD_NEXT, "lstat"))(path, file);
  ++calls;
  return outcome;
#endif
}
