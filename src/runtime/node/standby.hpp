// Answers peers while the progress thread is in a long step, such as reading a value of millions of futures,
// and no worker is free to.
//
// Its thread applies their chains and acknowledges them, but handles no completion, so nothing that it does
// grows with the program's data. The two pollers then change hands, and the progress thread does the rest.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "runtime/node/worker_pool.hpp"

namespace troth::runtime {

class Standby {
 public:
  Standby(Domain& domain, Housekeeper& housekeeper, const WorkerPool::Shared& shared);

  // The progress thread calls these around each turn. The poller is its own until the turn ends.
  std::optional<Poller>& begin_turn();
  // Returns true if the next turn has completions waiting.
  bool end_turn();

 private:
  struct Hand {
    Hand(Domain& domain, Housekeeper& housekeeper, std::uint32_t thread)
        : flow(domain, thread), poller(housekeeper.make_poller(flow)) {}

    Dataflow flow;
    std::optional<Poller> poller;
  };

  void stand_by(const std::stop_token& stop);

  const Clock& clock_;
  const WorkerPool::Shared& shared_;
  Hand first_;
  Hand second_;
  std::mutex lock_;  // guards the next four
  Hand* in_use_ = &first_;
  Hand* spare_ = &second_;
  Instant turn_began_ = Instant::max();
  bool has_gathered_ = false;
  std::condition_variable_any stopped_;
  std::jthread thread_;  // last, so that it ends first
};

}  // namespace troth::runtime
