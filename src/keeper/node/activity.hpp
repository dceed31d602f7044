// What a domain's nodes are doing, for the dashboard, as its last `progress` messages show.
#pragma once

#include "base/clock.hpp"
#include "control/records.hpp"

namespace troth::keeper {

// A promise with many readers. Only some of the domains that read it know its label and its maker.
struct HotPromise {
  std::string job;
  std::string id;
  std::string label;
  std::string maker;
  std::uint64_t readers = 0;
  bool set = false;
};
TROTH_JSON(HotPromise, job, id, label, maker, readers, set)

// One machine's nodes in one job. Each list has an entry for each node.
struct MachineActivity {
  std::string machine;
  std::string job;
  std::uint32_t first_node = 0;
  std::vector<int> busy_percent;  // of the workers' time; -1 if the program does not say
  std::vector<std::uint64_t> task_rate;
  std::vector<std::uint64_t> ready;
  std::vector<int> memory_percent;  // of the budget of the node's domain
  std::uint64_t memory_bytes = 0;
  std::uint64_t budget_bytes = 0;
  std::uint64_t cold_bytes = 0;  // of values that are only on the disk
};
TROTH_JSON(MachineActivity, machine, job, first_node, busy_percent, task_rate, ready, memory_percent,
           memory_bytes, budget_bytes, cold_bytes)

// What some machines are doing.
struct Activity {
  std::vector<MachineActivity> machines;
  std::vector<HotPromise> hot;

  void include(Activity other);
  // Adds up the readers of each promise, and keeps the `count` with the most, hottest first.
  void keep_hottest(std::size_t count);
};
TROTH_JSON(Activity, machines, hot)

class DomainActivity {
 public:
  void note(const Json& progress, Instant at);

  [[nodiscard]] double task_rate() const;

  // Appends the domain's `nodes` to the last of `activity.machines`, and its promises to `activity.hot`.
  void add_to(Activity& activity, std::uint32_t nodes, std::uint64_t budget_bytes) const;

 private:
  struct Node {
    std::uint64_t tasks = 0;
    std::uint64_t ready = 0;
    double busy = -1;
  };
  struct Reading {
    Instant at;
    Node whole;
    std::vector<Node> nodes;  // empty if the program does not tell them apart
  };

  [[nodiscard]] double rate_between(const Node& earlier, const Node& later) const;

  Reading earlier_;
  Reading latest_;
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t cold_bytes_ = 0;
  std::vector<HotPromise> hot_;
};

}  // namespace troth::keeper
