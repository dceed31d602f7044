// A shared library that looks at a file before any of the program's own code has run.
#include <sys/stat.h>

#include <cstdlib>

namespace {

long size_of_seed() noexcept {
  struct stat state {};
  const char* const path = secure_getenv("SEED_FILE");
  return path != nullptr && stat(path, &state) == 0 ? state.st_size : 0;
}

}  // namespace

extern "C" {
long size_at_start = size_of_seed();
}
