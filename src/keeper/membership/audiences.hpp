// Who is to hear of each job, and what they have yet to be told. Only the coordinator has this.
//
// A job's audience is every machine that one of its entries has named, or that reports a stake in it.
// *Deputies* hear of every job, since the next coordinator is likely to be one of them.
#pragma once

#include <set>

#include "keeper/membership/job_boards.hpp"

namespace troth::keeper {

struct Dispatch {
  Names to;
  JobNews news;
};

class Audiences {
 public:
  void note_change(const std::string& job, const std::string& key) { unsent_[job].keys.insert(key); }
  // Returns whether it is new there.
  bool add(const std::string& job, const std::string& machine);
  // The machine is reached by a new way, and may have missed anything.
  void note_arrival(const std::string& machine, const JobBoards& boards);
  void set_deputies(const Names& machines, const JobBoards& boards);
  [[nodiscard]] const std::set<std::string>& deputies() const { return deputies_; }

  // Deputies get orders at once, signals only at a `briefing`, and no layouts.
  [[nodiscard]] std::vector<Dispatch> take_due(const JobBoards& boards, bool briefing);

 private:
  struct Unsent {
    std::set<std::string> keys;
    std::set<std::string> newcomers;
  };

  std::map<std::string, std::set<std::string>> audiences_;  // by job
  std::map<std::string, std::set<std::string>> jobs_of_;    // the same, by machine
  std::set<std::string> deputies_;
  std::map<std::string, Unsent> unsent_;
  std::set<std::string> signalled_;  // jobs, since the last briefing
};

}  // namespace troth::keeper
