// How keepers and catalogs make requests: over connections that are kept and used again, since a handshake
// costs each side far more than a request does.
#pragma once

#include "base/clock.hpp"
#include "control/connection.hpp"

namespace troth::keeper {

// Copies share their connections, and may be used from any thread.
class Caller {
 public:
  // Each idle connection holds a thread of the other side, for up to `idle_limit`.
  explicit Caller(Tls tls, Duration idle_limit = std::chrono::seconds(3));
  // For sim_keeper, which links its own in place of caller.cpp.
  struct State;
  explicit Caller(std::shared_ptr<State> state) : state_(std::move(state)) {}

  // Throws as Connection::call() does. Requires: it does no harm if the request arrives twice.
  Json call(const std::string& address, const std::string& type, const Json& request = Json::object(),
            Timeout timeout = usual_timeout) const;

  // The steps of call(), for other exchanges. A handshake that has begun gets `grace` beyond the timeout,
  // since a host on which each late one was thrown away would soon do nothing else.
  [[nodiscard]] std::unique_ptr<Connection> connect(const std::string& address, Timeout timeout,
                                                    Timeout grace = {}) const;
  // Requires: no reply is due on it.
  void keep(const std::string& address, std::unique_ptr<Connection> connection) const;

  // Closes the connections that have been idle too long. connect() does so too.
  void prune() const;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace troth::keeper
