// Answers what clients and other keepers ask of a keeper. Each connection has a thread of its own.
#pragma once

#include <shared_mutex>

#include "folder/leftovers.hpp"
#include "folder/spent_inputs.hpp"
#include "keeper/coordinator/coordinator.hpp"
#include "keeper/membership/join_redirect.hpp"
#include "keeper/monitor/metrics_collector.hpp"
#include "keeper/monitor/why_query.hpp"
#include "keeper/rekeying.hpp"

namespace troth::keeper {

class Requests {
 public:
  // `coordinator` is empty unless this keeper is it, and belongs to the loop.
  Requests(Machine& machine, Tree& tree, Supervisor& supervisor, WhyQuery& why_query,
           MetricsCollector& metrics, catalog::Service& catalog, std::unique_ptr<Coordinator>& coordinator)
      : machine_(machine),
        tree_(tree),
        supervisor_(supervisor),
        why_query_(why_query),
        metrics_(metrics),
        catalog_(catalog),
        coordinator_(coordinator) {}

  void accept_from(const Descriptor& listener);
  // For when the keeper stops.
  void drop_spent_inputs() { spent_inputs_.drop(machine_.dir(), machine_.blobs); }

 private:
  void serve(Descriptor socket);
  void serve_dashboard(Connection& caller);
  // Returns whether the connection can take another request.
  bool answer(const std::shared_ptr<Connection>& connection, const Json& request);
  [[nodiscard]] Json compute(const Json& request);
  [[nodiscard]] std::string guide_for(const std::string& address);
  // Why the keeper that sent `request` may not have its name, or "".
  [[nodiscard]] std::string name_clash(const Json& request);
  [[nodiscard]] Json ping(const Json& request);
  [[nodiscard]] Json hello(const Json& request);
  [[nodiscard]] Json overview(const Json& request);
  // Sends a part of a checkpoint to the keeper that asks, and returns it.
  [[nodiscard]] Json give_part(const Json& request);
  // Null unless it is one of the requests of coordinator/group_shelter.hpp.
  [[nodiscard]] Json serve_shelter(const Json& request);
  [[nodiscard]] Json keep(const Json& request);
  void take_back(const Names& names, Stamp stamp);
  void await_clean_era();
  void hear_of(const Deletions& deleted, std::uint64_t term);
  [[nodiscard]] Json release(const Json& request);
  [[nodiscard]] Json forget(const Json& request);
  [[nodiscard]] Json coordinate(const Json& request);
  [[nodiscard]] Json without_coordinator() const;
  // Returns "", or why the keeper must go on for now.
  [[nodiscard]] std::string mark_retired();
  [[nodiscard]] Json on_loop(const std::function<void(const Reply&)>& action);
  void take_upload(Connection& client, const Json& request);
  void send_result_text(Connection& client, const Json& request);
  void send_logs(Connection& client, const Json& request);

  Machine& machine_;
  Tree& tree_;
  Supervisor& supervisor_;
  WhyQuery& why_query_;
  MetricsCollector& metrics_;
  catalog::Service& catalog_;
  std::unique_ptr<Coordinator>& coordinator_;
  JoinRedirect join_redirect_{Tree::fan_out};
  // A list of jobs may be older than a deletion, but not than one from before this process.
  const Deletions deleted_at_start_ = read_deletions(machine_.dir() / deletions_file);
  SpentInputs spent_inputs_;
  Rekeying rekeying_{machine_};
  std::map<std::string, std::string> greeters_;  // the address of each that has said hello; the loop's
  std::shared_mutex keeping_;                    // shared while a provisional mark may be ahead of its file
};

}  // namespace troth::keeper
