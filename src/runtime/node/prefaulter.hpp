// Prepares the fresh memory of the heap and of the cells a little ahead of their users.
//
// The first touch of a huge page can take 10 ms on a virtual machine. Met by the agent, that stops all of the
// domain's traffic; met by a task on the critical path, it stops the job.
//
// Memory that nodes share gets small pages unless huge ones are asked for range by range. Each node would
// then take a fault of its own for every 4 KiB that it touched.
//
// With no core to spare, memory that may never be used would be cleared in the way of the very burst that
// grew the heap. So a crowded host prepares private memory only in a lull; see
// journal/promises/hot-values.md.
#pragma once

#include <array>

#include "runtime/domain/domain.hpp"
#include "runtime/node/background_work.hpp"

namespace troth::runtime {

class Prefaulter {
 public:
  // A `crowded` host has more workers than cores.
  Prefaulter(const Domain& domain, bool crowded);
  ~Prefaulter() { stopping_.store(true); }
  Prefaulter(const Prefaulter&) = delete;
  Prefaulter& operator=(const Prefaulter&) = delete;

  // Call now and then, from one thread. It is cheap.
  void tend();

 private:
  enum Area : std::size_t { heap, cells };

  // These are offsets in the domain's region.
  [[nodiscard]] std::size_t start(Area area) const;
  [[nodiscard]] std::size_t used(Area area) const;
  [[nodiscard]] std::size_t wanted(Area area) const;
  [[nodiscard]] bool is_due(Area area) const;
  bool is_lull();
  bool advance(Area area);

  const Domain& domain_;
  const bool shared_;
  const bool waits_for_lull_;
  std::size_t heap_seen_;
  Instant lull_at_;
  std::array<std::size_t, 2> prepared_{};  // the thread's alone while it runs
  std::atomic<bool> running_{false};
  std::atomic<bool> stopping_{false};
  BackgroundWork work_;  // last, so that it ends first
};

}  // namespace troth::runtime
