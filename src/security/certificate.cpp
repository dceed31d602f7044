#include "security/certificate.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <array>
#include <boost/asio/ip/address.hpp>
#include <memory>
#include <stdexcept>

namespace troth::security {
namespace {

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};
using Bio = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;

void check(bool succeeded, const char* problem) {
  if (succeeded) return;
  ERR_clear_error();  // or it would be blamed on this thread's next TLS call
  throw std::runtime_error(problem);
}

void made(bool succeeded) { check(succeeded, "OpenSSL could not make a certificate"); }

Bio reader(const std::string& pem) { return Bio(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size()))); }

Certificate parse_certificate(const std::string& pem) {
  Certificate certificate(PEM_read_bio_X509(reader(pem).get(), nullptr, nullptr, nullptr));
  check(certificate != nullptr, "a certificate is damaged");
  return certificate;
}

Key parse_key(const std::string& pem) {
  Key key(PEM_read_bio_PrivateKey(reader(pem).get(), nullptr, nullptr, nullptr));
  check(key != nullptr, "a private key is damaged");
  return key;
}

std::string drain(BIO* memory) {
  std::string text(BIO_ctrl_pending(memory), '\0');
  made(BIO_read(memory, text.data(), static_cast<int>(text.size())) > 0);
  return text;
}

using Digest = std::array<unsigned char, EVP_MAX_MD_SIZE>;

std::string abridged(const Digest& digest) {
  return fmt::format("{:02x}", fmt::join(digest.begin(), digest.begin() + 8, ""));
}

// A new key, and its certificate before it is signed.
class Draft {
 public:
  explicit Draft(const std::string& name) {
    made(key_ != nullptr && certificate_ != nullptr);
    X509* const draft = certificate_.get();
    const std::unique_ptr<BIGNUM, Deleter<BN_free>> serial(BN_new());
    made(X509_set_version(draft, X509_VERSION_3) == 1 && X509_set_pubkey(draft, key_.get()) == 1 &&
         BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1 &&
         BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(draft)) != nullptr &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(draft), "19700101000000Z") == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notAfter(draft), "99991231235959Z") == 1 &&
         X509_NAME_add_entry_by_txt(X509_get_subject_name(draft), "CN", MBSTRING_ASC,
                                    reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) == 1);
  }

  void extend(int kind, const std::string& value, X509V3_CTX* context = nullptr) {
    const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, context, kind, value.c_str()));
    made(extension != nullptr && X509_add_ext(certificate_.get(), extension.get(), -1) == 1);
  }

  Identity sign(X509* issuer, EVP_PKEY* issuer_key) {
    // Strict clients, such as Python 3.13, want both. An authority of an earlier version has no key id.
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate_.get(), nullptr, nullptr, 0);
    extend(NID_subject_key_identifier, "hash", &context);
    if (issuer != certificate_.get()) extend(NID_authority_key_identifier, "keyid,issuer", &context);
    const Bio certificate(BIO_new(BIO_s_mem()));
    const Bio key(BIO_new(BIO_s_mem()));
    made(X509_set_issuer_name(certificate_.get(), X509_get_subject_name(issuer)) == 1 &&
         X509_sign(certificate_.get(), issuer_key, EVP_sha256()) > 0 &&
         PEM_write_bio_X509(certificate.get(), certificate_.get()) == 1 &&
         PEM_write_bio_PrivateKey(key.get(), key_.get(), nullptr, nullptr, 0, nullptr, nullptr) == 1);
    return {drain(certificate.get()), drain(key.get())};
  }

  Identity sign_itself() { return sign(certificate_.get(), key_.get()); }

 private:
  Key key_{EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")};
  Certificate certificate_{X509_new()};
};

}  // namespace

Identity make_authority(const std::string& name) {
  Draft draft(name);
  draft.extend(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  draft.extend(NID_key_usage, "critical,keyCertSign");
  return draft.sign_itself();
}

Identity make_member(const Identity& authority, const std::string& address) {
  boost::system::error_code malformed;
  const auto parsed = boost::asio::ip::make_address(address, malformed);
  if (malformed) throw std::runtime_error(fmt::format("\"{}\" is not an IP address", address));
  Draft draft("troth member");
  draft.extend(NID_basic_constraints, "critical,CA:FALSE");
  draft.extend(NID_key_usage, "critical,digitalSignature");
  draft.extend(NID_ext_key_usage, "serverAuth,clientAuth");
  draft.extend(NID_subject_alt_name, "DNS:localhost,IP:127.0.0.1,IP:" + parsed.to_string());
  return draft.sign(parse_certificate(authority.certificate).get(), parse_key(authority.key).get());
}

Identity make_scraper(const Identity& authority) {
  Draft draft("troth scraper");
  draft.extend(NID_basic_constraints, "critical,CA:FALSE");
  draft.extend(NID_key_usage, "critical,digitalSignature");
  // A private purpose would need a registered number, since Go cannot parse those that are made of UUIDs.
  draft.extend(NID_ext_key_usage, "emailProtection");
  return draft.sign(parse_certificate(authority.certificate).get(), parse_key(authority.key).get());
}

Identity make_loopback_server(const std::string& name) {
  Draft draft(name);
  draft.extend(NID_basic_constraints, "critical,CA:FALSE");
  draft.extend(NID_key_usage, "critical,digitalSignature");
  draft.extend(NID_ext_key_usage, "serverAuth");
  draft.extend(NID_subject_alt_name, "DNS:localhost,IP:127.0.0.1");
  return draft.sign_itself();
}

void verify(const Identity& identity, const std::string& authority) {
  const Certificate certificate = parse_certificate(identity.certificate);
  check(X509_check_private_key(certificate.get(), parse_key(identity.key).get()) == 1,
        "a private key does not match its certificate");
  check(X509_verify(certificate.get(), X509_get0_pubkey(parse_certificate(authority).get())) == 1,
        "a certificate belongs to another cluster");
}

std::string fingerprint(const std::string& certificate) {
  Digest digest{};
  check(X509_digest(parse_certificate(certificate).get(), EVP_sha256(), digest.data(), nullptr) == 1,
        "OpenSSL could not hash a certificate");
  return abridged(digest);
}

std::string checksum(const std::string& text) {
  Digest digest{};
  check(EVP_Digest(text.data(), text.size(), digest.data(), nullptr, EVP_sha256(), nullptr) == 1,
        "OpenSSL could not hash a text");
  return abridged(digest);
}

std::string issuer_of(const X509& certificate) {
  std::array<char, ub_common_name + 1> name{};
  X509_NAME_get_text_by_NID(X509_get_issuer_name(&certificate), NID_commonName, name.data(), name.size());
  return name.data();
}

std::string issuer_of(const std::string& certificate) { return issuer_of(*parse_certificate(certificate)); }

}  // namespace troth::security
