// Checks that two keepers can really work together. The tree's links prove less: they are old connections
// that carry small messages, and go on when new connections or full-sized packets no longer get through.
//
// Each function blocks for up to a few timeouts, and may be called from any thread.
#pragma once

#include "keeper/machine/machine.hpp"
#include "keeper/membership/link_state.hpp"

namespace troth::keeper {

// From this keeper to the other. A failure of our own, such as a lack of descriptors, throws.
[[nodiscard]] LinkState try_link(const Machine& machine, const std::string& address, Timeout timeout,
                                 Scrutiny scrutiny);
// The same, and the other must be able to call back.
[[nodiscard]] LinkState check_link(const Machine& machine, const std::string& address, Timeout timeout,
                                   Scrutiny scrutiny);

// Whether `witness` has a sound link to this keeper and a broken one to `accused`.
[[nodiscard]] bool confirms_break(const Machine& machine, const std::string& witness,
                                  const std::string& accused, Timeout timeout);

// Checks the links to all of `addresses` at once. Returns whether they are broken and none is sound, as they
// are when the fault is here.
[[nodiscard]] bool is_cut_off(const Machine& machine, const Names& addresses, Timeout timeout);

// The other side of these.
inline constexpr std::array link_checks{"echo", "call_back", "check_link"};
[[nodiscard]] Json answer_link_check(const Machine& machine, const Json& request);

}  // namespace troth::keeper
