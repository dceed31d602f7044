// Runs a job's groups from the machine of its root: it joins the trunk and the crew to a GroupPlan. It
// outlasts the trunk's attempts on this machine. For the loop's thread only.
#pragma once

#include "keeper/groups/bundle_folder.hpp"
#include "keeper/groups/group_plan.hpp"
#include "keeper/node/attempt.hpp"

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

  void follow(const Order& order, const Checkpoint& committed);
  void follow(const Crew& crew);
  // A `groups` message of the trunk's, whose files are in `folder`.
  void take_requests(const Json& message, const fs::path& folder);
  void tick();

  [[nodiscard]] const std::string& identity() const { return identity_; }
  // Of the CPU, these add only what the trunk's earlier attempts have not reported.
  void add_to(Tally& tally);
  void add_to(Share& share) const;

 private:
  struct Link {
    std::string boot;
    std::shared_ptr<Connection> connection;
    bool is_dialling = false;  // or open
    unsigned quiet_ticks = 0;
    unsigned dial_in_ticks = 0;
  };

  void dial(const std::string& name, Link& link);
  void hear(const std::string& name, const std::string& boot, const std::shared_ptr<Connection>& connection,
            const Json& report);
  void advance();
  void fetch(const GroupPlan::Finished& finished);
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
  std::map<std::string, Link> links_;
  Checkpoint committed_;
  Tally reported_;         // under the trunk's present attempt, or before it
  Tally reported_before_;  // under earlier ones
  unsigned ticks_ = 0;
  Deferred advancer_;
  SerialQueue intake_;
  std::shared_ptr<std::atomic<bool>> over_ = std::make_shared<std::atomic<bool>>(false);
  Lifetime lifetime_;
};

}  // namespace troth::keeper
