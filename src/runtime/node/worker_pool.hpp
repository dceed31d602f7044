// What a node's threads do between tasks: when they search, drive the network, keep house and sleep. The
// system's threads run this, and so do the simulator's.
//
// Workers of the first node drive the network and keep house between tasks and while they are idle, which
// costs no wakeup. The progress thread takes over whenever none of them has done so lately, or a core is
// free. While there are rounds it does nearly all of that, and a worker that has run out sleeps at once.
#pragma once

#include <mutex>

#include "runtime/node/housekeeper.hpp"
#include "runtime/task/steal_backoff.hpp"

namespace troth::runtime {

// What a spinning or running worker needs of the core that it is on.
class Processor {
 public:
  virtual ~Processor() = default;
  // Between two looks of a spin. It may take until there is something to find, but not past `until`.
  virtual void relax(Instant since, Instant until) = 0;
  virtual void yield() {}
  // False while another program wants the core.
  virtual bool may_spin() { return true; }
  virtual void prepare_to_sleep() {}
  // There is a task that this worker failed to take, perhaps because another thread has its queue locked.
  virtual void back_off() {}
  // On a simulated core, the runtime's own work takes no time unless it is charged.
  [[nodiscard]] virtual bool charges_tasks() const { return false; }
  virtual void charge_task() {}
};

class WorkerPool {
 public:
  // What the pools of a domain's nodes share.
  struct Shared {
    alignas(64) std::atomic<Instant> worker_pumped_at;
    alignas(64) std::atomic<bool> agent_rung{false};
    std::atomic<bool> left_to_workers{false};  // the progress thread is not watching the network
    std::atomic<bool> stopping{false};
    std::atomic<std::uint32_t> sleepers_after_round{1};
  };
  // Tasks that follow one another on a worker, and whose posts go out together.
  struct Run {
    Instant began;
    std::size_t tasks = 0;
    Duration slack{};  // by how much they have been shorter than as many brief ones
  };
  // What one worker's thread has.
  struct Own {
    Worker& worker;
    const std::uint32_t thread;
    std::optional<Poller> poller;  // only in the first node of a domain that has peers
    StealBackoff backoff;
    Instant counted_at;  // since when it has had tasks, and has not counted the time between them
    std::int64_t counted_work = 0;
    Run run{};
    Instant lookout_until{};       // the last lease that it asked for
    bool network_is_busy = false;  // its last poll brought something
    bool searching = false;        // the scheduler counts it as searching or asleep

    void count_runtime(Instant time);
  };
  // What the progress thread is to wait for, beside Signals::wake_agent().
  struct Rest {
    Instant deadline;
    bool watches_network;
  };

  // `agent` is null in every node but the first. Idle workers of a `crowded` host sleep at once.
  WorkerPool(Domain& domain, Processor& processor, Shared& shared, Housekeeper* housekeeper, bool crowded)
      : domain_(domain),
        processor_(processor),
        shared_(shared),
        housekeeper_(housekeeper),
        crowded_(crowded) {}

  Own enrol(Worker& worker, std::uint32_t thread) const;
  // Runs tasks until the worker falls asleep. Call it again once that has been woken, unless it returns
  // false.
  bool work(Own& own);
  // One turn of the progress thread.
  Rest make_progress(std::optional<Poller>& poller);

  // Returns false if another thread is keeping house.
  template <class Use>
  bool try_with_housekeeper(const Use& use) {
    const std::unique_lock hold(housekeeper_lock_, std::try_to_lock);
    if (hold) use(*housekeeper_);
    return hold.owns_lock();
  }
  [[nodiscard]] bool is_keeping_house() const { return housekeeper_lock_.is_held(); }

 private:
  [[nodiscard]] Instant now() const { return domain_.clock.now(); }
  [[nodiscard]] bool has_rounds() const { return domain_.uplink.has_rounds(); }
  [[nodiscard]] bool is_round_done() const;
  bool begin_round(Instant time);
  [[gnu::noinline]] bool sleeps_for_pause(Own& own);
  Task* search(Own& own);
  Task* spin(Own& own, Duration limit);
  Task* watch_network(Own& own);
  bool fall_asleep(Own& own);
  [[nodiscard]] bool has_free_core() const;
  [[nodiscard]] bool is_unwatched() const { return shared_.left_to_workers.load() && has_free_core(); }
  [[nodiscard]] Duration usual_time(const Task& task) const;
  bool is_lookout(Own& own, Instant time);
  void end_lookout(const Own& own);
  void pace_posts(Own& own, const Task& task);
  [[nodiscard]] bool is_run_over(const Own& own, Instant time) const;
  bool send_posts(Own& own) const;
  void use_network(Own& own, Instant time, bool idle);
  bool drive_bulk(Own& own, Instant time);
  void hand_over_writing(Instant time);
  void keep_house(Instant time);

  Domain& domain_;
  Processor& processor_;
  Shared& shared_;
  Housekeeper* const housekeeper_;
  const bool crowded_;
  Duration gap_ = Housekeeper::tick;  // between the progress thread's looks
  alignas(64) std::atomic<Instant> lookout_until_{};
  std::atomic<Instant> round_ends_at_{};
  alignas(64) std::atomic<Instant> house_kept_at_{};
  SpinLock housekeeper_lock_;          // guards *housekeeper_, which no task or value waits for
  std::atomic<bool> watching_{false};  // a worker is in watch_network()
};

}  // namespace troth::runtime
