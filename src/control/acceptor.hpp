// A server's accept loop.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// Runs `serve` on a new thread for each connection, with at most `max_connections` at a time. Returns once
// the listener has been shut down and those threads have ended.
void accept_connections(const Descriptor& listener, unsigned max_connections,
                        const std::function<void(Descriptor)>& serve);

}  // namespace troth::keeper
