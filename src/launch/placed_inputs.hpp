// How a node reads an input that stays in its place, and of which its machine has no copy to open.
//
// For each read it connects to its keeper, sends a RangeRequest, and receives the bytes, which the keeper has
// checked. A keeper that cannot give them ends the attempt.
#pragma once

#include <sys/socket.h>
#include <sys/un.h>

#include <cstdint>
#include <string>

namespace troth::launch {

struct PlacedInput {
  std::uint64_t number = 0;
  std::uint64_t bytes = 0;
};

struct RangeRequest {
  std::uint64_t input = 0;  // its number
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
};

// An abstract one, since a keeper's folder may have too long a path, or a file system with no sockets.
[[nodiscard]] inline sockaddr_un input_address(const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  name.copy(&address.sun_path[1], sizeof address.sun_path - 1);
  return address;
}

}  // namespace troth::launch
