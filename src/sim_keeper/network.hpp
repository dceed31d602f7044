// Requests between modelled processes. Clients reach every machine, even one that is cut off.
#pragma once

#include "control/caller.hpp"
#include "sim_keeper/machine.hpp"

namespace troth::keeper {
namespace simulated {

class Network {
 public:
  explicit Network(Machines& machines) : machines_(machines) {}

  // As Caller::call(), from the current process. A request may still take effect after that has failed.
  Json call(const std::string& address, const std::string& type, Json request,
            Timeout timeout = usual_timeout) const;

  // Null stands for a client.
  [[nodiscard]] static bool joins(const Machine* one, const Machine* other) {
    return one == nullptr || other == nullptr || one->is_cut_off == other->is_cut_off;
  }
  [[nodiscard]] static Duration delay_between(const Machine* one, const Machine* other);

  // One call in so many is reset, and its request arrives seconds later. 0 means none.
  void reset_one_in(std::uint64_t calls) { resets_one_in_ = calls; }

 private:
  Machines& machines_;
  std::uint64_t resets_one_in_ = 0;
};

}  // namespace simulated

struct Caller::State {
  simulated::Network& network;
};

}  // namespace troth::keeper
