// The process that leads one domain, and the keeper's end of its control socket. For the loop's thread only.
#pragma once

#include <map>
#include <set>

#include "control/loop.hpp"
#include "folder/families.hpp"

namespace troth::keeper {

class DomainProcess;

// Every process group that the keeper has started and not yet reaped.
class ProcessGroups {
 public:
  explicit ProcessGroups(const fs::path& dir) : home_(take_over_families(dir)) {}

  [[nodiscard]] rlim_t home() const { return home_; }
  // If it throws, the group has been reaped.
  void add(int leader);
  // Kills what is left of a group, waits for its leader, and returns the leader's status.
  int reap(int leader);
  // Does nothing if the group has been reaped, since its id may belong to another by then.
  void kill(int leader);
  void end_all();
  [[nodiscard]] std::vector<int> leaders();
  // These two are for the loop's thread. See runtime/guest/notice.hpp.
  void give_notice();
  [[nodiscard]] bool has_notice() const { return has_notice_; }

 private:
  friend DomainProcess;

  rlim_t home_;
  bool has_notice_ = false;
  std::set<const DomainProcess*> domains_;
  std::mutex mutex_;
  std::map<int, Tether> leaders_;
  SerialQueue reaper_;
};

struct Started {
  int pid = 0;
  Descriptor control;
  Descriptor exit;  // readable once it has exited
};

class DomainProcess {
 public:
  struct Events {
    std::function<void(const Json&)> on_message;
    std::function<void(int status)> on_exit;  // after its last message
  };

  DomainProcess(Loop& loop, ProcessGroups& groups, Started started, Events events);
  // Kills the domain. No event follows.
  ~DomainProcess();
  DomainProcess(const DomainProcess&) = delete;
  DomainProcess& operator=(const DomainProcess&) = delete;
  DomainProcess(DomainProcess&&) = delete;
  DomainProcess& operator=(DomainProcess&&) = delete;

  void send(const Json& message) const;
  // Not from within an event.
  void redirect(Events events) const;
  // Its exit is still an event.
  void kill() const { groups_.kill(pid_); }

 private:
  struct State;
  ProcessGroups& groups_;
  int pid_;
  std::shared_ptr<State> state_;
};

}  // namespace troth::keeper
