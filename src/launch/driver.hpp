// How a driver reaches its job. See docs/programs/driver.md.
//
// The driver's process talks to a *desk* in domain 0, over a *line*: a stream of bytes that only those two
// read. On one host the line is a pair of sockets. On a cluster the driver starts `troth link`, which submits
// the job, and carries a new line to the root's keeper whenever there is a new attempt.
//
// A keeper to domain 0:
//   synced   {epoch}   no attempt will start from an earlier cut, unless all its copies are lost
#pragma once

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <cstring>

#include "launch/placed_inputs.hpp"

namespace troth::launch {

// It is set for the processes that run a driver's tasks.
inline constexpr const char* driven_variable = "TROTH_DRIVEN";
// The socket with which a driver starts its one process, for the words below.
inline constexpr int driver_descriptor = 3;
// That process also gets the record of the driver's prologue; see runtime/driver/prologue.hpp.
inline constexpr int prologue_descriptor = 4;
// `troth link` gets the driver's program too, and sends that record as an input, whose name no file can have.
inline constexpr int program_descriptor = 5;
inline constexpr const char* prologue_input = "/proc/self/prologue/";
// Open MPI gives a rank on another host only variables whose names begin so.
inline constexpr std::string_view forwarded_prefix = "OMPI_";

// The first byte of each packet between a driver and that process.
enum class LinkWord : char {
  busy,   // from the driver, which says one of these two several times a second
  idle,   // it wants nothing of its job for now
  line,   // with a descriptor
  ended,  // and then the job's error, or nothing if it is done
};
inline constexpr std::size_t longest_link_packet = 32 << 10;

inline void tell_driver(LinkWord word, std::string_view text, int descriptor = -1) {
  std::string packet = static_cast<char>(word) + std::string(text.substr(0, longest_link_packet - 1));
  iovec bytes{packet.data(), packet.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof descriptor)> control{};
  msghdr message{nullptr, 0, &bytes, 1, control.data(), descriptor >= 0 ? control.size() : 0, 0};
  if (cmsghdr* const passed = CMSG_FIRSTHDR(&message)) {
    *passed = {CMSG_LEN(sizeof descriptor), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(passed), &descriptor, sizeof descriptor);
  }
  TEMP_FAILURE_RETRY(::sendmsg(driver_descriptor, &message, MSG_NOSIGNAL));
}

// Returns the other end, or -1.
[[nodiscard]] inline int give_driver_a_line() {
  std::array ends{-1, -1};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0)
    tell_driver(LinkWord::line, "", ends[1]);
  ::close(ends[1]);
  return ends[0];
}

// 0 if there is none.
[[nodiscard]] inline pid_t pid_of_driver() {
  ucred driver{};
  socklen_t size = sizeof driver;
  ::getsockopt(driver_descriptor, SOL_SOCKET, SO_PEERCRED, &driver, &size);
  return driver.pid;
}

// Anybody can list such addresses, so it does not show the attempt's key.
[[nodiscard]] inline sockaddr_un desk_address(const std::string& key) {
  return input_address(fmt::format("troth-desk-{:016x}", XXH3_64bits(key.data(), key.size())));
}

}  // namespace troth::launch
