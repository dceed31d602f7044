// One thread's turn at the network: it sends what has been posted, applies peers' chains, and handles the
// completions. Each thread of a domain's first node has its own, and none waits for another.
#pragma once

#include "runtime/promise/exchange.hpp"
#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class Poller {
 public:
  // Requires: the domain is not alone.
  Poller(Dataflow& flow, Messenger& messenger, Exchange& exchange);

  // Sends this thread's own chains.
  void flush() { driver_->flush(); }
  // Returns true if anything came.
  bool drive();
  // Applies and acknowledges what has come, and leaves its completions to the next drive().
  void gather();

 private:
  void handle(const rma::Completion& completion);
  void handle(Message& message);

  Dataflow& flow_;
  Domain& domain_;
  Messenger& messenger_;
  Exchange& exchange_;
  const bool is_worker_;
  std::unique_ptr<rma::Driver> driver_;
};

}  // namespace troth::runtime
