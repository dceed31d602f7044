#include "dashboard/door.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <chrono>
#include <memory>

#include "base/tls_settings.hpp"

namespace troth::dashboard {

namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds patience{10};  // for a request, and again for its answer to be taken
constexpr std::string_view plain_refusal =
    "HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain\r\nConnection: close\r\n\r\n"
    "troth dashboard serves only https://. Give a scraper the certificate.pem in its --keep folder; see "
    "docs/cluster/monitoring.md\n";

struct CallerLeft {};

void await(int socket, short event, Clock::time_point deadline) {
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now()).count();
  pollfd wanted{socket, event, 0};
  if (left <= 0 || TEMP_FAILURE_RETRY(::poll(&wanted, 1, static_cast<int>(left))) <= 0) throw CallerLeft();
}

// Repeats a call of OpenSSL's until it returns a count.
int complete(SSL* link, Clock::time_point deadline, const std::function<int()>& call) {
  for (;;) {
    const int count = call();
    if (count > 0) return count;
    const int cause = SSL_get_error(link, count);
    if (cause != SSL_ERROR_WANT_READ && cause != SSL_ERROR_WANT_WRITE) throw CallerLeft();
    await(SSL_get_fd(link), cause == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT, deadline);
  }
}

}  // namespace

Door::Door(Site site, const security::Identity& identity) : site_(std::move(site)) {
  reset_tls_settings(context_.native_handle());
  context_.use_certificate_chain(boost::asio::buffer(identity.certificate));
  context_.use_private_key(boost::asio::buffer(identity.key), boost::asio::ssl::context::pem);
}

void Door::serve(int socket) {
  const std::unique_ptr<SSL, decltype(&SSL_free)> owner(SSL_new(context_.native_handle()), SSL_free);
  SSL* const link = owner.get();
  if (link == nullptr || SSL_set_fd(link, socket) != 1 || ::fcntl(socket, F_SETFL, O_NONBLOCK) != 0) return;
  SSL_set_accept_state(link);
  std::array<char, 16384> bytes{};
  const Clock::time_point deadline = Clock::now() + patience;
  try {
    await(socket, POLLIN, deadline);
    if (::recv(socket, bytes.data(), 1, MSG_PEEK) == 1 && bytes[0] != SSL3_RT_HANDSHAKE) {
      ::recv(socket, bytes.data(), bytes.size(), 0);  // unread bytes would reset the connection
      ::send(socket, plain_refusal.data(), plain_refusal.size(), MSG_NOSIGNAL);
      return;
    }
    const std::string response = answer_request(site_, [&] {
      const auto read = [&] { return SSL_read(link, bytes.data(), bytes.size()); };
      return std::string(bytes.data(), complete(link, deadline, read));
    });
    complete(link, Clock::now() + patience,
             [&] { return SSL_write(link, response.data(), static_cast<int>(response.size())); });
    SSL_shutdown(link);
  } catch (const CallerLeft&) {
    return;  // browsers open connections that they never use
  }
}

}  // namespace troth::dashboard
