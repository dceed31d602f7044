// Keeps a domain's PeerLoads up to date, and tells other domains how this one stands.
//
// A standing rides on every task that is sent. It also goes now and then to the domains that have sent tasks
// here, while memory is short and once it no longer is.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class LoadReporter {
 public:
  LoadReporter(Domain& domain, Messenger& messenger);

  void read_standing(Message& message);
  void tend(Instant now);

 private:
  void measure_network(Instant now);
  void report(Instant now);
  void note_senders();

  Domain& domain_;
  PeerLoads& peer_loads_;
  Messenger& messenger_;
  const Instant started_;
  Instant next_look_;
  Instant last_report_;
  Standing own_;
  Standing reported_;
  std::int64_t first_moves_;
  std::int64_t work_spent_ = 0;  // on moves
  boost::unordered_flat_set<Peer> listeners_;
};

}  // namespace troth::runtime
