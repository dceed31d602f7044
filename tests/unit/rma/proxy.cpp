#include "proxy.hpp"

#include <fcntl.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace troth::rma::test {
namespace {

void reset_on_close(const Descriptor& socket) {
  const linger abrupt{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket.get(), SOL_SOCKET, SO_LINGER, &abrupt, sizeof abrupt);
  const int on = 1;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

}  // namespace

Proxy::Proxy(std::string target, unsigned seed) : target_(std::move(target)), random_(seed) {
  port_.listen();
  fcntl(port_.socket.get(), F_SETFL, O_NONBLOCK);
}

void Proxy::reset() {
  resets += pairs_.size();
  pairs_.clear();
}

void Proxy::step() {
  SocketAddress address{};
  while (Descriptor caller = accept_from(port_.socket.get(), address)) {
    const Pair& pair = pairs_.emplace_back(Pair{{std::move(caller)}, {connect_to(target_)}});
    reset_on_close(pair.caller.socket);
    reset_on_close(pair.target.socket);
    ++accepted;
  }
  pairs_.remove_if([&](Pair& pair) {
    if (move(pair.caller, pair.target, true) && move(pair.target, pair.caller, false)) return false;
    ++resets;
    if (reset_one_end && random_() % 2 == 0) forgotten_.push_back(std::move(pair.target));
    return true;
  });
  // What was in flight when the caller's end broke still trickles in, beside the next connection.
  forgotten_.remove_if([&](End& end) {
    const std::size_t size = std::min<std::size_t>(end.unsent.size(), 1 + random_() % 2000);
    const ssize_t sent = send(end.socket.get(), end.unsent.data(), size, MSG_DONTWAIT | MSG_NOSIGNAL);
    end.unsent.erase(end.unsent.begin(), end.unsent.begin() + std::max<ssize_t>(sent, 0));
    return sent <= 0;
  });
}

bool Proxy::move(End& from, End& to, bool from_caller) {
  if (to.unsent.empty()) {
    // Many reads are short, so that headers are cut too.
    to.unsent.resize(1 + random_() % (random_() % 4 == 0 ? 40 : step_bytes));
    const ssize_t size = recv(from.socket.get(), to.unsent.data(), to.unsent.size(), MSG_DONTWAIT);
    to.unsent.resize(static_cast<std::size_t>(std::max<ssize_t>(size, 0)));
    if (size <= 0) return size < 0 && would_block();
    if (std::bernoulli_distribution(reset_chance)(random_)) return false;
    if (damage_chance != 0 && std::bernoulli_distribution(damage_chance)(random_)) {
      to.unsent[random_() % to.unsent.size()] ^= std::byte{1} << random_() % 8;
      ++damages;
    }
    if (from_caller) watch(to.unsent);
  }
  const ssize_t sent = send(to.socket.get(), to.unsent.data(), to.unsent.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (sent < 0) return would_block();
  to.unsent.erase(to.unsent.begin(), to.unsent.begin() + sent);
  return true;
}

}  // namespace troth::rma::test
