// The CPUs on which a thread may run.
#pragma once

#include <sched.h>

#include <array>
#include <cstdint>
#include <string_view>

namespace troth {

// With any of these, OpenMP pins each thread that calls it as if that were the only one, so that all workers
// share a core. No process of a job has them.
inline constexpr std::array<std::string_view, 6> pinning_variables{
    "OMP_PROC_BIND", "OMP_PLACES", "GOMP_CPU_AFFINITY", "KMP_AFFINITY", "KMP_HW_SUBSET", "KMP_PLACE_THREADS"};

class AffinityMask {
 public:
  // The kernel refuses a mask that is too small for the host. Linux allows 8,192.
  static constexpr std::uint32_t most_cpus = 32768;

  // Both concern the calling thread, and return false with errno set if they fail.
  [[nodiscard]] bool read() { return ::sched_getaffinity(0, sizeof sets_, sets_.data()) == 0; }
  [[nodiscard]] bool apply() const { return ::sched_setaffinity(0, sizeof sets_, sets_.data()) == 0; }

  [[nodiscard]] std::uint32_t count() const {
    return static_cast<std::uint32_t>(CPU_COUNT_S(sizeof sets_, sets_.data()));
  }
  [[nodiscard]] bool has(std::uint32_t cpu) const { return CPU_ISSET_S(cpu, sizeof sets_, sets_.data()); }
  void add(std::uint32_t cpu) { CPU_SET_S(cpu, sizeof sets_, sets_.data()); }
  template <class Test>
  [[nodiscard]] AffinityMask only(const Test& passes) const {
    AffinityMask kept;
    for (std::uint32_t cpu = 0, left = count(); left != 0; ++cpu) {
      if (!has(cpu)) continue;
      --left;
      if (passes(cpu)) kept.add(cpu);
    }
    return kept;
  }
  bool operator==(const AffinityMask& other) const {
    return CPU_EQUAL_S(sizeof sets_, sets_.data(), other.sets_.data());
  }

 private:
  std::array<cpu_set_t, most_cpus / CPU_SETSIZE> sets_{};
};

}  // namespace troth
