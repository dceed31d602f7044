// Finds the handler of a request by its name. Each subject enters its own, before any request arrives.
#pragma once

#include <functional>
#include <map>

#include "control/connection.hpp"

namespace troth::keeper {

class RequestTable {
 public:
  // The caller is told meanwhile that the keeper is still at work.
  void add(const std::string& type, std::function<Json(const Json&)> answer);
  // For one that sends or receives by itself.
  void add_exchange(const std::string& type, std::function<void(Connection&, const Json&)> exchange);
  // For one after which the connection takes no other.
  void add_last(const std::string& type,
                std::function<void(const std::shared_ptr<Connection>&, const Json&)> take);

  // Returns whether the connection can take another request.
  [[nodiscard]] bool serve(const std::shared_ptr<Connection>& connection, const Json& request) const;

 private:
  struct Handler {
    std::function<void(const std::shared_ptr<Connection>&, const Json&)> serve;
    bool is_last = false;
  };
  std::map<std::string, Handler> handlers_;
};

}  // namespace troth::keeper
