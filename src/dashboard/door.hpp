// Serves a Site over TLS to callers that have no certificate of their own.
#pragma once

#include <boost/asio/ssl/context.hpp>

#include "dashboard/site.hpp"
#include "security/certificate.hpp"

namespace troth::dashboard {

// Thread-safe.
class Door {
 public:
  Door(Site site, const security::Identity& identity);

  // Answers one request on an accepted socket, which the caller then closes. A slow caller is given up.
  void serve(int socket);

 private:
  Site site_;
  boost::asio::ssl::context context_{boost::asio::ssl::context::tls_server};
};

}  // namespace troth::dashboard
