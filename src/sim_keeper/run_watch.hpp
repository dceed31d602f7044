// The Monitor's account of attempts: where they run, and what they have saved.
#pragma once

#include "sim_keeper/machine.hpp"

namespace troth::keeper::simulated {

class RunWatch {
 public:
  explicit RunWatch(const Machines& machines) : machines_(machines) {}

  // The current process has become the coordinator.
  void on_reign(const Json& board);
  void on_presence(const std::string& machine, bool is_given_up);
  // The machine has a fault, for that long from now.
  void on_fault(const Machine& machine, Duration time = {});

  // `began` is when the keeper got the order.
  void on_start(const Process& keeper, const Order& order, Instant began);
  void on_stop(const Process& keeper, const Order& order);
  void on_resume(const std::string& life) { holds_.erase(life); }
  // A task of that attempt goes on. Returns its name.
  [[nodiscard]] std::uint64_t on_linger(const Process& keeper, const Order& order, Instant began);
  void on_lingerers_end(std::uint64_t name) { lingerers_.at(name).runs = false; }
  // As on_start().
  void check_lingerers(const Process& keeper, const Order& order, Instant began, const Layout& layout) const;

  void on_part(const Machine& machine, const Part& part);
  [[nodiscard]] Work work_at(const Checkpoint& checkpoint) const { return saved_.at(checkpoint).work; }

 protected:
  void forbid_attempts_after(const std::string& life, std::uint32_t attempts) {
    holds_[life] = last_holds_[life] = attempts;
  }
  void forget_holds() { holds_ = last_holds_ = {}; }
  void on_lost_parts(const Machine& machine);
  [[nodiscard]] bool is_lone(const Checkpoint& cut) const { return lone_.contains(cut.token); }
  void check_commit(const Checkpoint& checkpoint) const;
  void check_young(const Checkpoint& cut) const;
  void check_start_from(const Order& order, const Checkpoint& cut) const;
  void check_parts_without(const Machine& leaver, const JobRecord& job) const;

 private:
  struct Runner {
    const Process* keeper;
    Instant began;
  };
  struct Lingerer {
    Runner runner{};
    std::string life;
    std::string timeline;
    std::uint32_t attempt = 0;
    bool runs = false;
  };
  struct Saved {
    Work work;
    std::map<std::uint32_t, std::set<std::string>> holders;  // that each part has ever had
    bool has_lost_any = false;                               // to a fault
  };

  [[nodiscard]] bool was_given_up(const Runner& runner) const;
  [[nodiscard]] Names holders_of(const std::string& job, const Checkpoint& checkpoint,
                                 std::uint32_t part) const;

  const Machines& machines_;
  const Process* coordinator_ = nullptr;           // the latest
  std::map<std::string, Instant> given_up_until_;  // by machine
  std::map<std::string, Instant> troubled_until_;
  std::map<std::string, std::map<std::string, std::vector<Runner>>> runners_;  // by life and token
  std::map<std::string, std::uint32_t> holds_;                                 // by life, its last attempt
  std::map<std::string, std::uint32_t> last_holds_;  // the same, even if it has resumed
  std::vector<Lingerer> lingerers_{1};               // by name
  std::set<std::string> lone_;                       // the tokens of attempts on one machine
  std::map<Checkpoint, Saved> saved_;
};

}  // namespace troth::keeper::simulated
