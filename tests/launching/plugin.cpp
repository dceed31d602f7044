// Built several times, as copies of a library that round differently.
#include <array>

// Writable data, which a test changes in the file.
[[gnu::visibility("default")]] std::array<char, 11> model{"model: old"};

extern "C" [[gnu::visibility("default")]] double third() {
#ifdef COARSE
  return 0.333;
#else
  return 1.0 / 3;
#endif
}
