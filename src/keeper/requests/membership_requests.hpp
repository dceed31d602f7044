// What keepers ask each other in order to form a cluster, and whose requests are turned away.
#pragma once

#include "catalog/service.hpp"
#include "keeper/membership/join_redirect.hpp"
#include "keeper/membership/tree.hpp"
#include "keeper/requests/request_table.hpp"

namespace troth::keeper {

class MembershipRequests {
 public:
  MembershipRequests(RequestTable& table, Machine& machine, Tree& tree, catalog::Service& catalog);

  // Every request comes here first. Returns null, or the last answer that its connection gets.
  [[nodiscard]] Json screen(const Json& request);
  [[nodiscard]] std::string guide_for(const std::string& address);

 private:
  // Why the keeper that sent `request` may not have its name, or "".
  [[nodiscard]] std::string name_clash(const Json& request);
  [[nodiscard]] Json ping(const Json& request);
  [[nodiscard]] Json hello(const Json& request);

  Machine& machine_;
  Tree& tree_;
  catalog::Service& catalog_;
  JoinRedirect join_redirect_{Tree::fan_out};
  std::map<std::string, std::string> greeters_;  // the address of each that has said hello; the loop's
};

}  // namespace troth::keeper
