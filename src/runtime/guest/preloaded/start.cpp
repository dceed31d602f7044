// The library that a keeper preloads into every process of a job with --resume, so that scripts, tools and
// libraries' constructors note their files too. It starts before any other.
#include <link.h>
#include <sys/auxv.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <span>

#include "runtime/guest/file_calls.hpp"
#include "runtime/guest/file_notebook.hpp"
#include "runtime/guest/preloaded/loaded_code.hpp"
#include "runtime/guest/preloaded/other_users.hpp"

extern "C" {

[[gnu::weak, gnu::visibility("default")]] const char* gnu_get_libc_version();
[[gnu::weak, gnu::visibility("default")]] void start_thread_sanitizer() asm("__tsan_init");

// See file_watch.cpp.
[[gnu::visibility("default")]] bool troth_watches_files = false;
}

namespace troth::runtime {

// A std::string_view calls it in the C++ library, which the program may lack.
void on_bad_index() asm("_ZSt24__throw_out_of_range_fmtPKcz");
void on_bad_index() { __builtin_trap(); }

namespace {

// ThreadSanitizer and MemorySanitizer replace dl_iterate_phdr(), and crash at a call that comes this early.
// One that is linked into the program may export no name of its own.
bool is_too_early() {
  if (start_thread_sanitizer != nullptr) return true;
  const std::span segments(reinterpret_cast<const Elf64_Phdr*>(getauxval(AT_PHDR)), getauxval(AT_PHNUM));
  const auto table = std::ranges::find(segments, Elf64_Word{PT_PHDR}, &Elf64_Phdr::p_type);
  if (table == segments.end()) return false;
  const auto place =
      reinterpret_cast<std::uintptr_t>(dl_iterate_phdr) - (getauxval(AT_PHDR) - table->p_vaddr);
  return std::ranges::any_of(segments,
                             [&](const Elf64_Phdr& each) { return place - each.p_vaddr < each.p_memsz; });
}

// Only the GNU C library passes these arguments.
[[gnu::constructor]] void begin_watch(int /*count*/, char** /*arguments*/, char** environment) {
  const int before = errno;
  if (gnu_get_libc_version != nullptr && !is_too_early() && open_file_notebook(environment)) {
    note_loaded_code(reinterpret_cast<const char*>(getauxval(AT_EXECFN)));
    watch_loaded_code();
    watch_file_calls();
    spare_other_users();
    troth_watches_files = true;
  }
  errno = before;
}

}  // namespace
}  // namespace troth::runtime
