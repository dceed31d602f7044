#include "security/tls.hpp"

#include <boost/asio/buffer.hpp>
#include <stdexcept>

#include "base/whole_file.hpp"

namespace troth::security {

namespace ssl = boost::asio::ssl;

ssl::context make_tls_context(const Credentials& credentials) {
  return make_tls_context(credentials.authority_file(), credentials.member());
}

ssl::context make_tls_context(const std::filesystem::path& authority, const CertificateFiles& own) {
  ssl::context context(ssl::context::tls);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  // Sessions are never resumed, and an unread ticket would make an idle connection look readable.
  SSL_CTX_set_num_tickets(context.native_handle(), 0);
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
  return context;
}

}  // namespace troth::security
