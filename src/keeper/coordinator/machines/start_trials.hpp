// Finds out whether a job can start without the machines that retire. A licence, a library or a kind of
// processor may be on those alone. The evidence is an attempt, or else a trial start; see trial_start.hpp.
// For the loop's thread only.
#pragma once

#include "keeper/coordinator/attempts/job.hpp"
#include "keeper/coordinator/machines/account.hpp"

namespace troth::keeper {

class StartTrials {
 public:
  explicit StartTrials(Leadership& leadership)
      : leadership_(leadership), lifetime_(leadership.machine.loop) {}

  // Begins a trial too, if one is due.
  void list_need(const Job& job, Account& account);

 private:
  struct Findings {
    std::set<std::string> able;
    std::set<std::string> unable;
    std::set<std::string> tried;  // in this round
    std::string problem;
    Duration patience = std::chrono::minutes(1);  // with main()
    Duration rest = std::chrono::seconds(1);      // between rounds
    Instant next_round;
    bool is_trying = false;
  };

  void note_attempt(const Job& job, Findings& findings) const;
  // Returns "" if none is due.
  [[nodiscard]] std::string choose_machine(const Account& account, Findings& findings) const;
  void try_on(const std::string& machine, const Job& job, Findings& findings);

  Leadership& leadership_;
  Lifetime lifetime_;
  std::map<std::string, Findings> findings_;  // by life and identity
  unsigned trials_ = 0;                       // under way
};

}  // namespace troth::keeper
