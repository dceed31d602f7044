// Requests to other keepers, over connections that are kept for a few seconds and used again. A handshake
// costs each side far more than a request does.
#pragma once

#include "control/connection.hpp"

namespace troth::keeper {

// Copies share their connections, and may be used from any thread.
class Caller {
 public:
  explicit Caller(Tls tls);

  // Throws as Connection::call() does. Requires: it does no harm if the request arrives twice.
  Json call(const std::string& address, const std::string& type, const Json& request = Json::object(),
            Timeout timeout = usual_timeout) const;
  // Closes the connections that have not been used lately. Call it every second or so.
  void prune() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace troth::keeper
