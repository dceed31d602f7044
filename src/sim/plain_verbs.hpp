// Lowers a chain to what a card offers: read, write, fetch-add, compare-and-swap and send.
//
// The sender takes the steps itself, one round trip at a time, and decides the branches. No verb knows of
// lists, sources or generations. So this shows that the agent does nothing for a chain that a card could not.
#pragma once

#include "sim/flight.hpp"

namespace troth::sim {

// Adds the first verb to `sender.outgoing`.
void lower_to_plain_verbs(const FlightPointer& chain, Poller& sender);

}  // namespace troth::sim
