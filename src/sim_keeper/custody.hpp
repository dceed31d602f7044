// The Monitor's account of the files that the catalog has promised to keep. All go by their kept names.
//
// Invariant: each has two copies, counting those that a fault has destroyed and that are yet to be replaced.
// So a fault may leave it with one, but nothing that a keeper or the operator does.
#pragma once

#include "sim_keeper/machine.hpp"

namespace troth::keeper::simulated {

class Custody {
 public:
  enum class Kind { input, result, letter };

  explicit Custody(const Machines& machines) : machines_(machines) {}

  void promise(const std::string& name, const std::string& life, Kind kind);
  // A cluster of one machine has only that for its copies.
  void note_members(std::size_t count) { is_alone_ = count < 2; }
  void release(const std::string& life, Kind kind);
  [[nodiscard]] bool is_promised(const std::string& name) const { return promises_.contains(name); }
  // `what` has happened to it, which must not before it is promised.
  void require_recorded(const std::string& name, const char* what) const;
  // Those machines are said to have it.
  void check_holders(const std::string& name, const Names& holders) const;

  // When the catalog goes back, what it still has is reaffirmed between the other two. Of the rest, results
  // and letters stay promised if their holders had heard that they were.
  void doubt_all();
  void reaffirm(const std::string& name, const std::string& life);
  void drop_doubted();

  void on_kept(const Machine& machine, const std::string& name);
  void on_released(const Machine& machine, const std::string& name) const;
  void on_let_go(const Machine& machine, std::size_t copies_due);
  // It `may_take_last_copies` of what the catalog has never heard of.
  void on_forgotten(const Machine& machine, bool may_take_last_copies);
  // Whether every file would outlast a fault that leaves the machine with only `rest`.
  [[nodiscard]] bool bears_loss(const Machine& machine, const Disk& rest) const;
  void on_loss(const Machine& machine, const Disk& rest);

  // Through no fault of a coordinator's.
  [[nodiscard]] bool has_lost_file_of(const std::string& life, std::optional<Kind> kind = std::nullopt) const;
  // A file that could have two copies and does not, or "".
  [[nodiscard]] std::string describe_shortfall() const;

 private:
  struct Promise {
    std::string life;
    Kind kind;
    bool is_doubted = false;
  };

  [[nodiscard]] std::set<std::string> holders_of(const std::string& name) const;
  // With the machines whose copies a fault has taken, `since` then.
  [[nodiscard]] std::set<std::string> counted_for(const std::string& name,
                                                  Instant since = Instant::min()) const;

  const Machines& machines_;
  std::set<std::string> let_go_;
  bool is_alone_ = false;
  std::map<std::string, Promise> promises_;
  std::set<std::string> ever_promised_;
  std::set<std::string> bereft_;  // lives that the catalog has brought back, after their files had gone
  struct Loss {
    Instant at = now();
    Instant counts_until = Instant::max();  // a coordinator may act on old news for a while after a repair
  };
  std::map<std::string, std::map<std::string, Loss>> destroyed_;  // by name and machine
};

}  // namespace troth::keeper::simulated
