// Follows the machines as they change, in a job whose tasks are placed on several, by it or by the runtime.
//
// A few times a second a wave gathers each domain's lateness, round trips, task times, load and memory, and
// its proposed bindings. Domain 0 gives the figures to a MachineChoice. The next wave carries the verdicts on
// the bindings to every domain, and then the tiers' seats and the declined shares. Domains may briefly hold
// different tables, which costs some trips and nothing else.
#pragma once

#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"
#include "runtime/place/machine_choice.hpp"
#include "runtime/place/round_trips.hpp"

namespace troth::runtime {

class MachineSurvey {
 public:
  MachineSurvey(Domain& domain, Host& host, Messenger& messenger, Waves& waves, bool restores);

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
  [[nodiscard]] MachineReport own_report();
  [[nodiscard]] Answer own_answer();
  void on_answer(const Answer& answer);
  // How many places that are due later are bound to each domain.
  [[nodiscard]] std::vector<std::uint32_t> later_places() const;
  void choose(std::span<const MachineReport> reports, const Answer& answer);

  Domain& domain_;
  Host& host_;
  Waves& waves_;
  RoundTrips round_trips_;
  const Duration interval_;
  Instant measured_at_;
  Lateness lateness_;     // since the last report
  bool reports_ = false;  // to the present wave
  Recent time_;
  Recent busy_;
  Recent long_tasks_;
  Recent long_task_time_;

  // Only for domain 0.
  std::optional<MachineChoice> choice_;
  Instant next_wave_ = Instant::max();
  Instant next_reports_;
  std::vector<Binding> verdicts_;  // since the last wave
  int surveys_to_rebind_;
  bool resumes_;          // the first choice after a restore is still to come
  bool rebinds_ = false;  // with the next wave
  bool probing_ = true;
  Habits habits_;
  bool has_news_ = false;  // the choice has changed since the last wave
};

}  // namespace troth::runtime
