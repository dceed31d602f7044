// A keeper's part in `troth why`: it puts a question to the domains of a job. For the loop's thread only.
//
// A request is {job, what, patience_ms, silent, late}, and its reply is Findings. The last two keys have the
// names from earlier Findings, so that the same machines are not waited for again. A trail's `next` gains its
// home's "keeper": {machine, address}.
//
// The trunk is asked, unless the request has a "group": the token of one's attempt, or every_group.
#pragma once

#include "control/findings.hpp"
#include "keeper/membership/tree_query.hpp"
#include "keeper/supervisor/supervisor.hpp"

namespace troth::keeper {

class WhyQuery {
 public:
  WhyQuery(Machine& machine, Tree& tree, Supervisor& supervisor);

  // Asks only this machine's domains.
  void ask_here(const Json& request, const std::function<void(Json)>& reply);
  // Requires: this keeper is the coordinator. The reply also has "tokens": those of the job's order before
  // and after the asking.
  void ask_all(const Json& request, const std::function<void(Json)>& reply);

 private:
  void ask_domains(const Json& request, Timeout patience, const TreeQuery<Findings>::Then& then);
  [[nodiscard]] std::string token_of(const std::string& job) const;
  void add_homes(Findings& findings, const Attempt& attempt) const;
  void note_late(Findings& findings, const std::set<std::string>& children) const;
  void check_against_order(Findings& findings, const std::string& job) const;

  const std::string name_;
  Tree& tree_;
  Supervisor& supervisor_;
  TreeQuery<Findings> query_;
};

}  // namespace troth::keeper
