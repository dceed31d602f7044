#include "keeper/membership/join_probe.hpp"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>

#include "control/addresses.hpp"

namespace troth::keeper {

namespace ip = boost::asio::ip;
using Cause = NetworkError::Cause;

namespace {

// A note is a text, padded with spaces, and its HMAC-SHA256.
constexpr std::size_t text_bytes = 64;
constexpr std::size_t signature_bytes = 32;
constexpr char mark = '?';  // begins a question, and no TLS record

void limit_waits(const Descriptor& socket) {
  const timeval limit{.tv_sec = 2 * usual_timeout / std::chrono::seconds(1)};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    ::setsockopt(socket.get(), SOL_SOCKET, option, &limit, sizeof limit);
}

void throw_if_silent() {
  if (errno == EAGAIN || errno == EINPROGRESS || errno == EHOSTUNREACH || errno == ENETUNREACH)
    throw NetworkError(Cause::silent, "the other side is silent");
}

// A failure shows as a missing answer.
void send_note(const Descriptor& socket, const std::string& note) {
  (void)::send(socket.get(), note.data(), note.size(), MSG_NOSIGNAL);
}

std::string first_word(const std::string& text) { return text.substr(0, text.find(' ')); }

}  // namespace

JoinProbe::JoinProbe(const security::Credentials& credentials)
    : key_(read_whole_file(credentials.member().key)) {}

std::string JoinProbe::sign(std::string text, const std::string& question) const {
  text.resize(text_bytes, ' ');
  const std::string covered = question + text;
  std::array<unsigned char, signature_bytes> signature{};
  if (HMAC(EVP_sha256(), key_.data(), static_cast<int>(key_.size()),
           reinterpret_cast<const unsigned char*>(covered.data()), covered.size(), signature.data(),
           nullptr) == nullptr) {
    throw std::runtime_error("cannot sign a note");
  }
  return text.append(signature.begin(), signature.end());
}

std::optional<std::string> JoinProbe::receive(const Descriptor& socket, const std::string& question) const {
  std::string note(text_bytes + signature_bytes, '\0');
  const ssize_t count = TEMP_FAILURE_RETRY(::recv(socket.get(), note.data(), note.size(), MSG_WAITALL));
  if (count < 0) throw_if_silent();
  std::string text = note.substr(0, text_bytes);
  if (count != std::ssize(note) || CRYPTO_memcmp(sign(text, question).data(), note.data(), note.size()) != 0)
    return std::nullopt;
  return text;
}

std::string JoinProbe::ring(const std::string& address, const std::string& own_address) const {
  const Endpoint other = resolve(address);
  const ip::tcp::endpoint endpoint(ip::make_address_v4(other.host), other.port);
  const Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  limit_waits(socket);
  if (::connect(socket.get(), endpoint.data(), static_cast<socklen_t>(endpoint.size())) != 0) {
    throw_if_silent();
    return "";
  }
  const std::string question = sign(mark + own_address + ' ' + security::random_hex(16), "");
  send_note(socket, question);
  return first_word(receive(socket, question.substr(0, text_bytes)).value_or(""));
}

bool JoinProbe::answer(const Descriptor& caller,
                       const std::function<std::string(const std::string&)>& guide_for) const {
  limit_waits(caller);
  char first = 0;
  if (TEMP_FAILURE_RETRY(::recv(caller.get(), &first, 1, MSG_PEEK)) < 0) throw_if_silent();
  if (first != mark) return false;
  const std::optional<std::string> question = receive(caller, "");
  if (!question) throw NetworkError(Cause::stranger, "a caller rang without this cluster's key");
  send_note(caller, sign(guide_for(first_word(question->substr(1))), *question));
  return true;
}

}  // namespace troth::keeper
