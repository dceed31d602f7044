// Starts the job and finds its end. Domain 0 decides; the others only answer.
//
// The job is *quiet* when two waves in a row find every domain idle and the same number of messages sent and
// received: nothing runs, and nothing can start. A quiet job has ended, stalled for memory or deadlocked,
// unless it waits for groups or messages.
#pragma once

#include "runtime/job/aftermath.hpp"
#include "runtime/job/group_run.hpp"
#include "runtime/job/groups.hpp"
#include "runtime/job/host.hpp"
#include "runtime/job/mail.hpp"
#include "runtime/job/result_writer.hpp"
#include "runtime/job/stall_breaker.hpp"
#include "runtime/job/unread_errors.hpp"
#include "runtime/job/waves.hpp"
#include "runtime/place/balancer.hpp"
#include "runtime/promise/claims.hpp"
#include "runtime/promise/exchange.hpp"
#include "runtime/promise/messenger.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

// Describes, a line each, the promises that this domain's tasks wait for. Requires: no worker is running.
std::string unset_promises(const Domain& domain);

// What the conductor needs of a domain's checkpoints.
class Checkpoints {
 public:
  enum class Stage : std::uint8_t { none, draining, saving };

  virtual ~Checkpoints() = default;
  [[nodiscard]] virtual Stage stage() const = 0;
  // The job's last task has ended, so a checkpoint is no longer worth finishing.
  virtual void cancel() = 0;
  // Frees what is being kept for a cut that has not drained, which then fails.
  virtual void give_up() = 0;
  // For domain 0: the next checkpoint starts no sooner than this.
  virtual void put_off(Instant until) = 0;
};

class Conductor {
 public:
  Conductor(Worker& context, Host& host, Messenger& messenger, Claims& claims, Exchange& exchange,
            Balancer& balancer, Waves& waves, Checkpoints& checkpoints);
  ~Conductor();
  Conductor(const Conductor&) = delete;
  Conductor& operator=(const Conductor&) = delete;

  // For domain 0: holds on to the result, which makes it part of every checkpoint.
  void hold_root();
  void spawn_root();
  void start(std::uint64_t restored_tasks);

  // One at a time. The job fails if two domains have opened different copies of a library. Otherwise `then`
  // is called.
  void look_for_driver(const std::vector<Address>& results, std::function<void(DriverCensus)> then);

  void tend(Instant now);
  ErrorRounds& error_rounds() { return error_rounds_; }
  Sweeper& sweeper() { return sweeper_; }
  Groups& groups() { return groups_; }
  Mail& mail() { return mail_; }
  [[nodiscard]] Instant next_deadline() const {
    return std::min({next_wave_, next_look_, stall_breaker_.next_deadline(),
                     asks_if_busy_ ? Instant::max() : groups_.patient_until()});
  }
  [[nodiscard]] bool has_started() const { return started_; }
  [[nodiscard]] bool finishing() const { return result_ != nullptr || is_writing(); }

 private:
  [[nodiscard]] bool is_group() const { return domain_.attempt.kind == Attempt::Kind::group; }
  [[nodiscard]] bool is_writing() const { return writer_.has_started() || ending_.has_values(); }
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool keeps_futures_from_readers() const;
  void let_trials_be_judged(Instant now);
  std::optional<Answer> when_idle();
  [[nodiscard]] Answer work() const;
  void look_for_work(std::optional<Answer> before);
  Answer totals();
  void on_idle(const Answer& answer);
  void on_quiet(const Answer& answer);
  bool awaits_driver(std::uint64_t stuck);
  void await_messages(const Answer& quiet);
  void report_deadlock(std::uint64_t stuck);
  void start_writing();
  void drop_result();
  void finish(const UnreadErrors& unread);

  Domain& domain_;
  Worker& context_;
  Host& host_;
  Messenger& messenger_;
  Claims& claims_;
  Exchange& exchange_;
  Balancer& balancer_;
  Waves& waves_;
  Checkpoints& checkpoints_;
  StallBreaker stall_breaker_;
  ResultWriter writer_;
  ErrorRounds error_rounds_;
  Sweeper sweeper_{context_};
  Groups groups_{context_, host_, waves_};
  GroupEnding ending_{context_, host_};
  Mail mail_{context_, host_};
  Aftermath aftermath_{domain_};
  std::uint32_t waves_for_messages_ = 0;
  Duration path_{};
  Cell* root_ = nullptr;
  Parcel* result_ = nullptr;
  std::uint64_t restored_tasks_ = 0;
  bool started_ = false;
  bool asks_if_busy_ = false;
  bool awaits_frees_ = false;  // the last pieces were dropped after the present waves began
  Instant started_at_;
  Instant result_at_;
  std::uint64_t quiet_waves_ = 0;
  Instant next_look_for_trials_ = Instant::max();
  Instant next_look_ = Instant::max();  // for tasks that have outlasted the root's value
  Instant next_wave_ = Instant::max();
  std::optional<std::uint64_t> balanced_at_;  // the count of messages, if the last wave found none in flight
};

}  // namespace troth::runtime
