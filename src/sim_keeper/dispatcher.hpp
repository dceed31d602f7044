// A modelled Dispatcher, with the real GroupPlan. It calls each machine of the crew at every tick, and never
// through a foreman.
#pragma once

#include "keeper/groups/group_plan.hpp"
#include "sim_keeper/machine.hpp"

namespace troth::keeper::simulated {

class Dispatcher : public std::enable_shared_from_this<Dispatcher> {
 public:
  Dispatcher(Keeper& keeper, const Order& order);

  void follow(const Order& order, const Signal& signal);
  void follow(const Crew& crew);
  void advance();
  void end() { is_over_ = true; }

  GroupPlan plan;

 private:
  // Until that process has left the crew.
  void converse(const std::string& machine, const std::string& boot, std::uint64_t seat);

  Keeper& keeper_;
  Order order_;  // the trunk's latest
  Checkpoint committed_;
  bool trunk_is_paused_ = false;
  bool is_over_ = false;
  Crew crew_;
  std::map<std::string, std::uint64_t> seats_;  // by machine
  std::map<std::string, std::vector<GroupOrder>> unsent_;
  std::uint64_t last_number_ = 0;  // of a seat or a call
};

}  // namespace troth::keeper::simulated
