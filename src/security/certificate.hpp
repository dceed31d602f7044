// Making and checking X.509 certificates, as PEM text. Failures throw std::runtime_error.
//
// Certificates are valid at every date, so that no skew between clocks can lock a machine out.
#pragma once

#include <openssl/x509.h>

#include <string>

namespace troth::security {

struct Identity {
  std::string certificate;
  std::string key;
};

[[nodiscard]] Identity make_authority(const std::string& name);

// For both ends of a connection, at "localhost", 127.0.0.1 and the IP `address`.
[[nodiscard]] Identity make_member(const Identity& authority, const std::string& address);

// For a scraper. Its purpose is neither a client's nor a server's, so every ordinary check refuses it.
[[nodiscard]] Identity make_scraper(const Identity& authority);

// For a server at "localhost" and 127.0.0.1. It signs itself and can sign nothing else, so a browser that
// trusts it is open to no other site's impostor.
[[nodiscard]] Identity make_loopback_server(const std::string& name);

// Checks that the key is the certificate's, and that `authority` signed it.
void verify(const Identity& identity, const std::string& authority);

// Sixteen hexadecimal digits of the certificate's SHA-256.
[[nodiscard]] std::string fingerprint(const std::string& certificate);

// The same, of any text.
[[nodiscard]] std::string checksum(const std::string& text);

// The name of the authority that it claims to be signed by.
[[nodiscard]] std::string issuer_of(const X509& certificate);
[[nodiscard]] std::string issuer_of(const std::string& certificate);

}  // namespace troth::security
