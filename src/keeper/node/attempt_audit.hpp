// Any machine of an attempt may have computed a part of an emitted file or of a group's arguments. So before
// those leave the attempt, every machine checks its program and lists its libraries, as for a result. The
// question passes down a tree of the working machines, and those who ask at about the same time share a
// round. For the loop's thread only.
#pragma once

#include "keeper/machine/machine.hpp"
#include "launch/library_copies.hpp"

namespace troth::keeper {

class AttemptAudit {
 public:
  // None if some machine is not sound, or has not answered.
  using Outcome = std::optional<launch::LibraryCopies>;
  using Then = std::function<void(const Outcome&)>;
  using Check = std::function<void(const Then&)>;

  // `check_here` audits this machine alone. `order` and `address_of` must outlast this.
  AttemptAudit(Machine& machine, const Order& order, std::size_t position,
               const std::function<std::string(const std::string&)>& address_of, Check check_here);
  ~AttemptAudit();
  AttemptAudit(const AttemptAudit&) = delete;
  AttemptAudit& operator=(const AttemptAudit&) = delete;
  AttemptAudit(AttemptAudit&&) = delete;
  AttemptAudit& operator=(AttemptAudit&&) = delete;

  // Calls back, in order, once all the machines have passed an audit that began after this call. A machine
  // that fails one has the attempt stopped.
  void await_all(std::function<void(const launch::LibraryCopies&)> then);

  // From a server thread: the request "audit" {token}, for this machine and those below it. The answer is
  // {libraries} if all have passed.
  [[nodiscard]] static Json serve(Machine& machine, const Json& request);

 private:
  // Whoever comes during a round waits for the next.
  struct Rounds {
    Check check;
    std::vector<Then> waiting{};
    bool is_busy = false;

    void join(Then then);
    void begin();
  };

  void check_subtree(const Then& then);
  void check_until_all_pass(const Then& then);
  void ask(std::size_t position, const Then& then);

  Machine& machine_;
  const Order& order_;
  const std::size_t position_;
  const std::function<std::string(const std::string&)>& address_of_;
  const Check check_here_;
  Lifetime lifetime_;
  Rounds subtree_{std::bind_front(&AttemptAudit::check_subtree, this)};
  Rounds all_{std::bind_front(&AttemptAudit::check_until_all_pass, this)};
};

}  // namespace troth::keeper
