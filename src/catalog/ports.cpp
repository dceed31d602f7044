#include "catalog/ports.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

namespace troth::catalog {
namespace {

void set_shared(int socket, bool shared) {
  const int value = shared ? 1 : 0;
  ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &value, sizeof value);
}

}  // namespace

BoundPort::BoundPort(const std::string& address, PortRange range, std::uint16_t wanted) : address_(address) {
  const bool any = range.last == 0;
  if (wanted != 0 && (any || (wanted >= range.first && wanted <= range.last)) && try_bind(wanted, true))
    return;
  for (const bool despite_lingering : {false, true}) {
    for (unsigned next = range.first; next <= range.last; ++next) {
      if (try_bind(static_cast<std::uint16_t>(next), despite_lingering)) return;
    }
  }
  throw std::runtime_error(
      fmt::format("the catalog needs three ports on {}, and too few from {} to {} are free", address,
                  range.first, range.last));
}

BoundPort::~BoundPort() {
  if (socket_ >= 0) ::close(socket_);
}

void BoundPort::lend() const { set_shared(socket_, true); }

int BoundPort::listen() {
  set_shared(socket_, true);  // so that the next process can have the port while our connections linger
  if (::listen(socket_, SOMAXCONN) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot listen on " + endpoint());
  }
  return std::exchange(socket_, -1);
}

bool BoundPort::try_bind(std::uint16_t port, bool despite_lingering) {
  sockaddr_in local{.sin_family = AF_INET, .sin_port = htons(port)};
  if (inet_pton(AF_INET, address_.c_str(), &local.sin_addr) != 1) {
    throw std::runtime_error(fmt::format("\"{}\" is not an IPv4 address", address_));
  }
  auto* const name = reinterpret_cast<sockaddr*>(&local);
  socklen_t size = sizeof local;
  const int candidate = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  set_shared(candidate, despite_lingering);
  if (::bind(candidate, name, size) != 0 || ::getsockname(candidate, name, &size) != 0) {
    const int cause = errno;
    ::close(candidate);
    if (cause == EADDRINUSE) return false;
    throw std::system_error(cause, std::generic_category(), "cannot listen on " + address_);
  }
  set_shared(candidate, false);
  socket_ = candidate;
  port_ = ntohs(local.sin_port);
  return true;
}

}  // namespace troth::catalog
