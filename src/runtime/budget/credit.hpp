// Keeps other domains from flooding this one with the values that they set and the arguments of their spawns.
//
// Neither can be turned away, so the sender is held back instead. Notable ones count against its window. It
// then *claims* them, and the receiver *grants* the claim once it has room for more. One value may be of any
// size, so a large one also waits at its sender until there is room for it; see promise/pulls.hpp.
//
// A loop's small spawns are claimed in batches. Those are refused only by a domain that is full of tasks.
#pragma once

#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class Credit {
 public:
  Credit(Domain& domain, Messenger& messenger)
      : budget_(domain.budget), uplink_(domain.uplink), messenger_(messenger) {}

  // For `claim` and `grant`.
  void on_message(Message& message);
  void tend();

 private:
  struct Claim {
    Peer peer;
    std::uint64_t bytes;
    bool is_for_spawns;
  };

  void begin(Topic topic, const Claim& claim);
  void claim(const Claim& claim);

  Budget& budget_;
  Uplink& uplink_;
  Messenger& messenger_;
  std::vector<Claim> ungranted_;
};

}  // namespace troth::runtime
