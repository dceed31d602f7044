#include "rma/tcp/tls.hpp"

#include <openssl/err.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "base/require.hpp"
#include "base/tls_settings.hpp"

namespace troth::rma {

// Joins OpenSSL to a stream's two buffers, and to its records.
struct TlsHooks {
  static TlsStream& stream_of(BIO* bio) { return *static_cast<TlsStream*>(BIO_get_data(bio)); }

  static int write(BIO* bio, const char* data, int size) {
    const auto* const bytes = reinterpret_cast<const std::byte*>(data);
    TlsStream::Output& output = *stream_of(bio).output_;
    output.insert(output.end(), bytes, bytes + size);
    return size;
  }

  static int read(BIO* bio, char* data, int room) {
    TlsStream& stream = stream_of(bio);
    Bytes& input = *stream.input_;
    BIO_clear_retry_flags(bio);
    if (input.empty()) {
      stream.starved_ = true;
      BIO_set_retry_read(bio);
      return -1;
    }
    const std::size_t size = std::min(input.size(), static_cast<std::size_t>(room));
    std::memcpy(data, input.data(), size);
    input = input.subspan(size);
    return static_cast<int>(size);
  }

  // OpenSSL gives out secrets only as lines of a log: a name, and last the secret in hexadecimal.
  static void take_secret(const SSL* ssl, const char* line) {
    const std::string_view text = line;
    const bool is_servers = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
    if (!is_servers && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
    Digest secret{};
    std::size_t size = 0;
    require(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, line + text.rfind(' ') + 1, 0) == 1 &&
                size == secret.size(),
            "TLS gave no secret");
    TlsStream& stream = stream_of(SSL_get_rbio(ssl));
    if (is_servers == (SSL_is_server(ssl) == 1)) {
      stream.writer_.emplace(secret);
    } else {
      stream.reader_.emplace(secret);
    }
  }

  static BIO* make(TlsStream& stream) {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* const made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "troth");
      BIO_meth_set_write(made, write);
      BIO_meth_set_read(made, read);
      // NOLINTNEXTLINE(google-runtime-int): OpenSSL's signature
      BIO_meth_set_ctrl(
          made, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH ? 1 : 0; });
      return made;
    }();
    BIO* const bio = BIO_new(method);
    require(bio != nullptr, "BIO_new failed");
    BIO_set_data(bio, &stream);
    BIO_set_init(bio, 1);
    return bio;
  }
};

namespace {

constexpr std::array<unsigned char, 2> aes_128_gcm{0x13, 0x01};
constexpr std::array<unsigned char, 5> key_name{'t', 'r', 'o', 't', 'h'};

SSL_SESSION* shared_session(SSL* ssl) {
  const auto* const secret = static_cast<const unsigned char*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  SSL_SESSION* const session = SSL_SESSION_new();
  require(session != nullptr && SSL_SESSION_set1_master_key(session, secret, SHA256_DIGEST_LENGTH) == 1 &&
              SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, aes_128_gcm.data())) == 1 &&
              SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1,
          "cannot make a TLS session");
  return session;
}

int offer_key(SSL* ssl, const EVP_MD* /*hash*/, const unsigned char** name, std::size_t* size,
              SSL_SESSION** session) {
  *name = key_name.data();
  *size = key_name.size();
  *session = shared_session(ssl);
  return 1;
}

int find_key(SSL* ssl, const unsigned char* /*name*/, std::size_t /*size*/, SSL_SESSION** session) {
  *session = shared_session(ssl);
  return 1;
}

}  // namespace

Digest digest_of(std::string_view text) {
  // This is a node's first use of OpenSSL, which would otherwise free itself under the other threads when a
  // task calls exit(), and crash the node before that task had been named.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  Digest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return digest;
}

TlsContext::TlsContext(std::string_view key)
    : secret_(digest_of(key)), context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* const context = context_.get();
  reset_tls_settings(context);
  require(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
              SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
              SSL_CTX_set1_groups_list(context, "X25519") == 1,
          "cannot set up TLS");
  SSL_CTX_set_app_data(context, secret_.data());
  SSL_CTX_set_psk_use_session_callback(context, offer_key);
  SSL_CTX_set_psk_find_session_callback(context, find_key);
  SSL_CTX_set_keylog_callback(context, TlsHooks::take_secret);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
}

TlsStream::TlsStream(const TlsContext& context, bool dialled)
    : ssl_(SSL_new(context.context_.get()), SSL_free) {
  require(ssl_ != nullptr, "SSL_new failed");
  BIO* const bio = TlsHooks::make(*this);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (!dialled) {
    SSL_set_accept_state(ssl_.get());
    return;
  }
  SSL_set_connect_state(ssl_.get());
  // No certificate is trusted, so a listener that offers one instead of the key is refused.
  SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
}

TlsStream::Handshake TlsStream::shake(Bytes& input, Output& output) {
  input_ = &input;
  output_ = &output;
  starved_ = false;
  if (SSL_do_handshake(ssl_.get()) == 1) {
    if (SSL_session_reused(ssl_.get()) != 1) return Handshake::wrong_key;
    require(writer_ && reader_, "TLS gave no secret");
    ssl_.reset();
    return Handshake::done;
  }
  if (starved_) return Handshake::unfinished;
  const int reason = ERR_GET_REASON(ERR_peek_error());
  ERR_clear_error();
  // The listener finds a wrong key, and the dialler hears its alert.
  const bool is_alert = reason >= SSL_AD_REASON_OFFSET && reason < SSL_AD_REASON_OFFSET + 256;
  const bool is_unproved =
      reason == SSL_R_BINDER_DOES_NOT_VERIFY || reason == SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC;
  return is_unproved || is_alert ? Handshake::wrong_key : Handshake::wrong_protocol;
}

void TlsStream::seal(Bytes plain, Output& output) {
  const std::size_t start = output.size();
  output.resize(start + sealed_bytes(plain.size()));
  writer().expect(plain.size(), &output[start]);
  writer().add(plain);
  output.resize(static_cast<std::size_t>(writer().end() - output.data()));
}

}  // namespace troth::rma
