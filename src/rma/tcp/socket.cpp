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

namespace troth::rma {
namespace {

// Bytes in the kernel can no longer be passed, so it holds only enough to keep the link busy.
constexpr int max_unsent_bytes = 64 << 10;

void tune(const Descriptor& socket, const sockaddr_in& peer) {
  // Within a host there is no link to share, and the timers of a paced algorithm only delay. Any user may
  // choose Reno.
  constexpr std::string_view unpaced = "reno";
  if (ntohl(peer.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET)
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

sockaddr_in parse_address(const std::string& text) {
  sockaddr_in address{.sin_family = AF_INET};
  const std::size_t colon = text.find(':');
  const char* end = text.data() + text.size();
  std::uint16_t port = 0;
  if (colon == std::string::npos || std::from_chars(text.data() + colon + 1, end, port).ptr != end ||
      port == 0 || inet_pton(AF_INET, text.substr(0, colon).c_str(), &address.sin_addr) != 1) {
    throw std::invalid_argument("\"" + text + "\" is not an address of the form a.b.c.d:port");
  }
  address.sin_port = htons(port);
  return address;
}

std::string host_of(const sockaddr_in& address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  inet_ntop(AF_INET, &address.sin_addr, text.data(), text.size());
  return text.data();
}

Descriptor dial(const sockaddr_in& address) {
  Descriptor result(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!result) return result;
  tune(result, address);
  if (connect(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno != EINPROGRESS) {
    return {};
  }
  return result;
}

Descriptor accept_from(int listener, sockaddr_in& address) {
  socklen_t size = sizeof address;
  Descriptor result(
      accept4(listener, reinterpret_cast<sockaddr*>(&address), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (result) tune(result, address);
  return result;
}

void delay_tcp_acks(int socket) {
  const int quick = 0;
  setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &quick, sizeof quick);
}

void send_tcp_ack(int socket) {
  const int once = 2;
  setsockopt(socket, IPPROTO_TCP, TCP_QUICKACK, &once, sizeof once);
}

std::uint64_t pacing_rate(int socket) { return info_of(socket).tcpi_pacing_rate; }

bool is_resending(int socket) {
  const tcp_info info = info_of(socket);
  return info.tcpi_retransmits != 0 || info.tcpi_probes != 0;
}

bool would_block() { return errno == EAGAIN || errno == EINTR; }

}  // namespace troth::rma
