// One machine's part in a job's groups: it runs at most one, and holds the checkpoints and results of others.
// Without a dispatcher it goes on with its last orders. For the loop's thread only.
#pragma once

#include "keeper/groups/bundle_folder.hpp"
#include "keeper/groups/crew_uplink.hpp"
#include "keeper/groups/group_stores.hpp"

namespace troth::keeper {

class Hand {
 public:
  struct Surroundings {
    Attempt::Addresses address_of;
    std::function<std::uint64_t()> trunk_bytes;  // of this machine's budget that the trunk uses
    std::function<Order()> latest;               // the trunk's, which says where the program and inputs are
    std::function<std::size_t()> crew_size;
    Action on_share;
  };

  // `job` is an order of the trunk's.
  Hand(Machine& machine, Order job, Surroundings around);
  // Its group ends. The checkpoints stay on the disk, where the next Hand finds them.
  ~Hand();
  Hand(const Hand&) = delete;
  Hand& operator=(const Hand&) = delete;
  Hand(Hand&&) = delete;
  Hand& operator=(Hand&&) = delete;

  // These three are as for a CrewUplink.
  [[nodiscard]] bool admit(const std::shared_ptr<Connection>& dispatcher, const Json& request);
  [[nodiscard]] bool dismiss(const Dismissal& dismissal);
  void hear(const std::shared_ptr<Connection>& dispatcher, const Json& message);
  void tick();
  // A dispatcher ends, with the results that it has fetched, once the trunk's root is on another machine.
  void follow_root(const std::string& machine);
  // Null unless it runs a group.
  [[nodiscard]] Attempt* attempt() const { return attempt_.get(); }
  // As in a Share.
  [[nodiscard]] bool has_group() const;

  // Deletes the checkpoints of all the job's groups. It blocks.
  static void remove_checkpoints(Machine& machine, const std::string& job);

 private:
  [[nodiscard]] std::string store_of(const std::string& id) const {
    return group_store(job_.submission.id, id);
  }
  void follow(const std::vector<GroupOrder>& orders);
  void hold(const GroupOrder& order, const GroupOrder& before);
  void prepare(const GroupOrder& order);
  void begin(const Names& bundles);
  void pass_on_order();
  void take_result(const Json& message, const fs::path& folder);
  void end_attempt();
  void send_report(bool is_routine);

  Machine& machine_;
  const Order job_;
  const Surroundings around_;
  const BundleFolder folder_;
  CrewUplink uplink_;
  std::string root_;  // the trunk's first machine
  bool has_read_disk_ = false;
  bool has_told_orders_ = false;
  std::map<std::string, GroupOrder> orders_;  // by id
  std::string running_;                       // an id
  Share share_;                               // what `attempt_` does not know
  std::unique_ptr<Attempt> attempt_;
  std::optional<Names> partners_;  // that `attempt_` has
  unsigned report_ticks_ = 1;
  unsigned ticks_ = 0;
  Deferred reporter_;
  Lifetime lifetime_;
};

}  // namespace troth::keeper
