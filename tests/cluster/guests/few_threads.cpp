// Refuses a process all threads after its second, while the file that THREAD_LIMIT names exists.
#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>

int start_thread(void* thread, const void* attributes, void* function, void* argument) asm("pthread_create");
int start_thread(void* thread, const void* attributes, void* function, void* argument) {
  static std::atomic<int> calls{0};
  const char* const limit = std::getenv("THREAD_LIMIT");  // NOLINT(concurrency-mt-unsafe)
  if (++calls > 2 && limit != nullptr && access(limit, F_OK) == 0) return EAGAIN;
  return reinterpret_cast<decltype(&start_thread)>(dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes,
                                                                                       function, argument);
}
