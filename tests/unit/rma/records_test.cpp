// Our records against OpenSSL's own.
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "network.hpp"
#include "rma/tcp/tls.hpp"

namespace troth::rma::test {
namespace {

constexpr std::string_view shared_key = "a key";
constexpr std::array record_test_sizes{1UL, 15UL, 16UL, 17UL, record_bytes, record_bytes + 1, 100'000UL};

// OpenSSL dials, and we listen.
class Records : public testing::Test {
 protected:
  Records() {
    SSL_CTX_set_app_data(theirs.get(), this);
    SSL_CTX_set_keylog_callback(theirs.get(), [](const SSL* ssl, const char* line) {
      if (!std::string_view(line).starts_with("SERVER_TRAFFIC_SECRET_0")) return;
      Digest& secret = static_cast<Records*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))->our_secret;
      OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, std::strrchr(line, ' ') + 1, 0);
    });
    SSL_set_psk_client_callback(
        dialler.get(), [](SSL*, const char*, char* name, unsigned, unsigned char* key, unsigned) {
          std::ranges::copy("troth", name);
          return static_cast<unsigned>(std::ranges::copy(digest_of(shared_key), key).out - key);
        });
    SSL_set_bio(dialler.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  }

  void SetUp() override {
    auto state = TlsStream::Handshake::unfinished;
    for (int flight = 0; flight < 4 && state == TlsStream::Handshake::unfinished; ++flight) {
      SSL_connect(dialler.get());
      const Payload said = take_said();
      Bytes input = said;
      Payload reply;
      state = listener.shake(input, reply);
      tell(reply);
    }
    ASSERT_EQ(state, TlsStream::Handshake::done);
  }

  Payload take_said() {
    Payload bytes(BIO_ctrl_pending(SSL_get_wbio(dialler.get())));
    BIO_read(SSL_get_wbio(dialler.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }
  Payload sealed_by_openssl(const Payload& plain) {
    SSL_write(dialler.get(), plain.data(), static_cast<int>(plain.size()));
    return take_said();
  }
  void tell(Bytes bytes) {
    BIO_write(SSL_get_rbio(dialler.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> theirs{SSL_CTX_new(TLS_client_method()), SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> dialler{SSL_new(theirs.get()), SSL_free};
  const TlsContext ours{shared_key};
  TlsStream listener{ours, false};
  Digest our_secret{};
};

TEST_F(Records, OpenSslOpensOursThroughChangesOfKey) {
  RecordWriter writer(our_secret, 2);
  int changes = 0;
  SSL_set_msg_callback_arg(dialler.get(), &changes);
  SSL_set_msg_callback(dialler.get(), [](int, int, int type, const void*, std::size_t, SSL*, void* count) {
    *static_cast<int*>(count) += type == SSL3_RT_HANDSHAKE ? 1 : 0;
  });
  for (const std::size_t size : record_test_sizes) {
    const Payload plain = pattern(size, size);
    Payload sealed(sealed_bytes(size));
    writer.expect(size, sealed.data());
    writer.add(Bytes(plain).first(size / 3));
    writer.add(Bytes(plain).subspan(size / 3));
    tell({sealed.data(), writer.end()});
    Payload opened(size);
    for (std::size_t at = 0, got = 0; at < size; at += got)
      ASSERT_EQ(SSL_read_ex(dialler.get(), &opened[at], size - at, &got), 1);
    EXPECT_EQ(opened, plain);
  }
  EXPECT_EQ(changes, 3);
}

TEST_F(Records, WeOpenOpenSslsHoweverTheyAreCutAndThroughChangesOfKey) {
  for (const std::size_t cut : {1, 7, 5000, 1 << 20}) {
    ASSERT_EQ(SSL_key_update(dialler.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
    for (const std::size_t size : record_test_sizes) {
      const Payload plain = pattern(size, cut);
      const Payload sealed = sealed_by_openssl(plain);
      Payload opened(size + record_bytes);
      std::size_t filled = 0;
      for (std::size_t at = 0; at < sealed.size(); at += cut) {
        for (Bytes input = Bytes(sealed).subspan(at, std::min(cut, sealed.size() - at)); !input.empty();) {
          const auto room = std::span(opened).subspan(filled);
          const auto got = listener.reader().open(input, room.first(9), room.subspan(9));
          ASSERT_TRUE(got);
          filled += got.value_or(0);
        }
      }
      EXPECT_FALSE(listener.reader().is_mid_record());
      opened.resize(filled);
      EXPECT_EQ(opened, plain);
    }
  }
}

TEST_F(Records, OneThatIsRepeatedIsRefused) {
  const Payload sealed = sealed_by_openssl(pattern(100, 1));
  Payload room(100);
  Bytes first = sealed;
  Bytes second = sealed;
  EXPECT_EQ(listener.reader().open(first, room), 100);
  EXPECT_EQ(listener.reader().open(second, room), std::nullopt);
}

TEST_F(Records, OneThatIsTooLongForItsRoomIsRefused) {
  const Payload sealed = sealed_by_openssl(pattern(100, 1));
  Payload room(99);
  Bytes input = sealed;
  EXPECT_EQ(listener.reader().open(input, room), std::nullopt);
}

}  // namespace
}  // namespace troth::rma::test
