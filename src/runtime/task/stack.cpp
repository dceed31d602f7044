#include "troth/detail/stack.hpp"

#include <sys/mman.h>
#include <ucontext.h>

#include <exception>
#include <memory>

namespace troth::detail {
namespace {

struct Call {
  const std::function<void()>& body;
  std::exception_ptr thrown;
};

// makecontext passes only ints.
thread_local Call* starting = nullptr;

void run_call() {
  Call& call = *starting;
  try {
    call.body();
  } catch (...) {
    call.thrown = std::current_exception();
  }
}

}  // namespace

void run_on_new_stack(const std::function<void()>& body) {
  void* const memory = mmap(nullptr, stack_segment_bytes, PROT_READ | PROT_WRITE,
                            MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  const auto unmap = [](void* start) { munmap(start, stack_segment_bytes); };
  const std::unique_ptr<void, decltype(unmap)> segment(memory, unmap);
  mprotect(memory, 1, PROT_NONE);

  Call call{body};
  ucontext_t back{};
  ucontext_t there{};
  getcontext(&there);
  there.uc_stack = {.ss_sp = memory, .ss_size = stack_segment_bytes};
  there.uc_link = &back;
  makecontext(&there, &run_call, 0);
  starting = &call;
  swapcontext(&back, &there);
  starting = nullptr;
  if (call.thrown) std::rethrow_exception(call.thrown);
}

}  // namespace troth::detail
