// A domain's promise layer for everything that crosses its border. It runs no user task and owns no thread:
// the agent thread pumps it whatever the workers are doing, and workers that pass by pump it too, one at a
// time.
#pragma once

#include "runtime/budget/budget_watch.hpp"
#include "runtime/job/checkpointer.hpp"
#include "runtime/job/restorer.hpp"
#include "runtime/job/supervisor.hpp"
#include "runtime/node/gauges.hpp"

namespace troth::runtime {

class Agent : private Messenger::Listener {
 public:
  // While any worker is awake, pump() is wanted at least this often.
  static constexpr std::chrono::milliseconds tick{1};

  struct Options {
    std::uint64_t seed = 0;                       // for weights; it must differ between domains
    bool restores = false;                        // the attempt starts from a checkpoint
    std::vector<PartToLoad> parts;                // the parts of it that this domain loads, its own first
    std::optional<Duration> checkpoint_interval;  // by default it follows the cost
    bool compares_clocks = false;                 // for the trace

    void load(const PartToLoad& part, bool own) { parts.insert(own ? parts.begin() : parts.end(), part); }
  };

  Agent(Domain& domain, Host& host, const MakeTransport& make_transport, const Options& options);
  ~Agent() override { commands_.free(parts_.context); }

  // Does whatever can be done now.
  void pump();
  // When pump() is next wanted, if the network stays silent and every worker sleeps.
  [[nodiscard]] Instant next_deadline() const;
  [[nodiscard]] const Messenger& messenger() const { return parts_.messenger; }
  // Says what this domain is doing, or waiting for.
  [[nodiscard]] std::string explain() const;
  [[nodiscard]] const Cell* find_linked(const Address& address) {
    const auto hold = restorer_.hold_directory();
    return parts_.directory.find(address);
  }
  // For domain 0: the keeper's word on the checkpoint that it was last offered.
  void checkpoint_settled(Epoch epoch, bool committed) { checkpointer_.settled(epoch, committed); }
  // The attempt is over, and the next will start from checkpoint `base` of this one. Call it at most once.
  void salvage(Epoch base) { checkpointer_.salvage(base); }

 private:
  void on_message(Message& message) override;
  void expect(std::span<const Address> subjects) override { parts_.directory.prefetch(subjects); }
  void on_unreachable(Peer peer) override { parts_.host.unreachable(peer); }
  void make_room(std::size_t bytes) override { parts_.directory.make_room(bytes); }
  void step();
  bool drain_outbox(Instant now);
  void take_commands(Instant now);
  void obey(const Command& command, Instant now);
  void release_last_spawns();
  void resume_held();

  Parts parts_;
  Checkpointer checkpointer_;
  Supervisor supervisor_;
  Restorer restorer_;
  BudgetWatch budget_watch_;
  NetworkWait network_wait_;
  ClockComparison clocks_;
  SharedVector<Command> commands_;
  std::vector<std::uint64_t> last_spawns_;  // how many each worker had kept back by the last tick
  std::vector<Command> chores_;  // taken from the outbox, which counts as filled while any are left
  Instant next_tick_;
  bool reported_failure_ = false;
};

}  // namespace troth::runtime
