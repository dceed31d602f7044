// Runs a job's groups from the machine of its root: it joins the trunk and the crew to a GroupPlan. It
// outlasts the trunk's attempts on this machine. For the loop's thread only.
#pragma once

#include <list>

#include "keeper/groups/bundle_folder.hpp"
#include "keeper/groups/crew_links.hpp"
#include "keeper/groups/group_plan.hpp"

namespace troth::keeper {

class Dispatcher {
 public:
  // `trunk` gives this machine's share of the trunk's attempt, or null.
  Dispatcher(Machine& machine, const Order& order, const std::string& identity, Attempt::Addresses address_of,
             std::function<Attempt*()> trunk);
  ~Dispatcher();
  Dispatcher(const Dispatcher&) = delete;
  Dispatcher& operator=(const Dispatcher&) = delete;
  Dispatcher(Dispatcher&&) = delete;
  Dispatcher& operator=(Dispatcher&&) = delete;

  void follow(const Order& order, const Signal& signal);
  void follow(const Crew& crew);
  // A `groups` message of the trunk's, whose files are in `folder`.
  void take_requests(const Json& message, const fs::path& folder);
  // Returns what to tell the machines that it has not heard for long. Each counts as lost once it has obeyed.
  [[nodiscard]] std::vector<Dismissal> tick();
  void note_obeyed(const Dismissal& dismissal);
  // These two are as for a GroupPlan.
  void inherit(const GroupOrder& order) { plan_.inherit(order, now()); }
  [[nodiscard]] std::optional<std::set<Checkpoint>> checkpoints_in_use() const {
    return plan_.checkpoints_in_use();
  }

  [[nodiscard]] const std::string& identity() const { return identity_; }
  // Of the CPU, these add only what the trunk's earlier attempts have not reported.
  void add_to(Tally& tally);
  void add_to(Share& share) const;

 private:
  void hear(const Json& report);
  void send_seats();
  void send_orders();
  void request_advance();
  void advance();
  void answer_trunk();
  void fetch_results();
  // Returns false if it must wait for another from the same source.
  [[nodiscard]] bool fetch(const GroupPlan::Finished& finished);
  void fail(const std::string& why);
  [[nodiscard]] Tally unreported() const;
  [[nodiscard]] unsigned report_ticks() const;

  Machine& machine_;
  Order order_;  // the trunk's latest
  const std::string identity_;
  const Attempt::Addresses address_of_;
  const std::function<Attempt*()> trunk_;
  const BundleFolder folder_;
  GroupPlan plan_;
  Crew crew_;
  CrewTree tree_;
  CrewLinks links_;
  std::list<GroupPlan::Finished> unfetched_;
  std::set<std::string> sources_;  // machines from which a result is on its way
  Checkpoint committed_;
  bool trunk_is_paused_ = false;
  Tally reported_;         // under the trunk's present attempt, or before it
  Tally reported_before_;  // under earlier ones
  unsigned ticks_ = 0;
  Instant rests_until_;
  Deferred advancer_;
  SerialQueue intake_;
  Lifetime lifetime_;
};

}  // namespace troth::keeper
