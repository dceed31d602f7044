// A server's accept loop.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// Runs `serve` on a new thread for each connection, with at most `max_connections` at a time.
[[noreturn]] void accept_forever(const Descriptor& listener, unsigned max_connections,
                                 const std::function<void(Descriptor)>& serve);

}  // namespace troth::keeper
