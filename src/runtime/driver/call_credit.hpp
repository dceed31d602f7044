// How many calls a desk lets its driver send. The backlog that it bounds is the driver's own calls whose
// results are not set, however many tasks each has become.
//
// A result may be anywhere, so a wave asks the homes about a sample of them. The sample holds no references,
// which would keep values and droppable work alive.
#pragma once

#include <vector>

#include "base/clock.hpp"
#include "runtime/domain/outbox.hpp"

namespace troth::runtime {

class CallCredit {
 public:
  explicit CallCredit(std::uint64_t workers);

  // These two count from the attempt's start, and never fall.
  [[nodiscard]] std::uint64_t calls() const { return calls_; }
  [[nodiscard]] std::uint64_t allowed() const { return allowed_; }

  void note_call(std::uint64_t id, const Address& result);

  // Instant::max() while no census is needed.
  [[nodiscard]] Instant next_census() const;
  // One at a time. Returns the results to ask about.
  [[nodiscard]] std::vector<Address> begin_census(Instant now);
  void end_census(const DriverCensus& found);

 private:
  const std::uint64_t most_;    // calls in the backlog
  const std::uint64_t stride_;  // calls for each one in the sample
  std::uint64_t calls_ = 0;
  std::uint64_t allowed_ = most_;
  std::uint64_t calls_at_census_ = 0;
  Instant census_at_;
  Instant raised_at_;
  std::vector<Address> sample_;  // oldest first
  std::size_t asked_ = 0;        // of those, by the census under way
};

}  // namespace troth::runtime
