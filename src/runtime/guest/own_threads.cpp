// Prepares each thread that the program starts as a worker is prepared. The linker sends the program's calls
// of pthread_create here, those of std::thread included.
#include <pthread.h>

#include <cerrno>
#include <memory>

#include "runtime/guest/libraries.hpp"
#include "runtime/inspect/crash.hpp"

namespace {

struct Start {
  void* (*function)(void*);
  void* argument;
};

void* begin_thread(void* given) {
  const Start start = *std::unique_ptr<Start>(static_cast<Start*>(given));
  const troth::runtime::CrashStack crash_stack;
  troth::runtime::limit_openmp_threads();
  return start.function(start.argument);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" int __real_pthread_create(pthread_t*, const pthread_attr_t*, void* (*)(void*), void*);

extern "C" int __wrap_pthread_create(pthread_t* thread, const pthread_attr_t* attributes,
                                     void* (*function)(void*), void* argument) {
  auto* const start = new (std::nothrow) Start{function, argument};
  if (start == nullptr) return EAGAIN;
  const int problem = __real_pthread_create(thread, attributes, begin_thread, start);
  if (problem != 0) delete start;
  return problem;
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
