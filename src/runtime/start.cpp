// Runs before the constructors of a program's shared libraries. Only a program may have such a function, so
// this is an archive of its own, which the linker takes for the call that only a program makes.

// Null if Troth is in none of the program's own files.
extern "C" [[gnu::weak]] void troth_watch_calls(char** environment);

namespace {

void before_libraries(int /*count*/, char** /*arguments*/, char** environment) {
  if (troth_watch_calls != nullptr) troth_watch_calls(environment);
}

[[gnu::used, gnu::section(".preinit_array")]] constinit auto* const entry = before_libraries;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" {

int __real___libc_start_main(void*, int, char**, void*, void*, void*, void*);

int __wrap___libc_start_main(void* main, int count, char** arguments, void* first, void* last, void* loader,
                             void* stack) {
  return __real___libc_start_main(main, count, arguments, first, last, loader, stack);
}
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
