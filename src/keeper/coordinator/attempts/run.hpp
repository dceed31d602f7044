// The coordinator's reading of one attempt: what its machines' reports add up to. It changes nothing itself.
#pragma once

#include "keeper/coordinator/machines/roster.hpp"
#include "keeper/rules/restart_policy.hpp"

namespace troth::keeper {

class Run {
 public:
  Run(const Roster& roster, Order order) : roster_(roster), order_(std::move(order)) {}

  [[nodiscard]] const Order& order() const { return order_; }
  [[nodiscard]] Names working() const {
    return {order_.machines.begin(), order_.machines.begin() + order_.working};
  }
  void replace_spare(const Member& spare) {
    order_.machines.back() = spare.name;
    order_.boots.back() = spare.boot;
  }

  // Null if the machine is down or has restarted, or has not yet heard of the attempt.
  [[nodiscard]] const Share* share_of(std::size_t position) const;
  // The first machine of the first `count` whose share does not have `flag`, or "".
  [[nodiscard]] std::string first_without(bool Share::*flag, std::size_t count) const;
  // How many of the working machines' shares have it.
  [[nodiscard]] std::size_t count_with(bool Share::*flag) const;
  [[nodiscard]] std::string lost_machine() const;
  [[nodiscard]] bool has_lost(std::size_t position) const { return entry_of(position) == nullptr; }

  [[nodiscard]] bool has_lingerers() const;

  // Verdicts that end the job or count against it come first.
  [[nodiscard]] std::vector<Finding> findings() const;

  // Requires: every machine has prepared. Restores nothing if a part of the checkpoint has no copy here.
  [[nodiscard]] Layout lay_out(std::string key) const;

  // Requires: every working machine has started.
  [[nodiscard]] Names identities() const;

  [[nodiscard]] Usage usage() const;
  [[nodiscard]] std::uint32_t cores(const Names& machines) const;

 private:
  [[nodiscard]] const Roster::Entry* entry_of(std::size_t position) const;

  const Roster& roster_;
  Order order_;
};

}  // namespace troth::keeper
