// Takes checkpoints: three waves, led by domain 0. `arm` makes every domain keep what the cut will need.
// `drain` opens the next epoch, and repeats until every segment, task and set of the old one has ended or
// landed. `save` writes each domain's part. The keepers then copy the parts and commit them.
//
// For a *final cut*, every domain is paused and domain 0 cuts as soon as it can, so that the checkpoint has
// all the work of the attempt.
//
// When an attempt is over, a domain may *salvage* its work: take the same three steps alone. That needs it to
// have sent and received no counted message from when it was armed for the last committed checkpoint until
// its own cut has drained. All that it did meanwhile is then unknown to the others, and nothing that they did
// is known to it, so the new part fits theirs, whether or not they are salvaged too.
#pragma once

#include "runtime/checkpoint/archive.hpp"
#include "runtime/checkpoint/cut_policy.hpp"
#include "runtime/job/conductor.hpp"
#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"
#include "runtime/place/balancer.hpp"
#include "runtime/promise/claims.hpp"
#include "runtime/promise/messenger.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

class Checkpointer final : public Checkpoints {
 public:
  Checkpointer(Worker& context, Host& host, Messenger& messenger, Claims& claims, Balancer& balancer,
               Waves& waves, std::optional<Duration> fixed_interval);

  Archive& archive() { return archive_; }
  [[nodiscard]] Stage stage() const override;
  void cancel() override { cancelled_.store(true); }
  void give_up() override;
  void salvage(Epoch base);
  // In domain 0, returns the least epoch that a cut which begins from now on can have.
  Epoch pause(bool paused);

  // For domain 0.
  void start();
  void put_off(Instant until) override { not_before_ = until; }
  // Cuts as soon as the last is settled, unless that has failed.
  void hurry() { is_hurried_ = true; }
  void expect(const CutOutlook& outlook);
  void settled(Epoch epoch, bool committed);
  void tend(Instant now);
  [[nodiscard]] Instant next_deadline() const;

 private:
  struct Outcome {
    SavedPart part;
    OpenedLibraries libraries;
    std::string error;
    Duration cost{};  // that a longer interval would have saved
  };

  enum class Salvage : std::uint8_t { unasked, waiting, draining, saving, over };

  [[nodiscard]] std::uint64_t dealings() const;
  [[nodiscard]] bool has_dealt() const;
  [[nodiscard]] Instant next_cut() const;
  [[nodiscard]] bool is_unaffordable() const;
  [[nodiscard]] bool is_in_the_way() const;
  void expect_pause();
  void tend_pause(Instant now);
  void tend_salvage();
  void end_salvage(const SavedPart& part);
  void arm(Epoch epoch, bool last_committed);
  void advance();
  bool passes(WorkerState& thread);
  std::optional<Answer> when_drained();
  void save(bool wanted);
  Outcome write_part(bool wanted, Manifest manifest);
  [[nodiscard]] Duration cost_of_keeping(std::uint64_t bytes, Duration writing) const;
  // What the job pays for that work, on each core.
  [[nodiscard]] Duration price_of(Duration work) const;
  std::optional<Answer> when_saved();
  void drain();
  void schedule();

  Domain& domain_;
  Worker& context_;
  Host& host_;
  Messenger& messenger_;
  Claims& claims_;
  Balancer& balancer_;
  Waves& waves_;
  Archive archive_;
  std::atomic<bool> saving_{false};
  std::atomic<bool> cancelled_{false};
  Epoch epoch_ = 0;  // that is being saved
  Outcome outcome_;
  Instant advanced_at_;
  bool has_passed_task_ = false;  // since then
  Instant gives_up_at_ = Instant::max();

  std::optional<Epoch> final_epoch_;  // while it is paused
  Instant pause_lapses_at_ = Instant::max();
  bool has_lapsed_ = false;  // during this cut
  unsigned lapses_ = 0;      // during this pause

  std::uint64_t dealings_at_arm_ = 0;
  Epoch quiet_since_ = 0;  // they have been the same at every arming from this one on
  Salvage salvage_ = Salvage::unasked;
  Epoch salvage_base_ = 0;

  // Domain 0's.
  const std::optional<Duration> fixed_interval_;
  Instant next_ = Instant::max();
  Instant not_before_;
  Instant cut_at_;
  Duration last_cost_{};
  CutOutlook outlook_;
  std::uint64_t work_at_cut_ = 0;
  bool wave_done_ = true;
  bool is_hurried_ = false;
  std::optional<bool> committed_ = true;
};

}  // namespace troth::runtime
