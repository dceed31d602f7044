#include "troth/detail/stack.hpp"

#include <sys/mman.h>
#include <ucontext.h>

#include <algorithm>
#include <atomic>
#include <exception>
#include <memory>

namespace troth::detail {
namespace {

struct Call {
  const std::function<void()>& body;
  std::exception_ptr thrown;
};

constexpr std::size_t most_copies_on_a_stack = 16;
constinit std::atomic<std::size_t> largest_type_bytes{0};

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

bool note_large_type(std::size_t bytes) noexcept {
  largest_type_bytes.store(std::max(largest_type_bytes.load(), bytes));
  return true;
}

std::size_t stack_for_large_types() { return most_copies_on_a_stack * largest_type_bytes.load(); }

void run_on_new_stack(const std::function<void()>& body) {
  const std::size_t bytes = stack_segment_bytes + stack_for_large_types();
  void* const memory =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  const auto unmap = [bytes](void* start) { munmap(start, bytes); };
  const std::unique_ptr<void, decltype(unmap)> segment(memory, unmap);
  mprotect(memory, 1, PROT_NONE);

  Call call{body};
  ucontext_t back{};
  ucontext_t there{};
  getcontext(&there);
  there.uc_stack = {.ss_sp = memory, .ss_size = bytes};
  there.uc_link = &back;
  makecontext(&there, &run_call, 0);
  starting = &call;
  swapcontext(&back, &there);
  starting = nullptr;
  if (call.thrown) std::rethrow_exception(call.thrown);
}

}  // namespace troth::detail
