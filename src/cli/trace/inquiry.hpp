// Puts the questions of launch/launch.hpp to the domains of a running job.
#pragma once

#include <set>

#include "cli/client.hpp"
#include "control/findings.hpp"

namespace troth::cli {

// Where a wait leads, by way of each promise's setter and the first promise that the setter waits for.
struct Trail {
  enum class End : std::uint8_t {
    task,        // `last` has a setter that waits for no promise
    cycle,       // `cycle` has some of its steps
    set,         // `next` is set somewhere, but was not where `last` waits for it
    lost,        // nobody who answered has the setter of `next`
    unfinished,  // time ran out at `next`
  };
  End end = End::unfinished;
  std::string start;
  std::size_t tasks = 0;
  Json last;              // a step, or null if there was none
  Json next;              // a promise
  std::vector<Json> own;  // the last few steps whose promises the program made
  std::vector<Json> cycle;
};

class Inquiry {
 public:
  // `group` is as in keeper/monitor/why_query.hpp.
  Inquiry(Client& client, std::string job, std::string group, Duration patience = std::chrono::seconds(5));

  // The question goes down the keepers' tree, from the coordinator.
  keeper::Findings ask_all(const Json& question);
  // Takes the first step of several trails with one question.
  void look_up(const Names& promises);
  Trail follow(const std::string& promise, Instant deadline);

  [[nodiscard]] bool is_of_group() const { return !group_.empty(); }
  // What went wrong so far, by machine.
  [[nodiscard]] const std::map<std::string, std::string>& silent() const { return silent_; }
  [[nodiscard]] const std::set<std::string>& late_keepers() const { return late_; }
  // Whether an attempt has begun or ended since the first question, so that the answers do not fit together.
  [[nodiscard]] bool is_outdated() const { return tokens_.size() > 1; }

 private:
  [[nodiscard]] keeper::Timeout patience() const;
  [[nodiscard]] Json request_for(const Json& question) const;
  keeper::Findings note(const Json& reply);
  Json ask_home(const Json& promise);
  Json find_setter(Json& promise);

  Client& client_;
  const std::string job_;
  const std::string group_;
  const Instant deadline_;
  std::map<std::string, Json> looked_up_;
  std::map<std::string, std::unique_ptr<keeper::Connection>> connections_;
  std::map<std::string, std::string> silent_;
  std::set<std::string> late_;
  std::set<std::string> tokens_;
};

// Where a running job's time has gone so far. None if it has groups, or does not answer within a second.
Names diagnose_running(Client& client, const Json& job);

}  // namespace troth::cli
