// Keeps libraries from pinning a program before main(), since every worker would inherit that one core.
// Only a program may have a function that runs before its libraries' constructors, so this is an archive of
// its own, which the linker takes for the call that only a program makes.
#include "base/affinity.hpp"

namespace {

using Main = int(int, char**, char**);

constinit Main* programs_main = nullptr;
constinit troth::AffinityMask given_mask;
constinit bool has_given_mask = false;

bool asks_for_pinning(std::string_view entry) {
  for (const std::string_view name : troth::pinning_variables) {
    if (entry.size() > name.size() && entry.starts_with(name) && entry[name.size()] == '=') return true;
  }
  return false;
}

void before_libraries(int /*count*/, char** /*arguments*/, char** environment) {
  has_given_mask = given_mask.read();
  // The C library has yet to take this array for `environ`, so unsetenv() would not reach it.
  char** kept = environment;
  for (char** each = environment; *each != nullptr; ++each) {
    char* const entry = *each;
    *each = nullptr;
    if (!asks_for_pinning(entry)) *kept++ = entry;
  }
}

[[gnu::used, gnu::section(".preinit_array")]] constinit auto* const entry = before_libraries;

[[gnu::noinline]] void restore_given_mask() {
  troth::AffinityMask mask;
  // That fails only if the process has lost all of those CPUs since, and then it keeps what it has.
  if (has_given_mask && mask.read() && mask != given_mask) (void)given_mask.apply();
}

// A mask that main() sets is the program's wish, and stays. It may take fewer arguments than it is given.
__attribute__((no_sanitize("undefined"))) int after_libraries(int count, char** arguments,
                                                              char** environment) {
  restore_given_mask();
  return programs_main(count, arguments, environment);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

int __real___libc_start_main(Main*, int, char**, void*, void*, void*, void*);

int __wrap___libc_start_main(Main* main, int count, char** arguments, void* first, void* last, void* loader,
                             void* stack) {
  programs_main = main;
  return __real___libc_start_main(after_libraries, count, arguments, first, last, loader, stack);
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
