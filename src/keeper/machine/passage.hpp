// A keeper as the way in for a client that reaches no other, as through a forwarded port.
//
// The client asks to "pass" to a member's address. After the answer both sides leave their TLS, and the
// keeper copies bytes each way. So the client has a session of its own with that member, as if it had dialled
// it.
#pragma once

#include "control/connection.hpp"

namespace troth::keeper {

// Returns when either side has closed. The answer is {"unreached": why, "refuses": bool} if `address` is not
// reached.
void pass_to(Connection& client, const std::string& address);

}  // namespace troth::keeper
