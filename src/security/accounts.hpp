// Which of this host's accounts is calling, and what it may read.
#pragma once

#include <sys/types.h>

#include <filesystem>

namespace troth::security {

// The owner of the other end of a TCP connection over IPv4's loopback. Throws if that cannot be told.
[[nodiscard]] uid_t account_of_peer(int socket);

// By the file's owner, group and access list. Requires: others may not read it.
[[nodiscard]] bool may_read(uid_t account, const std::filesystem::path& file);

}  // namespace troth::security
