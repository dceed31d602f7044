// Reads all that this machine has of the catalog on its disk, now and then, so that damage is mended before
// it piles up on several members or spreads in a snapshot.
#pragma once

#include "catalog/router.hpp"

namespace troth::catalog {

// For one thread.
class Scrubber {
 public:
  Scrubber(std::string machine, Peers& peers, Replica& replica, Router& router)
      : machine_(std::move(machine)), peers_(peers), replica_(replica), router_(router) {}

  // Does what is due, which may take seconds. Call it often.
  void step();

 private:
  static constexpr Duration period = 30s;      // or longer, so that it takes a hundredth of the time
  static constexpr Duration file_period = 1s;  // likewise

  // A log that etcd has running is never read again, and only a new member gets a new one.
  void replace_damaged_log();
  void leave_if_spared(const std::string& why);

  const std::string machine_;
  Peers& peers_;
  Replica& replica_;
  Router& router_;
  Instant next_scrub_ = now() + period;
  Instant next_mending_;
  std::string seat_;                   // whose log was last read
  std::optional<LogPosition> damage_;  // in that log
  Instant found_;
};

}  // namespace troth::catalog
