// TLS 1.3 with a pre-shared key, X25519 and AES-128-GCM, between buffers. The caller does the socket calls,
// so that one of them can carry many records.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "rma/memory.hpp"

struct ssl_st;
struct ssl_ctx_st;

namespace troth::rma {

// The most plaintext in one record. Each costs about as much as 2 KiB do, so fill them.
inline constexpr std::size_t record_bytes = 16 << 10;

using Digest = std::array<unsigned char, 32>;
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
  // Appends `plain` as records. Requires: the handshake is done.
  void seal(Bytes plain, Output& output);
  // Takes bytes from `input` until a record has passed its check, and returns how much of `plain` it filled.
  // That is 0 only once all input is taken, and nothing if a record is damaged.
  std::optional<std::size_t> open(Bytes& input, std::span<std::byte> plain);

  // Whether the input so far ends inside a record.
  [[nodiscard]] bool is_mid_record() const { return mid_record_; }
  // Frees the buffers of a stream that has gone quiet.
  void shrink();

 private:
  friend struct TlsBio;

  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  Bytes* input_ = nullptr;  // these two are set during a call
  Output* output_ = nullptr;
  bool starved_ = false;
  bool mid_record_ = false;
  std::size_t sealed_records_ = 0;  // under the present key
};

}  // namespace troth::rma
