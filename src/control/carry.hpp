// Carrying a local stream of bytes between machines. Each direction has a connection and a thread of its own.
#pragma once

#include "control/connection.hpp"

namespace troth::keeper {

enum class Way { to_connection, to_socket };

// Returns once either has closed or failed, and has then shut down both.
void carry(Way way, Connection& connection, const Descriptor& socket) noexcept;

}  // namespace troth::keeper
