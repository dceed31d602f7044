// Keeps other domains from flooding a home with the values that they set.
//
// A set cannot be turned away, so its sender is held back instead. Notable sets count against the sender's
// window. It then *claims* them, and the home *grants* the claim once it has room for as much again.
#pragma once

#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class Credit {
 public:
  Credit(Budget& budget, Messenger& messenger) : budget_(budget), messenger_(messenger) {}

  void note_set(Peer home, const Parcel& value);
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
