// Has a secure result's files written to the folder that `submit --out` named; see keeper/out_folder.hpp. For
// the loop's thread only.
#pragma once

#include "keeper/coordinator/mailbox.hpp"

namespace troth::keeper {

class Delivery {
 public:
  explicit Delivery(Leadership& leadership) : leadership_(leadership), lifetime_(leadership.machine.loop) {}

  // Tries, if that is due. Returns null until the files are there or it has given up, and then the report's
  // "out".
  [[nodiscard]] Json advance(const JobRecord& record, KeptFiles& result, Mailbox& mail);

 private:
  Leadership& leadership_;
  Lifetime lifetime_;
  Json outcome_;
  Instant next_try_;  // the greatest while one is under way
  unsigned tries_ = 0;
  unsigned refusals_ = 0;
};

}  // namespace troth::keeper
