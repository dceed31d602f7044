// The system's threads that run a node's WorkerPool, and how they sleep and wake.
#pragma once

#include <thread>

#include "runtime/node/core_map.hpp"
#include "runtime/node/numa.hpp"
#include "runtime/node/worker_pool.hpp"

namespace troth::runtime {

// What the threads of all nodes share, beside the Domain. It is made before the nodes fork.
class Wakeups final : public Signals {
 public:
  Wakeups();
  ~Wakeups() override;
  Wakeups(const Wakeups&) = delete;
  Wakeups& operator=(const Wakeups&) = delete;

  // For a worker: returns once it is no longer asleep.
  void park(std::atomic<std::uint32_t>& state);
  // Those that have been woken count too, until they get a core.
  [[nodiscard]] std::uint32_t parked() const { return shared_->parked.load(); }
  void wake_worker(std::uint32_t thread, std::atomic<std::uint32_t>& state) override;
  void wake_agent() override;
  // Call it in each node, before its workers start. A sandbox may refuse, which costs each task a few ns.
  void allow_fences();
  [[nodiscard]] bool can_fence() const override { return can_fence_; }
  void fence_all_threads() override;
  // For the progress thread: returns at `deadline`, after wake_agent(), or once `descriptor` is readable.
  void await_agent_bell(Instant deadline, int descriptor);

  [[nodiscard]] WorkerPool::Shared& shared() const { return *shared_; }
  [[nodiscard]] const CoreMap& cores() const { return cores_; }

 private:
  struct Shared : WorkerPool::Shared {
    alignas(64) std::atomic<std::uint32_t> parked{0};
  };

  memory::Mapping mapping_;
  Shared* shared_;
  CoreMap cores_;
  bool can_fence_ = false;
  int agent_bell_;
};

class Threads final : private Processor {
 public:
  // `agent` is null in every node but the first.
  Threads(Domain& domain, Wakeups& wakeups, const NumaLayout& numa, Housekeeper* housekeeper, bool crowded)
      : domain_(domain),
        wakeups_(wakeups),
        numa_(numa),
        housekeeper_(housekeeper),
        crowded_(crowded),
        pool_(domain, *this, wakeups.shared(), housekeeper, crowded) {}

  void start_workers(std::uint32_t node);
  // Makes the calling thread the progress thread, until stop().
  void serve();
  // Ends serve(), and the workers of every node once they are idle.
  void stop();
  void join_workers();

  // For other threads that need the agent.
  template <class Use>
  bool try_with_housekeeper(const Use& use) {
    return pool_.try_with_housekeeper(use);
  }
  template <class Use>
  void with_housekeeper(const Use& use) {
    while (!pool_.try_with_housekeeper(use)) std::this_thread::sleep_for(std::chrono::microseconds(20));
    wakeups_.wake_agent();
  }

 private:
  void work(std::uint32_t thread);

  void relax(Instant since, Instant until) override;
  void yield() override;
  bool may_spin() override;
  void prepare_to_sleep() override;

  Domain& domain_;
  Wakeups& wakeups_;
  const NumaLayout& numa_;
  Housekeeper* const housekeeper_;
  const bool crowded_;
  WorkerPool pool_;
  std::vector<std::thread> workers_;
};

}  // namespace troth::runtime
