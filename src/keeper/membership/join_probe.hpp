// Lets a new keeper ask for its guide without a TLS handshake, which would cost the keeper that a whole crowd
// names with --join several milliseconds of CPU for each of them.
//
// The caller opens the keeper's usual port and sends one note, with its own address and a nonce. The answer
// is one note with the guide's address. Both are signed with the cluster's key, and the answer's signature
// covers the question. Neither is secret, and all else is said over TLS.
#pragma once

#include "control/connection.hpp"

namespace troth::keeper {

// Thread-safe.
class JoinProbe {
 public:
  explicit JoinProbe(const security::Credentials& credentials);

  // Returns the caller's guide, or "" if it has none or the answer is not the cluster's. Throws NetworkError
  // if the other side is silent.
  [[nodiscard]] std::string ring(const std::string& address, const std::string& own_address) const;

  // Waits for a caller's first byte. If it rang, answers and returns true; otherwise it reads nothing.
  // Throws NetworkError if the caller is silent, or rang without the key.
  [[nodiscard]] bool answer(const Descriptor& caller,
                            const std::function<std::string(const std::string& address)>& guide_for) const;

 private:
  [[nodiscard]] std::string sign(std::string text, const std::string& question) const;
  // The text of the next note, unless it is cut short or wrongly signed.
  [[nodiscard]] std::optional<std::string> receive(const Descriptor& socket,
                                                   const std::string& question) const;

  std::string key_;
};

}  // namespace troth::keeper
