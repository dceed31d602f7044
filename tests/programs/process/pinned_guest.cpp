// Returns how many CPUs a worker may use, once it has run a parallel region of OpenMP's.
#include <sched.h>

#include <array>
#include <troth/troth.hpp>

extern "C" void pin_this_thread();
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" void GOMP_parallel(void (*body)(void*), void* data, unsigned threads, unsigned flags);

namespace {

int root(const std::vector<std::string>& /*arguments*/) {
  GOMP_parallel([](void*) {}, nullptr, 1, 0);
  std::array<cpu_set_t, 8> allowed{};
  sched_getaffinity(0, sizeof allowed, allowed.data());
  return CPU_COUNT_S(sizeof allowed, allowed.data());
}

}  // namespace

#ifdef AS_LIBRARY
extern "C" int solve(int argc, char** argv) { return troth::run<root>(argc, argv); }
#else
int main(int argc, char** argv) {
  if (argc > 1) pin_this_thread();
  return troth::run<root>(argc, argv);
}
#endif
