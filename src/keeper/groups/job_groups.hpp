// All that one machine does for one job's groups. It makes a Hand when a dispatcher calls, and a Dispatcher
// when the trunk here asks for groups. For the loop's thread only.
#pragma once

#include "keeper/groups/dispatcher.hpp"
#include "keeper/groups/hand.hpp"
#include "keeper/membership/tree.hpp"

namespace troth::keeper {

class JobGroups {
 public:
  // `trunk` gives this machine's share of the trunk's attempt, or null.
  JobGroups(Machine& machine, const Tree& tree, std::string job, std::function<Attempt*()> trunk,
            Action on_share)
      : machine_(machine),
        tree_(tree),
        job_(std::move(job)),
        trunk_(std::move(trunk)),
        on_share_(std::move(on_share)),
        lifetime_(machine.loop) {}

  void follow_board();
  void tick();
  void on_requests(const Json& message, const fs::path& folder);
  // These two are as for a Hand.
  [[nodiscard]] bool admit(const std::shared_ptr<Connection>& dispatcher, const Json& request);
  void hear(const std::shared_ptr<Connection>& dispatcher, const Json& message);
  // On its way out or back. `groups` is null if this machine does not have that job.
  static void hear_dismissal(const Machine& machine, const Tree& tree, JobGroups* groups,
                             Dismissal dismissal);

  // Null unless a group runs here.
  [[nodiscard]] Attempt* attempt() const { return hand_ ? hand_->attempt() : nullptr; }
  // As for a GroupPlan.
  [[nodiscard]] std::optional<std::set<Checkpoint>> checkpoints_in_use() const {
    return dispatcher_ ? dispatcher_->checkpoints_in_use() : std::nullopt;
  }
  // To what this machine says of the trunk.
  void add_to(Tally& tally);
  void add_to(Report& report) const;

 private:
  [[nodiscard]] Order order() const;
  [[nodiscard]] Signal signal() const;
  // Until the coordinator has named a crew, it is the trunk's machines, and is paused with the trunk. Between
  // attempts there is then none.
  [[nodiscard]] std::optional<Crew> crew(const Order& order) const;
  [[nodiscard]] Attempt::Addresses addresses() const;
  void inherit_groups();

  Machine& machine_;
  const Tree& tree_;
  const std::string job_;
  const std::function<Attempt*()> trunk_;
  const Action on_share_;
  std::string life_;               // in its timeline, of the hand and the dispatcher
  std::uint32_t led_attempt_ = 0;  // the trunk's latest whose root is known to be here
  std::unique_ptr<Hand> hand_;
  std::unique_ptr<Dispatcher> dispatcher_;
  // The trunk's requests, while a new dispatcher is yet to hear of the checkpoints outside its crew.
  std::shared_ptr<std::vector<Action>> held_requests_;
  Lifetime lifetime_;
};

}  // namespace troth::keeper
