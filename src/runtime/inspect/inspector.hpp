// Tells the keeper what a domain is doing and what it waits for, in the forms that launch/launch.hpp gives.
// For one thread, which need not hold the agent.
#pragma once

#include <nlohmann/json.hpp>

#include "runtime/inspect/sampler.hpp"

namespace troth::runtime {

class Inspector {
 public:
  explicit Inspector(const Domain& domain);

  // For each progress report. How long a task has run is known only from these calls.
  nlohmann::json observe_nodes();
  nlohmann::json hot_promises();
  // Of the tasks that are running, or since a coroutine's last await.
  [[nodiscard]] double longest_task_seconds() const { return longest_task_seconds_; }

  Sampler& sampler() { return sampler_; }

  nlohmann::json answer(const nlohmann::json& question);

 private:
  struct ThreadRecord {
    const Task* task = nullptr;
    std::int64_t work_nanoseconds = 0;
    Instant unchanged_since;
  };

  nlohmann::json survey();
  [[nodiscard]] launch::Spending spending() const;
  [[nodiscard]] nlohmann::json about(const std::string& id, bool follow) const;
  [[nodiscard]] nlohmann::json trail_from(const CellSight& start) const;
  [[nodiscard]] nlohmann::json describe_promise(const CellSight& promise) const;
  [[nodiscard]] nlohmann::json describe_task(const TaskSight& task) const;
  [[nodiscard]] std::optional<std::uint32_t> thread_of(const TaskSight& task) const;
  // The ready tasks that no other node may run.
  [[nodiscard]] std::size_t tied_to(std::uint32_t node) const;
  [[nodiscard]] std::optional<CellSight> find(const Address& address) const;
  [[nodiscard]] std::uint32_t node_number(std::uint32_t node) const;

  const Domain& domain_;
  const Peek peek_;
  Sampler sampler_{domain_};
  std::vector<ThreadRecord> threads_;
  Instant observed_at_;
  const Instant began_at_ = observed_at_;
  Instant moved_at_;  // when a task was last seen to have ended or suspended
  std::int64_t finished_ = 0;
  double task_rate_ = 0;
  double longest_task_seconds_ = 0;
  std::vector<const Cell*> hot_;
  std::uint64_t turn_ = 0;
};

}  // namespace troth::runtime
