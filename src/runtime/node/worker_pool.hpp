// The threads of a real node: its workers and, in a domain's first node, the agent's.
//
// Workers of the first node pump the agent between tasks and while they are idle, which costs no wakeup. The
// agent's thread takes over whenever none of them has done so lately, or a core is free.
#pragma once

#include <mutex>
#include <thread>

#include "runtime/node/agent.hpp"
#include "runtime/task/steal_backoff.hpp"

namespace troth::runtime {

// What the threads of all nodes share, beside the Domain. It is made before the nodes fork.
class Wakeups final : public Signals {
 public:
  Wakeups();
  ~Wakeups() override;
  Wakeups(const Wakeups&) = delete;
  Wakeups& operator=(const Wakeups&) = delete;

  void wake_worker(std::uint32_t thread, std::atomic<std::uint32_t>& state) override;
  void wake_agent() override;

  struct Shared {
    alignas(64) std::atomic<Instant> worker_pumped_at;
    alignas(64) std::atomic<bool> agent_rung{false};
    std::atomic<bool> stopping{false};
    std::atomic<bool> slow_network{false};
  };
  [[nodiscard]] Shared& shared() const { return *shared_; }
  [[nodiscard]] int agent_bell() const { return agent_bell_; }

 private:
  memory::Mapping mapping_;
  Shared* shared_;
  int agent_bell_;
};

class WorkerPool {
 public:
  // `agent` is null in every node but the first. Idle workers of a `crowded` host sleep at once.
  WorkerPool(Domain& domain, Wakeups& wakeups, Agent* agent, bool crowded)
      : domain_(domain), wakeups_(wakeups), agent_(agent), crowded_(crowded) {}

  void start_workers(std::uint32_t node);
  // Pumps the agent on the calling thread, until stop().
  void serve();
  // Ends serve(), and the workers of every node once they are idle.
  void stop();
  void join_workers();

  // For other threads that need the agent.
  template <class Use>
  void with_agent(const Use& use) {
    {
      const std::lock_guard hold(agent_lock_);
      use(*agent_);
    }
    wakeups_.wake_agent();
  }

 private:
  void work(std::uint32_t thread);
  Task* search(Worker& worker, std::uint32_t thread, StealBackoff& backoff);
  Task* spin(Worker& worker, StealBackoff& backoff, Duration limit);
  Task* watch_network(Worker& worker, StealBackoff& backoff);
  bool rest(Worker& worker, std::uint32_t thread);
  [[nodiscard]] bool has_free_core() const;
  void help_agent(Instant time);

  Domain& domain_;
  Wakeups& wakeups_;
  Agent* const agent_;
  const bool crowded_;
  std::vector<std::thread> workers_;
  alignas(64) std::atomic<bool> pumping_{false};  // a hint that spares passing workers the mutex
  std::mutex agent_lock_;
  std::atomic<bool> left_to_workers_{false};  // the agent's thread is not watching the network
  std::atomic<bool> watching_{false};         // a worker is in watch_network()
};

}  // namespace troth::runtime
