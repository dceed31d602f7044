// Calls a keeper that is in doubt.
#pragma once

#include "control/connection.hpp"

namespace troth::keeper {

// `then` is told, on another thread, whether that very process answered, or any keeper of that name if its
// boot is not known. A failure of our own counts as yes.
void probe(const Tls& tls, const Member& member, const Json& ping, Timeout timeout,
           const std::function<void(bool)>& then);

}  // namespace troth::keeper
