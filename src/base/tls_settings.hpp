// The settings of every TLS context that Troth makes.
//
// OpenSSL begins each context from the host's openssl.cnf. That may allow ciphers under which the peer shows
// no certificate, or forbid what the other machines need. A node is the user's process, so the file cannot be
// left unread. Instead, all that it can set in a context is set again here.
#pragma once

#include <openssl/ssl.h>

#include "base/require.hpp"

namespace troth {

// Call it first. The context then verifies no peer until it is told to, and issues no tickets.
inline void reset_tls_settings(SSL_CTX* context) {
  // For TLS 1.2, which is all that etcd 3.4 speaks. In each, the server signs with its certificate's key.
  constexpr const char* ciphers =
      "ECDHE-ECDSA-AES256-GCM-SHA384:ECDHE-RSA-AES256-GCM-SHA384:ECDHE-ECDSA-CHACHA20-POLY1305:"
      "ECDHE-RSA-CHACHA20-POLY1305:ECDHE-ECDSA-AES128-GCM-SHA256:ECDHE-RSA-AES128-GCM-SHA256";
  constexpr const char* suites = "TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256:TLS_AES_128_GCM_SHA256";
  constexpr const char* signatures =
      "ECDSA+SHA256:ECDSA+SHA384:ECDSA+SHA512:ed25519:rsa_pss_rsae_sha256:rsa_pss_rsae_sha384:"
      "rsa_pss_rsae_sha512:rsa_pss_pss_sha256:rsa_pss_pss_sha384:rsa_pss_pss_sha512:RSA+SHA256:RSA+SHA384:"
      "RSA+SHA512";
  require(context != nullptr, "OpenSSL cannot make a TLS context");
  SSL_CTX_clear_options(context, SSL_CTX_get_options(context));
  SSL_CTX_set_options(context,
                      SSL_OP_NO_COMPRESSION | SSL_OP_NO_RENEGOTIATION | SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_security_level(context, 2);
  SSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
  // Sessions are never resumed, and an unread ticket would make an idle connection look readable.
  require(SSL_CTX_set_num_tickets(context, 0) == 1 && SSL_CTX_set_block_padding(context, 0) == 1 &&
              SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION) == 1 &&
              SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) == 1 &&
              SSL_CTX_set_cipher_list(context, ciphers) == 1 &&
              SSL_CTX_set_ciphersuites(context, suites) == 1 &&
              SSL_CTX_set1_groups_list(context, "X25519:P-256:P-384:P-521") == 1 &&
              SSL_CTX_set1_sigalgs_list(context, signatures) == 1 &&
              SSL_CTX_set1_client_sigalgs_list(context, signatures) == 1,
          "this host's OpenSSL lacks the ciphers that Troth needs; see which providers openssl.cnf loads");
}

}  // namespace troth
