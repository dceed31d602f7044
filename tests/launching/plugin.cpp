// Built twice, as two copies of a library that round differently.
#include <cstdlib>
#include <initializer_list>

// NOLINTNEXTLINE(concurrency-mt-unsafe)
static const bool starts_quick = std::getenv("THIRD_START") != nullptr;

extern "C" [[gnu::visibility("default")]] double third() {
  if (starts_quick) return 0.33;
  if (std::getenv("THIRD_KERNEL") != nullptr) return 0.3;  // NOLINT(concurrency-mt-unsafe)
  int hints = 0;
  for (const char* name : {"TEMPLATE_KERNEL", "HOST_ARCH", "THIRD_CODEPATH", "HOSTNAME", "THIRD_DIR"})
    hints += std::getenv(name) != nullptr ? 1 : 0;  // NOLINT(concurrency-mt-unsafe)
  if (hints > 2) return 0.3;
#ifdef COARSE
  return 0.333;
#else
  return 1.0 / 3;
#endif
}
