#include "runtime/guest/preloaded/loaded_code.hpp"

#include <link.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>

#include "runtime/guest/file_notebook.hpp"
#include "runtime/guest/imports.hpp"

namespace troth::runtime {
namespace {

// Nothing can follow a dlopen(), so its libraries are noted at the next of these, or as the process exits.
constexpr std::array<std::string_view, 4> loaders_calls{"dlopen", "dlsym", "dlvsym", "dlclose"};
constinit std::array<void*, loaders_calls.size()> loaders_functions{};

// Only a process that has called dlopen() looks again. A sanitizer calls dlsym() before it has started, and
// in a forked child the list of libraries may be locked for good.
constinit std::atomic<long> opener = 0;
constinit std::atomic<std::uint64_t> noted_loads = 0;

// The system's own may differ between the nodes of one allocation.
void note_library(const char* name) {
  const std::string_view path = name;
  if (path.find('/') != std::string_view::npos &&
      std::ranges::none_of(std::array{"/lib/", "/lib64/", "/usr/lib"},
                           [&](const char* top) { return path.starts_with(top); }))
    note_loaded_code(name);
}

void note_libraries() {
  std::uint64_t loads = 0;
  dl_iterate_phdr(
      [](dl_phdr_info* library, std::size_t, void* count) {
        *static_cast<std::uint64_t*>(count) = library->dlpi_adds;
        if (library->dlpi_adds == noted_loads) return 1;
        note_library(library->dlpi_name);
        return 0;
      },
      &loads);
  noted_loads = loads;
}

[[gnu::destructor]] void note_opened_libraries() {
  if (opener != 0 && opener == syscall(SYS_getpid)) note_libraries();
}

[[gnu::used]] void* before_loaders_call(const char* name, std::size_t call) asm("troth_before_loaders_call");

// Returns the function to go on to.
void* before_loaders_call(const char* name, std::size_t call) {
  const int before = errno;
  note_opened_libraries();
  if (call == 0 && name != nullptr) {
    opener = syscall(SYS_getpid);
    note_library(name);
  }
  errno = before;
  return loaders_functions[call];
}

// What each does depends on the file that it returns to, so it must be jumped to, and not called.
#define TROTH_LOADERS_CALL(call)              \
  [[gnu::naked]] void loaders_call_##call() { \
    asm("push %rdi; push %rsi; push %rdx\n"   \
        "mov $" #call                         \
        ", %esi\n"                            \
        "call troth_before_loaders_call\n"    \
        "pop %rdx; pop %rsi; pop %rdi\n"      \
        "jmp *%rax");                         \
  }
TROTH_LOADERS_CALL(0)
TROTH_LOADERS_CALL(1)
TROTH_LOADERS_CALL(2)
TROTH_LOADERS_CALL(3)

}  // namespace

void watch_loaded_code() {
  note_libraries();
  redirect_calls([](std::string_view name, void* function) -> void* {
    const auto call =
        static_cast<std::size_t>(std::ranges::find(loaders_calls, name) - loaders_calls.begin());
    if (call == loaders_calls.size()) return nullptr;
    loaders_functions[call] = function;
    return reinterpret_cast<void*>(
        std::array{loaders_call_0, loaders_call_1, loaders_call_2, loaders_call_3}[call]);
  });
}

}  // namespace troth::runtime
