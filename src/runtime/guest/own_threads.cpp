// Prepares each thread that the program starts as a worker is prepared. The linker sends the program's calls
// of pthread_create here, those of std::thread included.
#include <pthread.h>

#include <cerrno>
#include <memory>
#include <tuple>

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

// GCC's libraries name these weakly, and call them all once a program has threads, as Troth gives it. A
// static link leaves a weak name null unless something needs it, and gfortran's library would crash.
[[gnu::used]] constexpr std::tuple needed_by_gcc{
    &pthread_cond_broadcast, &pthread_cond_destroy,   &pthread_cond_init,     &pthread_cond_signal,
    &pthread_cond_wait,      &pthread_cond_timedwait, &pthread_detach,        &pthread_equal,
    &pthread_once,           &pthread_getspecific,    &pthread_join,          &pthread_key_create,
    &pthread_key_delete,     &pthread_mutex_destroy,  &pthread_mutex_init,    &pthread_mutex_lock,
    &pthread_mutex_trylock,  &pthread_mutex_unlock,   &pthread_rwlock_rdlock, &pthread_rwlock_unlock,
    &pthread_rwlock_wrlock,  &pthread_self,           &pthread_setspecific};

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
