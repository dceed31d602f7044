// One simulated domain: the real Domain, Workers and Agent, driven as node/worker_pool.cpp drives them.
#pragma once

#include "runtime/node/agent.hpp"
#include "sim/keeper.hpp"
#include "sim/network.hpp"

namespace troth::sim {

// What the machines of one attempt share.
struct Surroundings {
  const Settings& settings;
  const runtime::Attempt& attempt;
  Timeline& timeline;
  Network& network;
  Keeper& keeper;
};

class Machine final : private runtime::Signals, private runtime::Host {
 public:
  Machine(const Surroundings& around, runtime::DomainIndex index, std::uint32_t number, std::uint64_t seed,
          const runtime::Agent::Options& options);
  ~Machine() override;

  [[nodiscard]] runtime::Domain& domain() const { return domain_; }
  [[nodiscard]] const runtime::Agent& agent() const { return *agent_; }
  [[nodiscard]] std::span<const std::unique_ptr<runtime::Worker>> workers() const { return workers_; }
  // Whether a thread has stopped in the middle of the runtime's code.
  [[nodiscard]] bool half_way() const { return pumping_ || process_.preempted != 0; }

  void checkpoint_settled(runtime::Epoch epoch, bool committed);
  void salvage(runtime::Epoch base);
  void pause_until(Instant time) { process_.paused_until = std::max(process_.paused_until, time); }
  // For a while, leaves only `room_bytes` before copies are evicted.
  void squeeze(std::size_t room_bytes, Duration time);
  // Ends the threads of a domain whose job is over, and returns how much of its heap nothing accounts for.
  std::size_t shut_down();

 private:
  void work(std::uint32_t thread);
  runtime::Task* search(runtime::Worker& worker, std::uint32_t thread);
  void add_poller(runtime::Dataflow& flow, bool has_sockets);
  void use_network(std::uint32_t thread, bool idle);
  Duration network_cpu();
  void pump_at(Instant time);
  void pump();
  Duration lateness() { return dice_.up_to(around_.settings.jitter); }

  void wake_worker(std::uint32_t thread, std::atomic<std::uint32_t>& state) override;
  void wake_agent() override;

  void finished(const report& result, const runtime::Totals& totals) override {
    around_.keeper.ended({false, result.text, totals});
  }
  void failed(std::string_view error) override { around_.keeper.ended({true, std::string(error)}); }
  void unreachable(runtime::DomainIndex /*peer*/) override { around_.keeper.unreachable(); }
  void saved(runtime::Epoch epoch, const runtime::SavedPart& part) override {
    around_.keeper.saved(domain_.index, epoch, part.files);
  }
  void save_failed(runtime::Epoch epoch, std::string_view /*error*/) override {
    around_.keeper.save_failed(epoch);
  }
  void salvaged(runtime::Epoch /*epoch*/, const runtime::SavedPart& part) override {
    around_.keeper.salvaged(domain_.index, part.files);
  }
  void restore_failed(const std::string& file, std::string_view error) override {
    around_.keeper.restore_failed(file, error);
  }
  void in_background(std::function<void()> work) override;
  void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) override;

  const Surroundings around_;
  Dice dice_;
  Process process_;
  memory::Mapping mapping_;
  runtime::Domain& domain_;
  std::vector<std::unique_ptr<runtime::Worker>> workers_;
  std::vector<bool> awake_;  // by thread: it has a thread
  std::unique_ptr<runtime::Agent> agent_;
  std::unique_ptr<runtime::Dataflow> progress_;
  std::vector<std::unique_ptr<std::optional<runtime::Poller>>>
      pollers_;  // each worker's, and then that thread's
  Instant next_pump_ = Instant::max();
  bool pumping_ = false;
  std::vector<std::pair<runtime::Epoch, bool>> verdicts_;
  std::optional<runtime::Epoch> salvage_base_;
  bool squeezed_ = false;
};

}  // namespace troth::sim
