// What the command and the dashboard ask of a cluster. The coordinator answers most of it.
#pragma once

#include "catalog/service.hpp"
#include "keeper/coordinator/coordinator.hpp"
#include "keeper/machine/rekeying.hpp"
#include "keeper/monitor/metrics_collector.hpp"
#include "keeper/monitor/why_query.hpp"
#include "keeper/requests/request_table.hpp"

namespace troth::keeper {

class ClientRequests {
 public:
  // `coordinator` is empty unless this keeper is it, and belongs to the loop.
  ClientRequests(RequestTable& table, Machine& machine, Tree& tree, WhyQuery& why_query,
                 MetricsCollector& metrics, catalog::Service& catalog,
                 std::unique_ptr<Coordinator>& coordinator);

  void serve_dashboard(Connection& caller);

 private:
  [[nodiscard]] Json coordinate(const Json& request);
  [[nodiscard]] Json without_coordinator() const;
  [[nodiscard]] Json on_loop(const std::function<void(const Reply&)>& action);
  [[nodiscard]] Json overview(const Json& request);
  void take_upload(Connection& client, const Json& request);
  [[nodiscard]] Json forget(const Json& request);
  void stop(Connection& client, const Json& request);
  // Returns "", or why the keeper must go on for now.
  [[nodiscard]] std::string mark_retired();

  Machine& machine_;
  Tree& tree_;
  WhyQuery& why_query_;
  MetricsCollector& metrics_;
  catalog::Service& catalog_;
  std::unique_ptr<Coordinator>& coordinator_;
  Rekeying rekeying_{machine_};
};

}  // namespace troth::keeper
