// How a driver reaches its job. See docs/driver.md.
//
// The driver's process talks to a *desk* in domain 0, over a *line*: a stream of bytes that only those two
// read. On one host the line is a pair of sockets. On a cluster the driver starts `troth link`, which submits
// the job, and carries a new line to the root's keeper whenever there is a new attempt.
//
// A keeper to domain 0:
//   synced   {epoch}   no attempt will start from an earlier cut, unless all its copies are lost
#pragma once

#include <fmt/format.h>
#include <xxhash.h>

#include "launch/placed_inputs.hpp"

namespace troth::launch {

// It is set for the processes that run a driver's tasks.
inline constexpr const char* driven_variable = "TROTH_DRIVEN";
// The socket with which a driver starts a process: the line itself, or one for the words below.
inline constexpr int driver_descriptor = 3;

// The first byte of each packet between a driver and `troth link`.
enum class LinkWord : char {
  busy,   // from the driver, which says one of these two several times a second
  idle,   // it wants nothing of its job for now
  line,   // with a descriptor
  ended,  // and then the job's error, or nothing if it is done
};
inline constexpr std::size_t longest_link_packet = 32 << 10;

// Anybody can list such addresses, so it does not show the attempt's key.
[[nodiscard]] inline sockaddr_un desk_address(const std::string& key) {
  return input_address(fmt::format("troth-desk-{:016x}", XXH3_64bits(key.data(), key.size())));
}

}  // namespace troth::launch
