// The threads of a real node: its workers and, in a domain's first node, the progress thread.
//
// Workers of the first node drive the network and keep house between tasks and while they are idle, which
// costs no wakeup. The progress thread takes over whenever none of them has done so lately, or a core is
// free.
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
  // Makes the calling thread the progress thread, until stop().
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
  // What one worker's thread has.
  struct Own {
    Worker& worker;
    const std::uint32_t thread;
    std::optional<Poller> poller;  // only in the first node of a domain that has peers
    StealBackoff backoff;
    bool network_is_busy = false;  // its last poll brought something
  };

  void work(std::uint32_t thread);
  Task* search(Own& own);
  Task* spin(Own& own, Duration limit);
  Task* watch_network(Own& own);
  bool rest(Own& own);
  [[nodiscard]] bool has_free_core() const;
  void use_network(Own& own, Instant time, bool idle);
  void keep_house(Instant time);

  Domain& domain_;
  Wakeups& wakeups_;
  Agent* const agent_;
  const bool crowded_;
  std::vector<std::thread> workers_;
  alignas(64) std::atomic<Instant> house_kept_at_{};
  std::mutex agent_lock_;                     // guards *agent_, which no task or value waits for
  std::atomic<bool> left_to_workers_{false};  // the agent's thread is not watching the network
  std::atomic<bool> watching_{false};         // a worker is in watch_network()
};

}  // namespace troth::runtime
