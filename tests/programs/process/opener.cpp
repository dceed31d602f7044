// process_opener LIBRARY: a program without Troth that opens a solver.
#include <dlfcn.h>

#include <cstdio>

int main(int argc, char** argv) {
  void* const library = dlopen(argv[1], RTLD_NOW);
  if (library != nullptr) return reinterpret_cast<int (*)(int, char**)>(dlsym(library, "solve"))(argc, argv);
  (void)std::fputs(dlerror(), stderr);  // NOLINT(concurrency-mt-unsafe)
  return 1;
}
