// Mutually authenticated TLS.
#pragma once

#include <boost/asio/ssl/context.hpp>
#include <filesystem>

#include "security/credentials.hpp"

namespace troth::security {

// A context for both accepting and dialling. A handshake succeeds only if the other side shows a
// certificate from this cluster's authority. Host names are not checked: any member may be at any address.
[[nodiscard]] boost::asio::ssl::context make_tls_context(const Credentials& credentials);

// The same, for a service that has an authority of its own, such as a site's etcd.
[[nodiscard]] boost::asio::ssl::context make_tls_context(const std::filesystem::path& authority,
                                                         const CertificateFiles& own);

// Makes a server accept the scraper's certificate too. It must then ask is_member() before it trusts the
// caller.
void admit_scraper(SSL* server);
[[nodiscard]] bool is_member(const SSL* server);

// Makes a client ask for `host`, as servers behind a proxy need, and accept only a certificate for it.
void expect_host(SSL* client, const std::string& host);

}  // namespace troth::security
