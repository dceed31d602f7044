#include "catalog/ports.hpp"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>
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

BoundPort::BoundPort(const Options& options, std::uint16_t wanted) : address_(options.address) {
  const std::string& host = options.translated_to.empty() ? options.address : options.translated_to;
  const PortRange range = options.ports;
  const bool any = range.last == 0;
  if (wanted != 0 && (any || (wanted >= range.first && wanted <= range.last)) && try_bind(host, wanted, true))
    return;
  for (const bool despite_lingering : {false, true}) {
    for (unsigned next = range.first; next <= range.last; ++next) {
      if (try_bind(host, static_cast<std::uint16_t>(next), despite_lingering)) return;
    }
  }
  throw std::runtime_error(
      fmt::format("the catalog needs three ports on {}, and too few from {} to {} are free", host,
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

bool BoundPort::try_bind(const std::string& host, std::uint16_t port, bool despite_lingering) {
  boost::asio::ip::tcp::endpoint local(boost::asio::ip::make_address(host), port);
  sockaddr* const name = local.data();
  auto size = static_cast<socklen_t>(local.size());
  const int candidate = ::socket(local.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  set_shared(candidate, despite_lingering);
  if (::bind(candidate, name, size) != 0 || ::getsockname(candidate, name, &size) != 0) {
    const int cause = errno;
    ::close(candidate);
    if (cause == EADDRINUSE) return false;
    throw std::system_error(cause, std::generic_category(), "cannot listen on " + host);
  }
  set_shared(candidate, false);
  socket_ = candidate;
  port_ = local.port();
  return true;
}

}  // namespace troth::catalog
