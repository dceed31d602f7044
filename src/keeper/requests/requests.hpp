// Answers what clients and other keepers ask of a keeper. Each connection has a thread of its own.
#pragma once

#include "keeper/requests/attempt_requests.hpp"
#include "keeper/requests/client_requests.hpp"
#include "keeper/requests/disk_requests.hpp"
#include "keeper/requests/file_requests.hpp"
#include "keeper/requests/membership_requests.hpp"

namespace troth::keeper {

class Requests {
 public:
  // `coordinator` is empty unless this keeper is it, and belongs to the loop.
  Requests(Machine& machine, Tree& tree, Supervisor& supervisor, WhyQuery& why_query,
           MetricsCollector& metrics, catalog::Service& catalog, std::unique_ptr<Coordinator>& coordinator)
      : machine_(machine),
        membership_(table_, machine, tree, catalog),
        files_(table_, machine, tree, catalog),
        clients_(table_, machine, tree, why_query, metrics, catalog, coordinator) {
    add_attempt_requests(table_, machine, tree, supervisor);
    add_disk_requests(table_, machine, tree);
  }

  void accept_from(const Descriptor& listener);

 private:
  void serve(Descriptor socket);
  // Returns whether the connection can take another request.
  bool answer(const std::shared_ptr<Connection>& connection, const Json& request);

  Machine& machine_;
  RequestTable table_;
  MembershipRequests membership_;
  FileRequests files_;
  ClientRequests clients_;
};

}  // namespace troth::keeper
