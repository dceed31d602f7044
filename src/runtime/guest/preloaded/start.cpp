// The library that a keeper preloads into every process of a job with --resume, so that scripts, tools and
// libraries' constructors note their files too. It starts before any other.
#include <link.h>
#include <sys/auxv.h>

#include <cerrno>
#include <string_view>

#include "runtime/guest/file_calls.hpp"
#include "runtime/guest/file_notebook.hpp"

extern "C" {

[[gnu::weak, gnu::visibility("default")]] const char* gnu_get_libc_version();
[[gnu::weak, gnu::visibility("default")]] void start_thread_sanitizer() asm("__tsan_init");

// See file_watch.cpp.
[[gnu::visibility("default")]] bool troth_watches_files = false;

// Or GCC's AddressSanitizer would refuse to start behind this library.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
[[gnu::visibility("default")]] const char* __asan_default_options() { return "verify_asan_link_order=0"; }
}

namespace troth::runtime {

// A std::string_view calls it in the C++ library, which the program may lack.
void on_bad_index() asm("_ZSt24__throw_out_of_range_fmtPKcz");
void on_bad_index() { __builtin_trap(); }

namespace {

// The system's own may differ between the nodes of one allocation.
int note_library(dl_phdr_info* library, std::size_t /*size*/, void* /*unused*/) {
  const std::string_view path = library->dlpi_name;
  if (path.find('/') != std::string_view::npos && !path.starts_with("/lib") && !path.starts_with("/usr/lib"))
    note_loaded_code(library->dlpi_name);
  return 0;
}

// Only the GNU C library passes these arguments.
[[gnu::constructor]] void begin_watch(int /*count*/, char** /*arguments*/, char** environment) {
  if (start_thread_sanitizer != nullptr) return;  // it crashes at any call that comes this early
  const int before = errno;
  if (gnu_get_libc_version != nullptr && open_file_notebook(environment)) {
    note_loaded_code(reinterpret_cast<const char*>(getauxval(AT_EXECFN)));
    dl_iterate_phdr(note_library, nullptr);
    watch_file_calls();
    troth_watches_files = true;
  }
  errno = before;
}

}  // namespace
}  // namespace troth::runtime
