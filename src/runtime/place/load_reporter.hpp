// Keeps a domain's PeerLoads up to date, and tells other domains how this one stands.
//
// A standing rides on every task that is sent. It also goes now and then to the domains that have sent tasks
// here, while memory is short and once it no longer is.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class LoadReporter {
 public:
  // `memory` is as in StealRules.
  LoadReporter(Domain& domain, Messenger& messenger, double memory);

  void read_standing(Message& message);
  // Work earns moves only while this domain or a thief of it `is_short` of tasks.
  void tend(Instant now, bool is_short);
  // The picoseconds that bytes have lately taken to come here, coarsely. It is 0 if the CPU is the limit.
  [[nodiscard]] std::uint32_t own_link() const { return links_.at(domain_.index); }
  // The same for a thief.
  void note_link(Peer peer, std::uint32_t picoseconds_a_byte) { links_[peer] = picoseconds_a_byte; }

 private:
  void measure_network(Instant now, bool is_short);
  void measure_link(Instant now);
  void report(Instant now);
  void note_senders();

  Domain& domain_;
  PeerLoads& peer_loads_;
  Messenger& messenger_;
  const double memory_;
  const Instant started_;
  Instant next_look_;
  Instant last_report_;
  Standing own_;
  Standing reported_;
  std::int64_t first_moves_;
  std::int64_t work_spent_ = 0;  // on moves
  rma::Traffic sampled_;
  double link_picoseconds_ = 0;
  Instant link_known_until_;
  std::map<Peer, std::uint32_t> links_{{domain_.index, 0}};
  boost::unordered_flat_set<Peer> listeners_;
};

}  // namespace troth::runtime
