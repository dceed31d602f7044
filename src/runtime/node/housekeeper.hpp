// Keeps house for a domain: stealing, memory, checkpoints and the job's end. None of that is on the path of a
// task or a value. It owns no thread: the progress thread pumps it whatever the workers are doing, and
// workers that pass by pump it too, one at a time.
#pragma once

#include "runtime/budget/budget_watch.hpp"
#include "runtime/budget/credit.hpp"
#include "runtime/budget/disk_worker.hpp"
#include "runtime/checkpoint/checkpointer.hpp"
#include "runtime/checkpoint/restorer.hpp"
#include "runtime/job/conductor.hpp"
#include "runtime/job/lingering.hpp"
#include "runtime/job/machine_survey.hpp"
#include "runtime/node/clock_comparison.hpp"
#include "runtime/node/poller.hpp"
#include "runtime/node/rounds.hpp"

namespace troth::runtime {

class Housekeeper {
 public:
  // While any worker is awake, pump() is wanted at least this often.
  static constexpr std::chrono::milliseconds tick{1};

  struct Options {
    bool restores = false;                        // the attempt starts from a checkpoint
    std::vector<PartToLoad> parts;                // the parts of it that this domain loads, its own first
    std::optional<Duration> checkpoint_interval;  // by default it follows the cost
    bool compares_clocks = false;                 // for the trace
    bool surveys = true;  // a survey wakes every housekeeper, which would hide a lost wakeup from a test
    StealRules stealing{};

    void load(const PartToLoad& part, bool own) { parts.insert(own ? parts.begin() : parts.end(), part); }
  };

  Housekeeper(Domain& domain, Host& host, const MakeTransport& make_transport, const Options& options);

  // Any thread may call these two. There is no poller in a domain that is alone.
  std::optional<Poller> make_poller(Dataflow& flow);
  [[nodiscard]] const Messenger& messenger() const { return messenger_; }

  // Does whatever can be done now. A worker calls it between tasks.
  void pump(bool by_worker = false);
  // When pump() is next wanted, if the network stays silent and every worker sleeps.
  [[nodiscard]] Instant next_deadline() const;
  [[nodiscard]] bool has_restored() const { return restorer_.done(); }
  // Says what this domain is doing, or waiting for.
  [[nodiscard]] std::string explain() const;
  // For domain 0: the keeper's word on the checkpoint that it was last offered.
  void expect(const CutOutlook& outlook) { checkpointer_.expect(outlook); }
  void checkpoint_settled(Epoch epoch, bool committed) { checkpointer_.settled(epoch, committed); }
  // As in Checkpointer. Requires: every domain has been restored.
  Epoch pause(bool paused) { return checkpointer_.pause(paused); }
  // The attempt is over, and the next will start from checkpoint `base` of this one. Call it at most once.
  void salvage(Epoch base) { checkpointer_.salvage(base); }
  // The attempt is over, and any salvage too. Call it at most once.
  void linger();
  [[nodiscard]] bool lingers() const { return lingers_.load(relaxed); }  // for any thread
  void hear(const launch::LingererNews& news) { hear_of_lingerers(context_, news); }
  void group_returned(GroupResult result) { conductor_.groups().returned(std::move(result)); }
  void mail_answered(std::uint32_t serial, bool is_ready) {
    is_ready ? conductor_.mail().ready(serial) : conductor_.mail().unsent(serial);
  }
  // For the driver's desk, in domain 0.
  [[nodiscard]] Worker& context() { return context_; }
  [[nodiscard]] bool has_started() const { return conductor_.has_started(); }
  void spawn_root() { conductor_.spawn_root(); }
  void look_for_driver(const std::vector<Address>& results, std::function<void(DriverCensus)> then) {
    conductor_.look_for_driver(results, std::move(then));
  }
  void hurry_checkpoint() { checkpointer_.hurry(); }

 private:
  void on_message(Message& message);
  void step(bool by_worker);
  void measure_network(Instant now);
  void release_last_spawns();
  void resume_held();
  void tend_store(Instant now);

  Domain& domain_;
  Host& host_;
  Worker context_;  // it runs no task
  Messenger messenger_;
  Claims claims_;
  Exchange exchange_;
  Balancer balancer_;
  Credit credit_;
  Waves waves_;
  Checkpointer checkpointer_;
  Conductor conductor_;
  Restorer restorer_;
  MachineSurvey survey_;
  BudgetWatch budget_watch_;
  DiskWorker disk_worker_;
  ClockComparison clocks_;
  RoundChooser rounds_;
  const Duration grace_;  // see Lingering
  std::optional<Lingering> lingering_;
  std::atomic<bool> lingers_{false};
  std::vector<std::uint64_t> last_spawns_;  // how many each worker had kept back by the last tick
  Instant next_tick_;
  Instant next_scan_;  // of the workers' queues
  bool reported_failure_ = false;
  bool reported_damage_ = false;
  bool reported_divergence_ = false;
};

}  // namespace troth::runtime
