// Keeps other domains from flooding this one with the values that they set and the arguments of their spawns.
//
// Neither can be turned away, so the sender is held back instead. Notable ones count against its window. It
// then *claims* them, and the receiver *grants* the claim once it has room for more. One value may be of any
// size, so a large one also waits at its sender until there is room for it; see promise/pulls.hpp.
//
// A loop's small spawns count too, and are claimed apart. They need no room if the earlier ones have ended.
#pragma once

#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class Credit {
 public:
  Credit(Domain& domain, Messenger& messenger)
      : domain_(domain), budget_(domain.budget), uplink_(domain.uplink), messenger_(messenger) {}

  // For `claim` and `grant`.
  void on_message(Message& message);
  void tend();

 private:
  struct Claim {
    std::uint64_t bytes;
    std::uint64_t is_for_spawns;
  };

  void claim(Peer home, std::atomic<std::uint64_t>& unclaimed, bool is_for_spawns);
  bool takes_spawns(std::size_t bytes);

  const Domain& domain_;
  Budget& budget_;
  Uplink& uplink_;
  Messenger& messenger_;
  std::vector<std::pair<Peer, Claim>> ungranted_;
  std::int64_t fewest_unfinished_ = INT64_MAX;  // since there was last room for spawns
};

}  // namespace troth::runtime
