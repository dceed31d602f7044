// Follows the machines as they change, in a job that places tasks on several.
//
// A few times a second a wave gathers each domain's round trips, task times, load and memory. Domain 0 gives
// them to a MachineChoice, and the next wave carries its table of declined shares to every domain's
// PeerLoads. Domains may briefly hold different tables, which costs some trips and nothing else.
#pragma once

#include "runtime/job/waves.hpp"
#include "runtime/task/machine_choice.hpp"
#include "runtime/task/round_trips.hpp"

namespace troth::runtime {

class MachineSurvey {
 public:
  MachineSurvey(Domain& domain, Messenger& messenger, Waves& waves);

  void tend(Instant now);
  // For domain 0, once the job has its result.
  void stop() {
    choice_.reset();
    next_wave_ = Instant::max();
  }
  [[nodiscard]] Instant next_deadline() const { return std::min(next_wave_, round_trips_.next_deadline()); }
  void on_message(Message& message) { round_trips_.on_message(message); }

 private:
  // The growth of a tally, in which the past fades.
  struct Recent {
    std::int64_t seen = 0;
    double sum = 0;

    void advance(std::int64_t total, double fade) {
      sum = fade * sum + static_cast<double>(total - std::exchange(seen, total));
    }
  };

  void ask();
  void on_question(const Words& question);
  [[nodiscard]] Answer own_answer();
  void on_answer(const Answer& answer);

  Domain& domain_;
  Waves& waves_;
  RoundTrips round_trips_;
  const Duration interval_;
  Instant measured_at_;
  Recent time_;
  Recent busy_;
  Recent long_tasks_;
  Recent long_task_time_;

  // Only for domain 0.
  std::optional<MachineChoice> choice_;
  Instant next_wave_ = Instant::max();
  bool probing_ = true;
  bool has_news_ = false;  // the table has changed since the last wave
};

}  // namespace troth::runtime
