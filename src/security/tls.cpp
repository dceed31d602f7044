#include "security/tls.hpp"

#include <openssl/x509v3.h>

#include <boost/asio/buffer.hpp>
#include <boost/asio/error.hpp>
#include <stdexcept>

#include "base/tls_settings.hpp"
#include "base/whole_file.hpp"

namespace troth::security {

namespace ssl = boost::asio::ssl;

ssl::context make_tls_context(const Credentials& credentials) {
  ssl::context context = make_tls_context(credentials.authority_file(), credentials.member());
  // The peer has the authority already. Sending it would cost each end another certificate to check or parse.
  SSL_CTX_set_mode(context.native_handle(), SSL_MODE_NO_AUTO_CHAIN);
  return context;
}

ssl::context make_tls_context(const std::filesystem::path& authority, const CertificateFiles& own) {
  ssl::context context(ssl::context::tls);
  reset_tls_settings(context.native_handle());
  context.set_verify_mode(ssl::verify_peer | ssl::verify_fail_if_no_peer_cert);

  boost::system::error_code failure;
  const auto check = [&](const std::filesystem::path& file) {
    if (failure) throw std::runtime_error("cannot use " + file.string() + ": " + failure.message());
  };
  (void)context.add_certificate_authority(boost::asio::buffer(read_whole_file(authority)), failure);
  check(authority);
  (void)context.use_certificate_chain(boost::asio::buffer(read_whole_file(own.certificate)), failure);
  check(own.certificate);
  (void)context.use_private_key(boost::asio::buffer(read_whole_file(own.key)), ssl::context::pem, failure);
  check(own.key);
  // OpenSSL decodes a certificate's extensions at its first use, for which two handshakes would race.
  const auto* trusted = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context.native_handle()));
  for (int index = 0; index < sk_X509_OBJECT_num(trusted); ++index) {
    if (X509* const certificate = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(trusted, index)))
      (void)X509_get_extension_flags(certificate);
  }
  (void)X509_get_extension_flags(SSL_CTX_get0_certificate(context.native_handle()));
  return context;
}

void admit_scraper(SSL* server) {
  // The other checks, of the signature among them, go on after this one has been waived.
  SSL_set_verify(server, SSL_get_verify_mode(server), [](int passed, X509_STORE_CTX* check) -> int {
    return passed == 1 || (X509_STORE_CTX_get_error(check) == X509_V_ERR_INVALID_PURPOSE &&
                           X509_STORE_CTX_get_error_depth(check) == 0 &&
                           X509_get_extended_key_usage(X509_STORE_CTX_get_current_cert(check)) == XKU_SMIME);
  });
}

bool is_member(const SSL* server) {
  X509* const shown = SSL_get0_peer_certificate(server);
  return shown != nullptr && X509_check_purpose(shown, X509_PURPOSE_SSL_CLIENT, 0) == 1;
}

void expect_host(SSL* client, const std::string& host) {
  // An address is matched against a certificate's addresses, and may not be sent as a name.
  const bool is_address = X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(client), host.c_str()) == 1;
  if (!is_address &&
      (SSL_set1_host(client, host.c_str()) != 1 || SSL_set_tlsext_host_name(client, host.c_str()) != 1)) {
    throw boost::system::system_error(boost::asio::error::invalid_argument);
  }
}

}  // namespace troth::security
