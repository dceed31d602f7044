// Keeps other domains from flooding this one with the values that they set and the arguments of their spawns.
//
// Neither can be turned away, so the sender is held back instead. Notable ones count against its window. It
// then *claims* them, and the receiver *grants* the claim once it has room for as much again.
#pragma once

#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class Credit {
 public:
  Credit(Budget& budget, Messenger& messenger) : budget_(budget), messenger_(messenger) {}

  void note_sent(Peer home, const Parcel& value);
  // For `claim` and `grant`.
  void on_message(Message& message);
  void tend();

 private:
  Budget& budget_;
  Messenger& messenger_;
  std::map<Peer, std::uint64_t> unclaimed_;
  std::uint64_t unclaimed_bytes_ = 0;
  std::vector<std::pair<Peer, std::uint64_t>> ungranted_;
};

}  // namespace troth::runtime
