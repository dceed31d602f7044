#include "keeper/node/activity.hpp"

#include <algorithm>
#include <cmath>

namespace troth::keeper {

namespace {

// Reports that queued up while the keeper was busy arrive together, and say nothing about a rate.
constexpr std::chrono::milliseconds shortest_interval{200};

}  // namespace

void Activity::include(Activity other) {
  std::ranges::move(other.machines, std::back_inserter(machines));
  std::ranges::move(other.hot, std::back_inserter(hot));
}

void Activity::keep_hottest(std::size_t count) {
  std::map<std::pair<std::string, std::string>, HotPromise> sums;
  for (const HotPromise& part : hot) {
    const auto [entry, is_first] = sums.try_emplace({part.job, part.id}, part);
    if (is_first) continue;
    HotPromise& sum = entry->second;
    sum.readers += part.readers;
    sum.set = sum.set || part.set;
    if (sum.label.empty()) sum.label = part.label;
    if (sum.maker.size() < part.maker.size()) sum.maker = part.maker;
  }
  hot.clear();
  for (auto& [key, sum] : sums) hot.push_back(std::move(sum));
  std::ranges::stable_sort(hot, std::greater(), &HotPromise::readers);
  hot.resize(std::min(hot.size(), count));
}

void DomainActivity::note(const Json& progress, Instant at) {
  if (at < latest_.at + shortest_interval) return;
  const auto node_in = [](const Json& entry) {
    return Node{entry.value("tasks", std::uint64_t{0}), entry.value("ready", std::uint64_t{0}),
                entry.value("busy", -1.0)};
  };
  earlier_ = std::exchange(latest_, {at, node_in(progress)});
  if (progress.contains("nodes"))
    std::ranges::transform(progress["nodes"], std::back_inserter(latest_.nodes), node_in);
  memory_bytes_ = progress.value("memory_bytes", std::uint64_t{0});
  cold_bytes_ = progress.value("cold_bytes", std::uint64_t{0});
  hot_ = progress.value("hot", std::vector<HotPromise>());
}

double DomainActivity::rate_between(const Node& earlier, const Node& later) const {
  if (earlier_.at == Instant() || later.tasks < earlier.tasks) return 0;
  return static_cast<double>(later.tasks - earlier.tasks) /
         std::chrono::duration<double>(latest_.at - earlier_.at).count();
}

// The whole count leaps by a group's tasks when its result comes back. No node's does.
double DomainActivity::task_rate() const {
  if (latest_.nodes.empty() || latest_.nodes.size() != earlier_.nodes.size())
    return rate_between(earlier_.whole, latest_.whole);
  double rate = 0;
  for (std::size_t index = 0; index < latest_.nodes.size(); ++index)
    rate += rate_between(earlier_.nodes[index], latest_.nodes[index]);
  return rate;
}

void DomainActivity::add_to(Activity& activity, std::uint32_t nodes, std::uint64_t budget_bytes) const {
  MachineActivity& machine = activity.machines.back();
  const bool told_apart = latest_.nodes.size() == nodes && earlier_.nodes.size() == nodes;
  for (std::uint32_t index = 0; index < nodes; ++index) {
    const Node node = told_apart ? latest_.nodes[index] : Node{.ready = latest_.whole.ready / nodes};
    const double rate = told_apart ? rate_between(earlier_.nodes[index], node) : task_rate() / nodes;
    machine.busy_percent.push_back(node.busy < 0 ? -1 : static_cast<int>(std::lround(node.busy * 100)));
    machine.task_rate.push_back(std::llround(rate));
    machine.ready.push_back(node.ready);
    machine.memory_percent.push_back(
        static_cast<int>(memory_bytes_ * 100 / std::max<std::uint64_t>(budget_bytes, 1)));
  }
  machine.memory_bytes += memory_bytes_;
  machine.cold_bytes += cold_bytes_;
  machine.budget_bytes += budget_bytes;
  for (const HotPromise& promise : hot_) activity.hot.emplace_back(promise).job = machine.job;
}

}  // namespace troth::keeper
