// Stands in for all the keepers of a job: commits or abandons checkpoints, and says what an attempt restores.
#pragma once

#include "runtime/node/housekeeper.hpp"
#include "sim/members.hpp"
#include "sim/storage.hpp"
#include "sim/verdict.hpp"

namespace troth::sim {

class Keeper {
 public:
  using Settled = std::function<void(runtime::Epoch, bool committed)>;
  struct Ending {
    bool failed = false;
    std::string text;  // the result or the error
    runtime::Totals totals;
  };

  Keeper(const Settings& settings, Probes& probes)
      : settings_(settings), probes_(probes), dice_(mix(settings.seed, 3)), storage_(settings) {}

  // Forgets what the last attempt left pending, and returns the options of each domain of the new one.
  std::vector<runtime::Housekeeper::Options> begin_attempt(const Members& members, Settled settled);
  [[nodiscard]] bool wants_new_attempt() const { return wants_new_attempt_; }
  [[nodiscard]] const std::optional<Ending>& ending() const { return ending_; }
  // Decides nothing more in this attempt. Returns the epoch of its last commit, if it had one.
  std::optional<runtime::Epoch> stop_attempt();
  [[nodiscard]] std::size_t salvage_answers() const { return salvage_answers_; }
  [[nodiscard]] bool allows_groups() const { return settings_.groups && probes_[Probe::ungrouped] == 0; }
  std::vector<launch::GroupRequest> take_requests() { return std::exchange(requests_, {}); }
  std::shared_ptr<Storage> storage() { return {std::shared_ptr<void>(), &storage_}; }

  // What domains report; see runtime::Host.
  void ended(Ending ending);
  void offer_groups(const std::vector<launch::GroupRequest>& requests) {
    ++probes_[Probe::offers_of_groups];
    requests_.insert(requests_.end(), requests.begin(), requests.end());
  }
  void groups_failed();
  void unreachable() { wants_new_attempt_ = wants_new_attempt_ || dice_.one_in(2); }
  void stuck();
  void diverged(std::string_view evidence);
  void copy(runtime::DomainIndex domain, runtime::Epoch epoch, const std::string& file);
  void saved(runtime::DomainIndex domain, runtime::Epoch epoch, const std::vector<std::string>& files);
  void save_failed(runtime::Epoch epoch);
  void salvaged(runtime::DomainIndex domain, const std::vector<std::string>& files);
  void value_lost(std::string_view error);
  void restore_failed(const std::string& file, std::string_view error);

 private:
  using Part = std::vector<std::string>;  // the manifest is last
  struct Copying {
    Instant began;
    std::uint64_t bytes = 0;
  };

  std::uint32_t loader_of(std::uint32_t part);
  void settle_later(runtime::Epoch epoch, bool commit);
  void remove_unlisted(const std::function<bool(const std::string&)>& among);

  const Settings& settings_;
  Probes& probes_;
  Dice dice_;
  Storage storage_;
  std::vector<Part> committed_;
  Members committed_by_;
  std::map<std::uint32_t, Part> salvaged_;  // by part
  std::optional<Ending> ending_;

  // The attempt's.
  Members members_;
  Settled settled_;
  std::vector<launch::GroupRequest> requests_;
  runtime::Epoch decided_through_ = 0;
  std::map<runtime::DomainIndex, Part> pending_;
  std::map<runtime::DomainIndex, Copying> copying_;
  Instant copied_at_;
  std::optional<runtime::Epoch> committed_epoch_;
  std::size_t salvage_answers_ = 0;
  bool wants_new_attempt_ = false;
  bool stopped_ = false;
};

}  // namespace troth::sim
