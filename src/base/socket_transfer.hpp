// Moving whole items through a blocking socket.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <span>
#include <type_traits>

namespace troth {

// For a local socket, since anybody on the host can reach an abstract address, or take a free one.
inline bool is_own_user(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == ::geteuid();
}

// `call` is send or recv. Returns false if the other end has gone.
template <class Call, class Item>
bool transfer(Call call, int socket, Item* items, std::size_t count) {
  using Byte = std::conditional_t<std::is_const_v<Item>, const char, char>;
  for (std::span rest(reinterpret_cast<Byte*>(items), count * sizeof(Item)); !rest.empty();) {
    const ssize_t moved = call(socket, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (moved == 0 || (moved < 0 && errno != EINTR)) return false;
    if (moved > 0) rest = rest.subspan(static_cast<std::size_t>(moved));
  }
  return true;
}

}  // namespace troth
