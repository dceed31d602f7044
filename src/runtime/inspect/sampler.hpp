// Takes a domain's Moments. It keeps a few hundred at most, so it looks less often as a job goes on.
#pragma once

#include <bit>
#include <mutex>

#include "launch/spending.hpp"
#include "runtime/inspect/peek.hpp"

namespace troth::runtime {

class Sampler {
 public:
  // Hundreds of domains may share a host, and would spend its cores on waking for this.
  explicit Sampler(const Domain& domain)
      : domain_(domain), peek_(domain), stride_(std::bit_ceil(domain.attempt.topology.domains() / 24)) {}

  // Takes one if it is due, and returns the time until the next is. For one thread.
  Duration tend();
  // Those of the last so long.
  [[nodiscard]] launch::Moments moments(Duration span = Duration::max()) const;

 private:
  [[nodiscard]] launch::Moment look() const;

  const Domain& domain_;
  const Peek peek_;
  std::int64_t stride_;  // a power of two, so that domains share the ticks of the one with the longest
  std::int64_t next_tick_ = 0;
  mutable std::mutex mutex_;
  launch::Moments moments_;
};

}  // namespace troth::runtime
