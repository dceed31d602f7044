// Lets a new keeper ask for its guide without a TLS handshake, which would cost the keeper that a whole crowd
// names with --join several milliseconds of CPU for each of them.
//
// The caller opens the keeper's usual port and sends one note, with its own address. The answer is one note
// with the guide's address. Both are sealed with AES-256-GCM under a key that comes from the cluster's, and
// the answer's seal covers the question. A question is answered once. All else is said over TLS.
#pragma once

#include <array>
#include <deque>
#include <mutex>
#include <set>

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
  // Throws NetworkError if the caller is silent, rang without the key, or repeats a question.
  [[nodiscard]] bool answer(const Descriptor& caller,
                            const std::function<std::string(const std::string& address)>& guide_for);

 private:
  [[nodiscard]] std::string seal(std::string text, const std::string& question) const;
  // The note's text, unless it is cut short or wrongly sealed.
  [[nodiscard]] std::optional<std::string> open(std::string note, const std::string& question) const;
  [[nodiscard]] bool is_new(const std::string& question);

  std::array<unsigned char, 32> key_{};
  std::mutex mutex_;
  std::set<std::string> answered_;  // the nonces of the last few thousand questions
  std::deque<std::set<std::string>::iterator> in_order_;
};

}  // namespace troth::keeper
