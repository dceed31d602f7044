// A request that its client has given up can still arrive, after a later one that says the opposite. So one
// that no life or ticket pins down takes effect only with a *permit*: a stamp which this coordinator has
// given since the last such request about the same job or machine. For the loop's thread only.
#pragma once

#include "keeper/coordinator/leadership.hpp"

namespace troth::keeper {

class Permits {
 public:
  // Returns null if the request may take effect now, and otherwise the answer, which has the "permit" for its
  // client to repeat it with. A keeper's own request has no such key, and needs none.
  [[nodiscard]] Json check(const Json& request, Leadership& leadership);

 private:
  std::map<std::string, Stamp> used_;  // the latest, by job or machine
  Stamp forgotten_;                    // no earlier than any that `used_` has lost
};

}  // namespace troth::keeper
