// Calls to an etcd that has its roles on. Each carries a token, which a member gives for a user's password.
//
// A token lapses when it is idle, when its member restarts and when the roles change. One from before a
// restore may get no answer at all. So any failure has it renewed, but not at every try, since a password is
// slow to check.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "catalog/network.hpp"

namespace troth::catalog {

// Thread-safe.
class EtcdLogin {
 public:
  using Exchange = std::function<Reply(const Request&)>;

  // The file is read for each token, so it can be replaced. Throws std::runtime_error if it will not do.
  EtcdLogin(std::string user, std::filesystem::path password_file);

  // Has `request` sent by `send`, after any request for a token by `ask`.
  [[nodiscard]] Reply call(Request request, const Exchange& send, const Exchange& ask, Instant deadline);

 private:
  struct Session {
    std::timed_mutex mutex;  // guards the rest, and is held while a token is asked for
    std::string token;       // "" while the etcd has its roles off
    std::string failure;     // of the last request for one
    bool is_stale = true;
    Instant asked_at;
  };

  [[nodiscard]] std::string credentials() const;
  [[nodiscard]] Session& session_at(const std::string& endpoint);
  // Requires the session's mutex.
  void renew(Session& session, const std::string& endpoint, const Exchange& ask) const;

  const std::string user_;
  const std::filesystem::path password_file_;
  std::mutex mutex_;
  std::map<std::string, Session> sessions_;
};

// Whether etcd has refused a call for want of a role.
[[nodiscard]] bool lacks_role(const std::string& failure);

// What to do about a failure that comes of etcd's roles, or "".
[[nodiscard]] std::string advice_on_roles(const std::string& failure);

}  // namespace troth::catalog
