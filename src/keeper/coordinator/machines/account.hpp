// The account of what jobs need of machines. Whatever keeps something enters a row for it, and one rule then
// says whether the machines that are to go may do so. Nothing here touches a clock, a disk or the network.
//
// Invariant: a machine that may have something goes only once enough copies of it have been checked on
// machines that are up and stay. A copy that is merely recorded, or is on a machine that is away, is none.
#pragma once

#include <functional>

#include "control/records.hpp"

namespace troth::keeper {

// To be dropped is to leave the list, being dead, with no word from the operator. To halt is to stop along
// with every other machine, so that all stays where it is.
enum class Parting : std::uint8_t { retire, drain, halt, drop, forget };

struct Need {
  // Of several, the earliest is told. From `inputs` on they last only as long as it takes to copy files.
  enum class Kind : std::uint8_t {
    attempt,
    group,
    start,  // its copies are the machines that can start the job
    checkpoint,
    group_checkpoint,
    cluster,
    inputs,
    result,
    letters,
    set_aside,
    marked,  // as provisional, though a catalog that has gone back may have had it
    unheard,
  };

  Kind kind = Kind::attempt;
  std::string owner;              // a job's id, or a name that is set aside
  Names holders{};                // that have it or may, from when a copy is made
  std::string detail{};           // for the user
  Names lacking{};                // those holders that have been found with no sound copy
  Names checked{};                // those that have shown theirs since anything last happened to them
  bool is_settled = false;        // a later coordinator would find those
  bool is_being_checked = false;  // so `checked` is yet to come
  bool may_spread = false;        // a machine that is up has yet to be offered a copy

  // The account fills these in.
  std::map<std::string, std::string> failure_domains{};  // of the holders
  std::set<std::string> readers{};  // the jobs that read it in place. They follow it once it is settled.

  // Why its holders must stay.
  [[nodiscard]] std::string describe() const;
};

class Account {
 public:
  // The machines that are left afterwards.
  struct Remainder {
    std::size_t machines = 1;                       // up or not
    std::function<bool(const std::string&)> is_up;  // and is one of them
    // Their failure domains, each with a machine there that is away, or "".
    std::map<std::string, std::string> failure_domains{};
    std::function<std::string(const std::string&)> failure_domain_of = [](const std::string&) { return ""; };
  };

  Account(Parting parting, const Names& machines, Remainder remainder);

  [[nodiscard]] Parting parting() const { return parting_; }
  // So they cannot be asked what they have.
  [[nodiscard]] bool are_dead() const { return parting_ == Parting::drop || parting_ == Parting::forget; }
  [[nodiscard]] const std::set<std::string>& machines() const { return machines_; }
  // A row with other holders need not be entered.
  [[nodiscard]] bool concerns(const Names& holders) const;
  // Job `reader` reads the inputs or the result of `owner` in place. Requires: that row is yet to be entered.
  void note_reader(Need::Kind kind, const std::string& owner, const std::string& reader);
  void enter(Need need);

  // What keeps the machine, or null if it may go.
  [[nodiscard]] const Need* need_of(const std::string& machine) const;
  [[nodiscard]] bool lets_all_go() const { return unmet_.empty(); }
  // Why it is too soon to tell, or "".
  [[nodiscard]] const std::string& doubt() const { return doubt_; }
  // What would be lost if they were forgotten, or "".
  [[nodiscard]] std::string describe_loss() const;

 private:
  [[nodiscard]] bool is_met(const Need& need) const;
  // Why its copies would be left in one failure domain when they need not be, or "".
  [[nodiscard]] std::string describe_crowding(const Need& need) const;

  Parting parting_;
  std::set<std::string> machines_;
  Remainder remainder_;
  std::map<std::string, Need> unmet_;  // by machine
  std::set<std::string> stranded_;     // owners
  std::map<std::pair<Need::Kind, std::string>, std::set<std::string>> readers_;
  std::string doubt_;
};

}  // namespace troth::keeper
