// Checks the guarantees, at each step that could break one. It sees the catalog, the disks and what clients
// are told, and nothing inside a coordinator. docs/internals/testing.md lists the rules.
#pragma once

#include "catalog/store.hpp"
#include "folder/blob_store.hpp"
#include "folder/letter.hpp"
#include "sim_keeper/custody.hpp"
#include "sim_keeper/program.hpp"
#include "sim_keeper/run_watch.hpp"

namespace troth::keeper::simulated {

class Monitor : public RunWatch {
 public:
  explicit Monitor(Machines& machines) : RunWatch(machines), custody_(machines) {}

  // What the catalog does.
  void on_commit(const std::vector<catalog::Write>& writes);
  void on_going_back(const std::vector<catalog::Record>& snapshot);

  // What keepers do.
  void on_kept(const Machine& machine, const std::string& name) { custody_.on_kept(machine, name); }
  void on_released(const Machine& machine, const std::string& name) { custody_.on_released(machine, name); }
  void on_unmarked(const std::string& name) const {
    custody_.require_recorded(name, "has lost its provisional mark");
  }
  void on_result(const FilePointer& result, const Work& work) {
    results_[result->blob().hash] = {result, work};
  }
  // The `cut` is none at the root.
  void on_start_from(const Order& order, const Checkpoint& cut);
  void on_erased(const Checkpoint& cut) const;

  // What befalls disks. The first does nothing if the change could take a file's last copy.
  void change_disk(Machine& machine, Disk disk);
  void on_let_go(const Machine& machine, std::size_t staying);
  void on_forgotten(const Machine& machine, bool may_be_unheard);

  // What clients ask for. The first gives the Program's serial.
  [[nodiscard]] unsigned on_submission() { return ++submissions_; }
  void on_cancel(const std::string& life) { cancelled_.insert(life); }
  void on_delete(const std::string& life);

  // What clients and tasks are told.
  void on_summary(const Json& job, Instant asked_at) const;
  void on_denial(const std::string& life, const std::string& why) const;
  void on_shown(const std::string& job, const Blob& letter) const {
    custody_.require_recorded(kept_name(job, letter), "is confirmed");
  }
  void on_listing(const std::string& life, const std::vector<Letter>& emitted, bool is_whole) const;
  void on_held(const std::string& life, std::uint32_t attempts, Instant asked_at);
  void on_deleted(const std::string& life, Instant asked_at);

  // As the catalog has them.
  [[nodiscard]] std::vector<JobRecord> unended_jobs() const;
  // What is yet to happen in a cluster that has no more faults, or "".
  [[nodiscard]] std::string describe_unsettled() const;

  // Counts show which states the runs reach.
  void count(const std::string& event) { ++counts_[event]; }
  [[nodiscard]] const std::map<std::string, std::uint64_t>& counts() const { return counts_; }

 private:
  struct Life {
    JobRecord record;
    bool is_listed = false;
    std::array<std::map<std::string, std::string>, 2> letters{};  // hashes by name: sent, and emitted
    std::map<std::uint32_t, std::string> emitted_in_order{};      // hashes
  };

  void note_job(JobRecord record, bool is_new_write);
  void note_mail(const std::string& key, const std::string& text, bool is_new_write);
  void note_erasure(const std::string& id);
  void check_checkpoints_without(const Machine& machine) const;
  void check_end(const Life& life);
  void check_result(const Life& life) const;

  Custody custody_;
  std::map<std::string, Life> lives_;
  std::map<unsigned, std::string> life_of_serial_;
  std::map<std::string, std::pair<FilePointer, Work>> results_;  // by hash
  std::set<std::string> ever_listed_;
  std::set<std::tuple<std::string, std::string, std::string>> ever_ended_;  // life, state, result
  std::set<std::string> cancelled_;
  std::set<std::string> doomed_;  // a client has asked to delete them
  std::map<std::string, Instant> deleted_at_;
  Instant went_back_at_ = Instant::min();
  unsigned submissions_ = 0;
  std::map<std::string, std::uint64_t> counts_;
};

}  // namespace troth::keeper::simulated
