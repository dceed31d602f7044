// Calls a keeper that is in doubt.
#pragma once

#include "control/connection.hpp"

namespace troth::keeper {

// `then` is told, on another thread, whether that very process answered, or any keeper of that name if its
// boot is not known. A failure of our own counts as yes. Before that, `on_life` is called if some keeper
// there shakes hands.
void probe(
    const Tls& tls, const Member& member, const Json& ping, Timeout timeout,
    const std::function<void(bool)>& then, const std::function<void()>& on_life = [] {});

}  // namespace troth::keeper
