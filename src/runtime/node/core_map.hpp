// Which of a domain's workers was last seen on each CPU, so that two do not stay on one.
//
// The kernel often wakes a thread on its waker's core, and may leave both there for a second while other
// cores are idle. Each wait for the other then lasts a whole spin. So a worker that finds its core taken
// moves to a free one, as does one that has strayed from its NUMA node. It is not pinned there, since other
// jobs may share the cores, and what a task starts inherits its mask. See
// journal/tasks/workers-on-one-core.md.
#pragma once

#include <atomic>
#include <optional>

#include "base/affinity.hpp"
#include "base/clock.hpp"
#include "memory/heap.hpp"

namespace troth::runtime {

// It is made before the nodes fork. Races only cost a needless move, or put one off.
class CoreMap {
 public:
  // One worker's use of it.
  class Tenant {
   public:
    Tenant(const CoreMap& map, std::uint32_t worker, const std::optional<AffinityMask>& home)
        : map_(map), mark_(worker + 1), home_(home) {}

    // Call it on the worker's thread, when that wakes and while it spins.
    void settle(Instant now);
    // Call it before sleeping.
    void leave();

    // The steps of settle(). The first returns false, and takes nothing, if another CPU would be better.
    bool try_take(std::uint32_t cpu, Instant now);
    [[nodiscard]] AffinityMask free_among(const AffinityMask& allowed) const;

   private:
    [[nodiscard]] bool is_at_home(std::uint32_t cpu) const { return !home_ || home_->has(cpu); }
    void take(std::uint32_t cpu, Instant now);

    const CoreMap& map_;
    const std::uint32_t mark_;
    const std::optional<AffinityMask> home_;
    std::optional<std::uint32_t> cpu_;
  };

 private:
  struct alignas(64) Core {
    std::atomic<std::uint32_t> mark;  // 0 if it is free
    std::atomic<Instant> seen_at;
  };

  [[nodiscard]] Core& at(std::uint32_t cpu) const {
    return reinterpret_cast<Core*>(cores_.bytes().data())[cpu];
  }

  memory::Mapping cores_{AffinityMask::most_cpus * sizeof(Core), true};
};

}  // namespace troth::runtime
