// Makes this machine do what the board says, and reports how that stands. For the loop's thread only.
#pragma once

#include "keeper/groups/job_groups.hpp"

namespace troth::keeper {

class Supervisor {
 public:
  Supervisor(Machine& machine, Tree& tree);

  void on_board(const Names& changed_keys);
  void tick();
  // This keeper will stop within that time.
  void report_notice(Duration grace);
  // This machine has been given a checkpoint of that job, which is to go when the job ends.
  void note_stake(const std::string& job) {
    if (stakes_.insert(job).second) reporter_.request();
    if (has_board_) follow(job);
  }
  [[nodiscard]] bool has_stakes() const { return !stakes_.empty(); }
  // Null unless this machine is in that attempt.
  [[nodiscard]] const JobGroups* groups_of(const std::string& job, const std::string& token) const {
    return jobs_.contains(job) && jobs_.at(job).token == token ? jobs_.at(job).groups.get() : nullptr;
  }
  // From a server thread: answers a dispatcher's "crew", and serves it until it goes.
  void serve_dispatcher(const std::shared_ptr<Connection>& connection, const Json& request);
  // Null if this machine has no share in it.
  [[nodiscard]] Attempt* attempt_of(const std::string& job);
  [[nodiscard]] Activity activity() const;

 private:
  struct Job {
    std::string token;
    std::string identity;     // of the nodes that it last started here
    std::string last_boot;    // in its order
    bool is_working = false;  // in its order, and not just a spare
    std::set<std::string> blobs;
    std::unique_ptr<Lingerers> lingerers;
    std::unique_ptr<Attempt> share;
    std::unique_ptr<Attempt> salvaging;  // the last share, which the next must wait for
    std::unique_ptr<JobGroups> groups;
  };

  [[nodiscard]] JobGroups* find_groups(const std::string& id) const;
  void follow(const std::string& id);
  void note_committed(const std::string& id, const Checkpoint& checkpoint);
  void retire(const std::string& id, const Checkpoint& restore);
  void begin(Job& job, Order order);
  void follow_spare(Job& job, Order order);
  void stop_displaced_lingerers();
  void send_report();
  void send_tallies(bool urgent);
  void scrub();
  void store_acquaintances();

  Machine& machine_;
  Tree& tree_;
  std::map<std::string, Job> jobs_;
  Report report_;
  Deferred reporter_;
  std::set<std::string> stakes_;  // as in Report
  bool has_board_ = false;
  SerialQueue scrubber_;
  bool scrubbing_ = false;
  bool is_storing_acquaintances_ = false;
  unsigned ticks_ = 0;
};

}  // namespace troth::keeper
