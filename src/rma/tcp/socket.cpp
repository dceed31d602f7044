#include "rma/tcp/socket.hpp"

#include <arpa/inet.h>
#include <linux/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <stdexcept>
#include <string_view>

#include "base/host_and_port.hpp"
#include "base/own_connect.hpp"

namespace troth::rma {
namespace {

// Bytes in the kernel can no longer be passed, so it holds only enough to keep the link busy.
constexpr int max_unsent_bytes = 64 << 10;

void tune(const Descriptor& socket, const SocketAddress& peer) {
  // Within a host there is no link to share, and the timers of a paced algorithm only delay. Any user may
  // choose Reno.
  constexpr std::string_view unpaced = "reno";
  if (const std::string host = host_of(peer); host.starts_with("127.") || host == "::1")
    setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, unpaced.data(), unpaced.size());
  const int on = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &max_unsent_bytes, sizeof max_unsent_bytes);
}

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

SocketAddress parse_address(const std::string& text) {
  const auto [host, digits] = split_port(text);
  const char* end = digits.data() + digits.size();
  std::uint16_t port = 0;
  if (std::from_chars(digits.data(), end, port).ptr == end && port != 0) {
    if (in_addr number{}; inet_pton(AF_INET, host.c_str(), &number) == 1)
      return {.v4 = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = number}};
    if (in6_addr number{}; inet_pton(AF_INET6, host.c_str(), &number) == 1)
      return {.v6 = {.sin6_family = AF_INET6, .sin6_port = htons(port), .sin6_addr = number}};
  }
  throw std::invalid_argument("\"" + text + "\" is not an address of the form a.b.c.d:port or [a:b::c]:port");
}

std::string host_of(const SocketAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const void* number = &address.v4.sin_addr;
  if (address.any.sa_family == AF_INET6) number = &address.v6.sin6_addr;
  inet_ntop(address.any.sa_family, number, text.data(), text.size());
  return text.data();
}

Descriptor dial(const SocketAddress& address) {
  Descriptor result(socket(address.any.sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result) return result;
  tune(result, address);
  if (own_connect(result.get(), &address.any, sizeof address) != 0 && errno != EINPROGRESS) {
    return {};
  }
  return result;
}

Descriptor accept_from(int listener, SocketAddress& address) {
  socklen_t size = sizeof address;
  Descriptor result(accept4(listener, &address.any, &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (result) tune(result, address);
  return result;
}

std::uint64_t pacing_rate(int socket) { return info_of(socket).tcpi_pacing_rate; }

bool is_resending(int socket) {
  const tcp_info info = info_of(socket);
  return info.tcpi_retransmits != 0 || info.tcpi_probes != 0;
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace troth::rma
