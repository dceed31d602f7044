// Passes bytes between two peers that cannot reach each other. They have a TLS session of their own.
#pragma once

#include "rma/tcp/connection.hpp"

namespace troth::rma {

// Moves what can be moved each way, once epoll has reported `events` for one end. Returns false when both
// are to be closed.
bool pump_splice(Connection& end, std::uint32_t events);
// What epoll should watch `end` for.
std::uint32_t splice_events(const Connection& end);

}  // namespace troth::rma
