#include "rma/tcp/splice.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>

namespace troth::rma {
namespace {

// Nothing can pass what is held here. Below this, `from` is read on, so that its end is seen.
constexpr std::size_t splice_bytes = 64 << 10;

bool pass_on(Connection& from, Connection& to) {
  std::vector<std::byte>& held = to.unsent;
  bool is_open = true;
  if (held.size() < splice_bytes) {
    std::array<std::byte, splice_bytes> buffer;  // NOLINT(*-member-init)
    const ssize_t size = recv(from.socket.get(), buffer.data(), buffer.size(), 0);
    is_open = size > 0 || (size < 0 && would_block());
    if (size > 0) held.insert(held.end(), buffer.begin(), buffer.begin() + size);
  }
  if (held.empty()) return is_open;
  const ssize_t sent = send(to.socket.get(), held.data(), held.size(), MSG_NOSIGNAL);
  if (sent < 0) return is_open && would_block();
  held.erase(held.begin(), held.begin() + sent);
  return is_open;
}

}  // namespace

bool pump_splice(Connection& end, std::uint32_t events) {
  return pass_on(end, *end.spliced_to) && pass_on(*end.spliced_to, end) &&
         (events & (EPOLLERR | EPOLLHUP)) == 0;
}

std::uint32_t splice_events(const Connection& end) {
  return (end.spliced_to->unsent.size() < splice_bytes ? EPOLLIN : 0U) | (end.unsent.empty() ? 0U : EPOLLOUT);
}

}  // namespace troth::rma
