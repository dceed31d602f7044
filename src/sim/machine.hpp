// One simulated domain: the real Domain, Workers, Housekeeper and WorkerPools, on simulated threads.
#pragma once

#include "runtime/node/worker_pool.hpp"
#include "sim/keeper.hpp"
#include "sim/network.hpp"
#include "sim/post_office.hpp"

namespace troth::sim {

// What the machines of one attempt share.
struct Surroundings {
  const Settings& settings;
  const runtime::Attempt& attempt;
  Timeline& timeline;
  Network& network;
  Keeper& keeper;
  PostOffice& post_office;
};

class Machine final : private runtime::Signals, private runtime::Host, private runtime::Processor {
 public:
  Machine(const Surroundings& around, runtime::DomainIndex index, std::uint32_t number, std::uint64_t seed,
          const runtime::Housekeeper::Options& options);
  ~Machine() override;

  [[nodiscard]] runtime::Domain& domain() const { return domain_; }
  [[nodiscard]] const runtime::Housekeeper& housekeeper() const { return *housekeeper_; }
  [[nodiscard]] std::span<const std::unique_ptr<runtime::Worker>> workers() const { return workers_; }
  // Whether a thread has stopped in the middle of the runtime's code.
  [[nodiscard]] bool half_way() const { return pools_[0]->is_keeping_house() || process_.preempted != 0; }
  // A worker that spins dozes here, to save steps. This ends that if it would now find something.
  void rouse_spinners();

  void checkpoint_settled(runtime::Epoch epoch, bool committed);
  void salvage(runtime::Epoch base);
  void linger(bool may_park);
  [[nodiscard]] const std::optional<launch::Remnant>& remnant() const { return remnant_; }
  void hear(const launch::LingererNews& news);
  void hear_of_final_cut(bool is_on);
  void group_returned(const launch::GroupResult& result);
  void mail_answered(std::uint32_t serial, bool is_ready);
  void pause_until(Instant time) { process_.paused_until = std::max(process_.paused_until, time); }
  void hang_mount() { process_.has_hung_mount = true; }
  [[nodiscard]] bool has_stuck_thread() const { return process_.has_stuck_thread; }
  // For a while, leaves only `room_bytes` before copies are evicted.
  void squeeze(std::size_t room_bytes, Duration time);
  // For a while, evicts whatever rests, in the place of the disk worker and whatever the budget.
  void chill();
  // Ends the threads of a domain whose job is over, and returns how much of its heap nothing accounts for.
  std::size_t shut_down();

 private:
  void work(std::uint32_t thread);
  void rouse_poller();
  void on_readable();
  void pump_at(Instant time);
  void pump();
  void order(std::function<void(runtime::Housekeeper&)> order);
  Duration lateness() { return dice_.up_to(around_.settings.jitter); }

  void relax(Instant since, Instant until) override;
  void prepare_to_sleep() override { around_.network.take_cpu_time(domain_.index); }
  void back_off() override {
    spend(around_.settings.task_overhead + around_.settings.preemption.longest / 16);
  }
  [[nodiscard]] bool charges_tasks() const override { return true; }
  void charge_task() override;

  void wake_worker(std::uint32_t thread, std::atomic<std::uint32_t>& state) override;
  void wake_agent() override;
  [[nodiscard]] bool can_fence() const override { return true; }

  void finished(const report& result, const runtime::Totals& totals) override {
    around_.keeper.ended({false, result.text, totals});
  }
  void failed(std::string_view error) override {
    if (domain_.may_fit_without_groups()) return groups_failed(error);
    around_.keeper.ended({true, std::string(error)});
  }
  void offer_groups(const std::vector<launch::GroupRequest>& requests) override {
    around_.keeper.offer_groups(requests);
  }
  void groups_failed(std::string_view /*why*/) override { around_.keeper.groups_failed(); }
  void post(const std::vector<launch::MailRequest>& requests) override {
    for (const launch::MailRequest& request : requests) around_.post_office.post(domain_, request);
  }
  void unreachable(runtime::DomainIndex /*peer*/) override { around_.keeper.unreachable(); }
  void diverged(std::string_view evidence) override { around_.keeper.diverged(evidence); }
  void saved_file(runtime::Epoch epoch, const std::string& name, std::uint64_t /*bytes*/) override {
    around_.keeper.copy(domain_.index, epoch, name);
  }
  void saved(runtime::Epoch epoch, const runtime::SavedPart& part) override {
    around_.keeper.saved(domain_.index, epoch, part.files);
  }
  void save_failed(runtime::Epoch epoch, std::string_view /*error*/) override {
    around_.keeper.save_failed(epoch);
  }
  void salvaged(runtime::Epoch /*epoch*/, const runtime::SavedPart& part) override {
    around_.keeper.salvaged(domain_.index, part.files);
  }
  void lingering(const launch::Remnant& remnant) override { remnant_ = remnant; }
  bool park(std::uint32_t worker) override;
  void restore_failed(const std::string& file, std::string_view error) override {
    around_.keeper.restore_failed(file, error);
  }
  void value_lost(std::string_view error) override { around_.keeper.value_lost(error); }
  runtime::Lateness take_lateness(Duration time) override;
  void in_background(std::function<void()> work) override;
  void in_parallel(std::size_t count, const std::function<void(std::size_t)>& work) override;

  const Surroundings around_;
  Dice dice_;
  Process process_;
  memory::Mapping mapping_;
  runtime::Domain& domain_;
  std::vector<std::unique_ptr<runtime::Worker>> workers_;
  std::vector<bool> awake_;  // by thread: it has a thread
  std::unique_ptr<runtime::Housekeeper> housekeeper_;
  std::unique_ptr<runtime::Dataflow> progress_;
  runtime::WorkerPool::Shared shared_;
  std::vector<std::unique_ptr<runtime::WorkerPool>> pools_;      // by node
  std::vector<std::unique_ptr<runtime::WorkerPool::Own>> owns_;  // by thread
  std::unique_ptr<std::optional<runtime::Poller>> poller_;       // the progress thread's
  bool watches_network_ = true;                                  // and whether input wakes it
  std::size_t seen_ready_ = 0;                                   // tasks, when spinners were last roused
  std::uint32_t last_roused_ = 0;
  Instant next_pump_ = Instant::max();
  bool pumping_ = false;
  std::uint32_t overdue_turns_ = 0;
  std::vector<std::function<void(runtime::Housekeeper&)>> orders_;  // the keeper's
  std::optional<launch::Remnant> remnant_;
  bool may_park_ = false;
  Instant probed_to_;  // for lateness
  Instant probes_until_;
  bool squeezed_ = false;
};

}  // namespace troth::sim
