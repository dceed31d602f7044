// Finds the exceptions that no task of any domain caught.
//
// A *round* takes catches to the domains that threw: one wave gathers them, and a second hands them out and
// sums the ledgers. There is one at the end of the job, and one whenever a domain has many catches to pass
// on.
#pragma once

#include "runtime/job/host.hpp"
#include "runtime/job/waves.hpp"

namespace troth::runtime {

class ErrorRounds {
 public:
  // `context` is the agent's, and so are all calls.
  ErrorRounds(ThreadContext& context, Messenger& messenger, Waves& waves);
  ErrorRounds(const ErrorRounds&) = delete;
  ErrorRounds& operator=(const ErrorRounds&) = delete;

  // Asks domain 0 for a round, if this domain needs one.
  void tend();
  // These two are for domain 0. The second requires that no task can run.
  void start_round();
  void find_unread(std::function<void(UnreadErrors)> done);

 private:
  void hand_out(const Words& catches, const std::function<void(UnreadErrors)>& done);
  [[nodiscard]] UnreadErrors unread_in(const Answer& ledgers) const;

  ThreadContext& context_;
  ErrorLedger& ledger_;
  Messenger& messenger_;
  Waves& waves_;
  bool has_asked_ = false;    // since its catches were last gathered
  std::int64_t settled_ = 0;  // of the catches that were last handed out

  bool is_in_round_ = false;
  bool wants_round_ = false;
  std::int64_t unmatched_catches_ = 0;  // of errors that no ledger had
  std::function<void(UnreadErrors)> done_;
};

}  // namespace troth::runtime
