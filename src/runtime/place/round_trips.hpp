// Measures how long this domain's round trips take, by probing a few neighbours in turn.
#pragma once

#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class RoundTrips {
 public:
  RoundTrips(const Domain& domain, Messenger& messenger);

  void probe_until(Instant end) { end_ = end; }
  void tend(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_probe_ < end_ ? next_probe_ : Instant::max(); }
  void on_message(Message& message);
  // The mean round trip to the median neighbour, so that a slow neighbour does not make this domain look
  // slow. A mean, because chains meet the tail. It is 0 until there are enough samples.
  [[nodiscard]] Duration typical() const;

 private:
  struct Neighbour {
    Peer peer = 0;
    std::uint32_t echoes = 0;
    double mean_nanoseconds = 0;
  };

  const Domain& domain_;
  Messenger& messenger_;
  const Duration interval_;
  std::vector<Neighbour> neighbours_;
  std::size_t turn_ = 0;
  Instant next_probe_;
  Instant end_;
};

}  // namespace troth::runtime
