// Built twice, as two copies of a library that round differently.
#include <cstdlib>

// NOLINTNEXTLINE(concurrency-mt-unsafe)
static const bool starts_quick = std::getenv("THIRD_START") != nullptr;

extern "C" [[gnu::visibility("default")]] double third() {
  if (starts_quick) return 0.33;
  if (std::getenv("THIRD_KERNEL") != nullptr) return 0.3;  // NOLINT(concurrency-mt-unsafe)
#ifdef COARSE
  return 0.333;
#else
  return 1.0 / 3;
#endif
}
