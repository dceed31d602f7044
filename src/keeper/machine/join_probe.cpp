#include "keeper/machine/join_probe.hpp"

#include <openssl/evp.h>
#include <openssl/rand.h>
#include <sys/socket.h>
#include <unistd.h>

#include <boost/asio/ip/tcp.hpp>

#include "control/addresses.hpp"

namespace troth::keeper {

namespace ip = boost::asio::ip;
using Cause = NetworkError::Cause;

namespace {

// A note is the mark, a nonce, an encrypted text that is padded with spaces, and its tag.
constexpr char mark = '?';  // begins no TLS record
constexpr int nonce_bytes = 12;
constexpr int text_bytes = 64;
constexpr int tag_bytes = 16;
constexpr std::size_t note_bytes = 1 + nonce_bytes + text_bytes + tag_bytes;
constexpr std::size_t remembered_questions = 8192;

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

// Fewer bytes, if the other side closes.
std::string receive_note(const Descriptor& socket) {
  std::string note(note_bytes, '\0');
  const ssize_t count = TEMP_FAILURE_RETRY(::recv(socket.get(), note.data(), note.size(), MSG_WAITALL));
  if (count < 0) throw_if_silent();
  note.resize(static_cast<std::size_t>(std::max<ssize_t>(count, 0)));
  return note;
}

// Encrypts or decrypts the note's text in place, and writes or checks its tag.
bool transform(std::string& note, const unsigned char* key, const std::string& question, bool sealing) {
  auto* const nonce = reinterpret_cast<unsigned char*>(note.data()) + 1;
  unsigned char* const text = nonce + nonce_bytes;
  unsigned char* const tag = text + text_bytes;
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  int count = 0;
  return cipher && (!sealing || RAND_bytes(nonce, nonce_bytes) == 1) &&
         EVP_CipherInit_ex(cipher.get(), EVP_aes_256_gcm(), nullptr, key, nonce, sealing ? 1 : 0) == 1 &&
         EVP_CipherUpdate(cipher.get(), nullptr, &count,
                          reinterpret_cast<const unsigned char*>(question.data()),
                          static_cast<int>(question.size())) == 1 &&
         EVP_CipherUpdate(cipher.get(), text, &count, text, text_bytes) == 1 &&
         (sealing || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag) == 1) &&
         EVP_CipherFinal_ex(cipher.get(), tag, &count) == 1 &&
         (!sealing || EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag) == 1);
}

}  // namespace

JoinProbe::JoinProbe(const security::Credentials& credentials) {
  const std::string secret = read_whole_file(credentials.member().key);
  if (EVP_Digest(secret.data(), secret.size(), key_.data(), nullptr, EVP_sha256(), nullptr) != 1)
    throw std::runtime_error("cannot derive a key");
}

std::string JoinProbe::seal(std::string text, const std::string& question) const {
  text.resize(text_bytes, ' ');
  std::string note = mark + std::string(nonce_bytes, '\0') + text + std::string(tag_bytes, '\0');
  if (!transform(note, key_.data(), question, true)) throw std::runtime_error("cannot seal a note");
  return note;
}

std::optional<std::string> JoinProbe::open(std::string note, const std::string& question) const {
  if (note.size() != note_bytes || !transform(note, key_.data(), question, false)) return std::nullopt;
  return first_word(note.substr(1 + nonce_bytes, text_bytes));
}

bool JoinProbe::is_new(const std::string& question) {
  const std::lock_guard lock(mutex_);
  const auto [place, inserted] = answered_.insert(question.substr(1, nonce_bytes));
  if (inserted) in_order_.push_back(place);
  if (in_order_.size() > remembered_questions) {
    answered_.erase(in_order_.front());
    in_order_.pop_front();
  }
  return inserted;
}

std::string JoinProbe::ring(const std::string& address, const std::string& own_address) const {
  const Endpoint other = resolve(address);
  const ip::tcp::endpoint endpoint(ip::make_address(other.host), other.port);
  const Descriptor socket(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0));
  limit_waits(socket);
  if (::connect(socket.get(), endpoint.data(), static_cast<socklen_t>(endpoint.size())) != 0) {
    throw_if_silent();
    return "";
  }
  const std::string question = seal(own_address, "");
  send_note(socket, question);
  return open(receive_note(socket), question).value_or("");
}

bool JoinProbe::answer(const Descriptor& caller,
                       const std::function<std::string(const std::string&)>& guide_for) {
  limit_waits(caller);
  char first = 0;
  if (TEMP_FAILURE_RETRY(::recv(caller.get(), &first, 1, MSG_PEEK)) < 0) throw_if_silent();
  if (first != mark) return false;
  const std::string question = receive_note(caller);
  const std::optional<std::string> address = open(question, "");
  if (!address || !is_new(question))
    throw NetworkError(Cause::stranger, "a caller rang without this cluster's key");
  send_note(caller, seal(guide_for(*address), question));
  return true;
}

}  // namespace troth::keeper
