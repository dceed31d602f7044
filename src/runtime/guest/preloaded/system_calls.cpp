// This library's own versions of the calls that it makes. Another preloaded library may have replaced the C
// library's, and may not have started yet.
#include <sys/syscall.h>

extern "C" long syscall(long number, ...);  // NOLINT(readability-*)

#define SYS_pread SYS_pread64  // NOLINT(readability-identifier-naming)

// The kernel ignores the arguments that a call does not have.
#define TROTH_SYSTEM_CALL(name)                                                        \
  long direct_##name(long, long, long, long, long, long) asm(#name);                   \
  long direct_##name(long one, long two, long three, long four, long five, long six) { \
    return syscall(SYS_##name, one, two, three, four, five, six);                      \
  }

namespace troth::runtime {

TROTH_SYSTEM_CALL(close)
TROTH_SYSTEM_CALL(fcntl)
TROTH_SYSTEM_CALL(fsync)
TROTH_SYSTEM_CALL(mmap)
TROTH_SYSTEM_CALL(mprotect)
TROTH_SYSTEM_CALL(munmap)
TROTH_SYSTEM_CALL(pread)
TROTH_SYSTEM_CALL(read)
TROTH_SYSTEM_CALL(write)

}  // namespace troth::runtime
