// Checks of Troth's own invariants. They stay on in release builds: stopping beats a wrong answer.
#pragma once

#include <cstdio>
#include <cstdlib>

namespace troth {

[[noreturn]] inline void invariant_failed(const char* what, const char* file, int line) {
  (void)std::fprintf(stderr, "troth: internal error at %s:%d: %s\n", file, line, what);
  std::abort();
}

inline void require(bool holds, const char* what, const char* file = __builtin_FILE(),
                    int line = __builtin_LINE()) {
  if (!holds) [[unlikely]] {
    invariant_failed(what, file, line);
  }
}

}  // namespace troth
