// Without a coordinator a keeper lists only the machines that it has met since it started. But each remembers
// the next few, so the others are found by asking each for more.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// Adds those that run to the `machines` of such a keeper's status. Returns the addresses that did not answer.
Names add_unlisted(Client& client, Json& machines);

// The machines of any keeper's `status`, with the unlisted ones. One of those that does not answer is down,
// and has its address for a name.
[[nodiscard]] Json every_machine(Client& client, const Json& status);

}  // namespace troth::cli
