// Holds a domain's posted tasks until the keeper has answered; see task/letters.hpp.
//
// Invariant: nothing enters a job that has been found quiet, except through the housekeeper of domain 0. A
// domain with a request under way is not idle, and only domain 0 waits for messages that are yet to be sent.
#pragma once

#include <map>

#include "runtime/job/host.hpp"
#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

class Mail {
 public:
  Mail(Dataflow& flow, Host& host) : flow_(flow), outbox_(flow.domain().outbox), host_(host) {}

  void tend();
  // The keeper's answers.
  void ready(std::uint32_t serial);
  void unsent(std::uint32_t serial) { unsent_.insert(asked_.extract(serial)); }

  [[nodiscard]] bool is_under_way() const { return !asked_.empty() || outbox_.has_tasks.load(); }
  [[nodiscard]] std::size_t unsent_messages() const { return unsent_.size(); }
  // Why one of the job's files will never be emitted, or "".
  [[nodiscard]] const std::string& failure() const { return failure_; }
  // Ends the wait for those that nobody can read, or for `all`, and returns whether there were any.
  // Requires: a quiet job.
  bool drop_unwanted(bool all);

 private:
  Dataflow& flow_;
  Outbox& outbox_;
  Host& host_;
  std::map<std::uint32_t, Task*> asked_;  // this and the next by serial
  std::map<std::uint32_t, Task*> unsent_;
  std::string failure_;
  bool has_failed_ = false;
};

}  // namespace troth::runtime
