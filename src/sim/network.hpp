// A network that takes every liberty that rma/transport.hpp allows, at the speeds of a NetworkModel.
//
// Chains pass each other, receipts come late, and a payload is read at the last moment.
#pragma once

#include <map>
#include <utility>

#include "rma/code.hpp"
#include "rma/transport.hpp"
#include "sim/settings.hpp"
#include "sim/timeline.hpp"

namespace troth::sim {

class Network {
 public:
  // Sees each chain and each answer as it is flushed, by its last notice, which is empty if it has none, and
  // the front of its payload. Returns how much longer it is to take.
  using Tap =
      std::function<Duration(rma::Peer from, rma::Peer to, const rma::Notice& notice, rma::Bytes head)>;

  Network(Timeline& timeline, const NetworkModel& model, std::uint64_t seed, std::uint32_t domains, Tap tap);

  // `readable` is called whenever poll() has something new. The transport must last as long as events run.
  std::unique_ptr<rma::Transport> connect(const rma::Endpoint& endpoint, std::function<void()> readable);
  [[nodiscard]] bool has_input(rma::Peer domain) const;
  // Nothing sent from a domain of `side` reaches the others before `until`; nor back, unless `one_way`.
  void partition(std::vector<bool> side, bool one_way, Instant until);
  // Returns the CPU time that a domain's traffic has needed since the last call.
  Duration take_cpu_time(rma::Peer domain) { return std::exchange(cpu_times_[domain], {}); }
  [[nodiscard]] Instant after_stall(rma::Peer machine, Instant time) const {
    return model_.stalls.passes_at(seed_, machine, time);
  }

 private:
  class Card;
  class Driver;
  struct Partition {
    std::vector<bool> side;
    bool one_way = false;
    Instant until;
  };

  [[nodiscard]] Instant open_at(rma::Peer from, rma::Peer to) const;
  Duration mishap();
  [[nodiscard]] bool are_far(rma::Peer first, rma::Peer second) const;

  Timeline& timeline_;
  const NetworkModel model_;
  const std::uint64_t seed_;
  Dice dice_;
  Tap tap_;
  rma::Program program_;  // for the tap
  std::vector<Card*> cards_;
  std::vector<Duration> cpu_times_;
  std::vector<Partition> partitions_;
};

}  // namespace troth::sim
