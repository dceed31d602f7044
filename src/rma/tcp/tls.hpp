// TLS 1.3 with a pre-shared key, X25519 and AES-128-GCM, between buffers. The caller does the socket calls,
// so that one of them can carry many records. OpenSSL shakes hands, and records.hpp takes over its keys.
#pragma once

#include <string_view>

#include "rma/tcp/records.hpp"

struct ssl_st;
struct ssl_ctx_st;

namespace troth::rma {

Digest digest_of(std::string_view text);

class TlsContext {
 public:
  explicit TlsContext(std::string_view key);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

 private:
  friend class TlsStream;

  Digest secret_;
  std::unique_ptr<ssl_ctx_st, void (*)(ssl_ctx_st*)> context_;
};

// One thread at a time.
class TlsStream {
 public:
  using Output = std::vector<std::byte>;
  enum class Handshake : std::uint8_t { done, unfinished, wrong_key, wrong_protocol };

  TlsStream(const TlsContext& context, bool dialled);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  // Takes bytes from the front of `input`, and appends what is to be sent.
  Handshake shake(Bytes& input, Output& output);

  // The rest require that the handshake is done.
  RecordWriter& writer() { return *writer_; }
  RecordReader& reader() { return *reader_; }
  // Appends `plain` as records.
  void seal(Bytes plain, Output& output);

 private:
  friend struct TlsHooks;

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;  // until the handshake is done
  Bytes* input_ = nullptr;                          // these two are set during a call
  Output* output_ = nullptr;
  bool starved_ = false;
  std::optional<RecordWriter> writer_;
  std::optional<RecordReader> reader_;
};

}  // namespace troth::rma
