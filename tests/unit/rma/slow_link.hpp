// A link with delay and a limited rate, under the kernel's real TCP, for kernels that lack netem.
#pragma once

#include "base/clock.hpp"

namespace troth::rma::test {

// A socket bound to near_host is reached over the link by dialling far_host.
inline constexpr const char* near_host = "10.9.0.1";
inline constexpr const char* far_host = "10.9.0.2";

// Moves this process, which must have one thread, into a network namespace of its own that has the link.
// Each direction of each connection has the rate, and an unlimited queue. A child process carries the packets
// until we exit.
void enter_slow_link(Duration round_trip, double bytes_per_second);

}  // namespace troth::rma::test
