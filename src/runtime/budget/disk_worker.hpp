// Decides when values go to the disk, and does a domain's disk work that no task waits in.
//
// Holding producers back is cheaper than the disk, and bounds a job that could run ahead for ever. So values
// are evicted only within an *allowance*, which starts at nothing and grows when holding back has not helped:
// the job has stalled, or would otherwise fail. Values that have long gone unused need no allowance.
//
// It also reads back what peers recall, and after a restore as much as fits with ease.
#pragma once

#include <map>

#include "runtime/store/evictor.hpp"

namespace troth::runtime {

// For one who must fail the job unless `bytes` come to fit. It asks again and again until they do.
class RoomRequest {
 public:
  explicit RoomRequest(Domain& domain) : domain_(domain) { renew(); }

  // What eviction has found so far no longer counts.
  void renew() { searches_ = domain_.store.futile_searches.load(); }
  // Returns false once eviction has nothing more to give.
  bool ask(std::size_t bytes);

 private:
  Domain& domain_;
  std::uint32_t searches_ = 0;
};

class DiskWorker {
 public:
  // `in_background` runs its argument on a thread that nothing else holds up, and then wakes the agent.
  DiskWorker(Domain& domain, std::function<void(std::function<void()>)> in_background, bool restores)
      : domain_(domain),
        store_(domain.store),
        budget_(domain.budget),
        in_background_(std::move(in_background)),
        evictor_(domain),
        reads_back_(restores) {}
  ~DiskWorker();
  DiskWorker(const DiskWorker&) = delete;
  DiskWorker& operator=(const DiskWorker&) = delete;

  // For the housekeeper, once any restore has ended.
  void tend(ThreadContext& context, Instant now);
  [[nodiscard]] Instant next_deadline() const { return deadline_; }

 private:
  using Recalls = std::multimap<std::int64_t, Recall>;  // by priority

  struct Order {
    std::size_t bytes = 0;
    std::uint32_t least_age = 0;
  };

  [[nodiscard]] std::size_t low_level() const;
  void follow_budget();
  [[nodiscard]] Order order() const;
  void work();
  // Each of these returns true if it has got somewhere.
  bool serve_recall(ThreadContext& context);
  bool serve_warm_recalls(ThreadContext& context);
  bool serve(ThreadContext& context, Recalls::iterator recall);
  bool evict(ThreadContext& context);
  bool read_back(ThreadContext& context);

  Domain& domain_;
  Store& store_;
  Budget& budget_;
  const std::function<void(std::function<void()>)> in_background_;
  Instant deadline_ = Instant::max();
  Instant next_look_;

  // The rest is the background's while Store::is_busy, and otherwise the housekeeper's.
  Evictor evictor_;
  std::uint64_t allowance_bytes_ = 0;
  std::size_t wanted_bytes_ = 0;
  std::uint32_t yielded_ = 0;
  std::uint32_t searched_for_old_at_ = 0;  // Store::turnover
  Instant rests_until_;
  Instant idles_until_;  // unless somebody asks
  Duration idle_time_{};
  Recalls recalls_;
  Instant recalls_stuck_since_ = Instant::max();
  bool reads_back_;
  std::uint32_t next_slot_ = 0;  // to read back
};

}  // namespace troth::runtime
