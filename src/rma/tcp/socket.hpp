// The few socket calls that the TCP transport makes. Every socket is non-blocking and closed on exec.
#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>
#include <utility>

namespace troth::rma {

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor();

  [[nodiscard]] int get() const { return number_; }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

union SocketAddress {
  sockaddr_in6 v6;
  sockaddr_in v4;
  sockaddr any;
};

// Throws std::invalid_argument unless `text` is "a.b.c.d:port" or "[a:b::c]:port".
SocketAddress parse_address(const std::string& text);
std::string host_of(const SocketAddress& address);

// Each gives an empty Descriptor and sets errno if it fails. A dial has only begun.
Descriptor dial(const SocketAddress& address);
Descriptor accept_from(int listener, SocketAddress& address);

// The bytes a second at which the kernel lets the connection send, from what it has measured.
std::uint64_t pacing_rate(int socket);
// Whether the kernel has timed out waiting for the other machine's, and has had no answer since.
bool is_resending(int socket);

// Whether errno says that a non-blocking call should simply be tried again.
bool would_block();

}  // namespace troth::rma
