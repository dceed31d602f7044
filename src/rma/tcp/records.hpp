// The records of TLS 1.3 (RFC 8446, sections 5.2, 5.3 and 7), with AES-128-GCM from OpenSSL.
//
// SSL_write and SSL_read copy each byte twice. These seal bytes from where they lie, and open them into
// where they belong. One thread at a time uses each.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "rma/memory.hpp"

struct evp_cipher_ctx_st;

namespace troth::rma {

// The most plaintext in one record.
inline constexpr std::size_t record_bytes = 16 << 10;

// Room enough for the records of that much plaintext, and for a change of key.
constexpr std::size_t sealed_bytes(std::size_t plain) { return plain + (plain / record_bytes + 2) * 32; }

using Digest = std::array<unsigned char, 32>;

// One direction's key, and its count of records.
class RecordCipher {
 public:
  RecordCipher(const Digest& secret, bool seals);

  void begin(Bytes header);
  void apply(Bytes input, std::byte* output);
  // Writes the tag, or says whether it is right.
  bool finish(std::byte* tag);
  void change_key();
  [[nodiscard]] std::uint64_t records() const { return records_; }

 private:
  void derive_key();

  std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)> context_;
  Digest secret_;
  Digest nonce_{};  // of the first record; only its front counts
  std::uint64_t records_ = 0;
  bool seals_;
};

class RecordWriter {
 public:
  // RFC 8446 allows AES-GCM about 24 million full records under one key.
  explicit RecordWriter(const Digest& secret, std::uint64_t records_for_key = 1 << 22)
      : cipher_(secret, true), records_for_key_(records_for_key) {}

  // Promises that add() will be given `size` bytes, whose records go to `output`.
  void expect(std::size_t size, std::byte* output);
  void add(Bytes plain);
  // One past what has been written.
  [[nodiscard]] std::byte* end() const { return output_; }

 private:
  void begin_record(std::size_t size);
  void encrypt(Bytes plain);
  void end_record(std::byte type);

  RecordCipher cipher_;
  std::uint64_t records_for_key_;
  std::byte* output_ = nullptr;
  std::size_t left_ = 0;
  std::size_t record_left_ = 0;
};

class RecordReader {
 public:
  explicit RecordReader(const Digest& secret) : cipher_(secret, false) {}

  // Takes bytes from `input` until a record has passed its check, and returns how many it had. They fill
  // `first`, and go on in `rest`. That is 0 only once all input is taken. It is nothing if a record is
  // damaged or too long for both, which may then hold anything.
  std::optional<std::size_t> open(Bytes& input, std::span<std::byte> first, std::span<std::byte> rest = {});

  // Whether the input so far ends inside a record.
  [[nodiscard]] bool is_mid_record() const { return !partial_.empty(); }
  void shrink() { partial_.shrink_to_fit(); }

 private:
  std::optional<Bytes> take_record(Bytes& input);
  std::optional<std::size_t> open_record(Bytes record, std::span<std::byte> first, std::span<std::byte> rest);

  RecordCipher cipher_;
  std::vector<std::byte> partial_;
};

}  // namespace troth::rma
