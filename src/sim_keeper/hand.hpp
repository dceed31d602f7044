// A modelled Hand: it runs one of a job's groups at a time, and holds the checkpoints of others.
#pragma once

#include "sim_keeper/group_store.hpp"
#include "sim_keeper/machine.hpp"

namespace troth::keeper::simulated {

// A group reads the message that its bundles name, if any. Its result says what it has read, and for whom.
[[nodiscard]] std::string group_result(const Bundle& bundle, const std::string& message);

class Hand : public std::enable_shared_from_this<Hand> {
 public:
  // `job` is an order of the trunk's.
  Hand(Keeper& keeper, Order job);

  // Takes a dispatcher's call, which may have orders, and gives a report. Refuses one that was overtaken.
  [[nodiscard]] HandReport answer(const Json& call);
  void follow_root(const std::string& machine);
  void end_attempt();
  void add_to(Share& share) const;

 private:
  void follow(const std::vector<GroupOrder>& orders);
  void hold(const GroupOrder& order);
  // These run on the attempt's thread, and return soon after it has ended.
  void run(const std::string& token);
  void fetch_part(GroupOrder order);
  void start(const GroupOrder& order, GroupWork& work);
  void read_message(const std::string& name, GroupWork& work) const;
  void cut(GroupOrder order, std::int64_t epoch, const GroupWork& work);

  [[nodiscard]] std::string store_of(const GroupOrder& order) const {
    return group_store(job_.submission.id, order.id);
  }

  Keeper& keeper_;
  const Order job_;
  std::string root_;
  std::tuple<std::uint32_t, std::uint64_t> turn_;  // the dispatcher's attempt, and the number of its call
  std::map<std::string, GroupOrder> orders_;       // by id
  std::string running_;
  Share share_;
  Tally tally_;
  std::vector<Order> runs_;  // as the Monitor has them, one for each bundle
};

}  // namespace troth::keeper::simulated
