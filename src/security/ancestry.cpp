#include "security/ancestry.hpp"

#include <fmt/format.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <sstream>

#include "base/tls_settings.hpp"
#include "base/whole_file.hpp"
#include "security/certificate.hpp"

namespace troth::security {
namespace {

namespace asio = boost::asio;

constexpr std::chrono::seconds handshake_limit{5};

struct Ancestry {
  std::string family;
  std::uint64_t generation = 0;
};

Ancestry ancestry_in(const std::string& name) {
  Ancestry ancestry;
  std::string word;
  std::istringstream words(name);
  return words >> word >> word >> ancestry.family >> ancestry.generation ? ancestry : Ancestry{};
}

// "" if it shows no certificate in time.
std::string issuer_at(const std::string& host, std::uint16_t port) {
  asio::io_context events;
  asio::ssl::context context(asio::ssl::context::tls_client);
  reset_tls_settings(context.native_handle());
  asio::ssl::stream<asio::ip::tcp::socket> stream(events, context);
  std::string issuer;
  stream.set_verify_mode(asio::ssl::verify_peer);
  stream.set_verify_callback([&](bool, asio::ssl::verify_context& check) {
    issuer = issuer_of(*X509_STORE_CTX_get0_cert(check.native_handle()));
    return false;
  });
  boost::system::error_code unknown;
  asio::async_connect(stream.lowest_layer(),
                      asio::ip::tcp::resolver(events).resolve(host, std::to_string(port), unknown),
                      [&](const boost::system::error_code& failure, const asio::ip::tcp::endpoint&) {
                        if (!failure)
                          stream.async_handshake(asio::ssl::stream_base::client, [](const auto&) {});
                      });
  events.run_for(handshake_limit);
  return issuer;
}

}  // namespace

std::string name_authority(const std::string& family, std::uint64_t generation) {
  return fmt::format("troth {} {} {}", random_hex(8), family, generation);
}

std::string family_of(const std::string& authority, const std::string& cluster_id) {
  const std::string family = ancestry_in(issuer_of(authority)).family;
  return family.empty() ? cluster_id : family;
}

std::string family_of(const Credentials& credentials) {
  return family_of(read_whole_file(credentials.authority_file()), credentials.cluster_id());
}

bool has_successor_at(const std::string& host, std::uint16_t port, const Credentials& credentials) {
  const Ancestry theirs = ancestry_in(issuer_at(host, port));
  // Two changes that were begun at once have the same generation.
  return theirs.family == family_of(credentials) && theirs.generation >= credentials.generation();
}

}  // namespace troth::security
