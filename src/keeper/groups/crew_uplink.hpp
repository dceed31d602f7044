// A machine's end of the link by which its job's dispatcher reaches it. If it is a foreman, this also passes
// on the messages of those that are seated under it. For the loop's thread only.
#pragma once

#include "keeper/groups/crew_links.hpp"

namespace troth::keeper {

class CrewUplink {
 public:
  CrewUplink(Machine& machine, Attempt::Addresses address_of);
  ~CrewUplink() { drop(); }
  CrewUplink(const CrewUplink&) = delete;
  CrewUplink& operator=(const CrewUplink&) = delete;
  CrewUplink(CrewUplink&&) = delete;
  CrewUplink& operator=(CrewUplink&&) = delete;

  // Returns false for a call that has an earlier attempt or seat than the last.
  [[nodiscard]] bool admit(const std::shared_ptr<Connection>& caller, const Json& request);
  // Closes the link, and refuses that seat from now on. Returns false as admit() would.
  [[nodiscard]] bool dismiss(const Dismissal& dismissal);
  // Returns whether it has orders that this machine is to follow.
  [[nodiscard]] bool hear(const std::shared_ptr<Connection>& caller, const Json& message);
  // A foreman keeps a routine one until its next tick.
  void send(const HandReport& report, bool is_first, bool is_routine);
  void tick();

  // Addresses. A machine that the dispatcher calls itself has "" for its foreman.
  [[nodiscard]] const std::string& dispatcher() const { return dispatcher_; }
  [[nodiscard]] const std::string& foreman() const { return foreman_; }

 private:
  void pass_up(Json& report);
  void flush();
  void drop();

  Machine& machine_;
  const Attempt::Addresses address_of_;
  std::shared_ptr<Connection> caller_;
  Stamp turn_;  // the caller's attempt and serial
  std::string dispatcher_;
  std::string foreman_;
  Json unsent_ = Json::array();
  Deferred flusher_;
  std::optional<CrewLinks> gang_;
};

}  // namespace troth::keeper
