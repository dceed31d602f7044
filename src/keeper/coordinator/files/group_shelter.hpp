// Looks after the checkpoints of one job's groups on machines outside its crew, where no dispatcher does:
// those of a job that is held or has given way, and those that a leaving machine has. Each part gets two
// copies on machines that stay, until the dispatcher has no more use for it. For the loop's thread only.
//
// Nothing of this is in the catalog. Machines report the jobs in which they have a stake, and are then asked.
#pragma once

#include "keeper/coordinator/attempts/job.hpp"
#include "keeper/coordinator/machines/account.hpp"
#include "keeper/rules/group_records.hpp"

namespace troth::keeper {

class GroupShelter {
 public:
  // The latest checkpoint of each group, with each copy's machine.
  using Latest = std::map<std::string, std::vector<std::pair<std::string, GroupCopy>>>;

  // If it `is_inherited`, an earlier coordinator may have put copies on machines of the crew.
  GroupShelter(Leadership& leadership, const Job& job, bool is_inherited);

  void advance();
  // A holder may have lost a copy, so all are asked again.
  void doubt() { is_doubted_ = true; }
  void list_needs(Account& account);
  // Of one checkpoint, or one of each if `checkpoint` is none. Nothing while machines are yet to answer.
  [[nodiscard]] std::optional<std::vector<GroupCopy>> find_copies(const Checkpoint& checkpoint);
  [[nodiscard]] Latest latest() const { return latest_in(stocks_); }
  // Every machine that is up has said what it has, and no copy is being made.
  [[nodiscard]] bool is_settled() const { return !is_busy_ && !has_news(survey()); }

 private:
  struct Site {
    Member member;
    bool stays = false;
    bool is_in_crew = false;
    bool has_stake = false;
    bool is_closed = false;
  };
  using Sites = std::map<std::string, Site>;  // the machines that are up
  struct Stock {
    std::string standing;  // of its machine, when it was asked
    std::vector<GroupCopy> copies;
  };
  using Stocks = std::map<std::string, Stock>;

  // What a background thread does at one go.
  struct Round {
    Caller caller;
    std::string job;
    std::string life;
    Sites sites;
    Stocks stocks;
    Names asked;
    std::string dispatcher;  // its machine, or ""
    std::string token;       // of the trunk's attempt
    bool rereads = false;
    std::string problem{};

    void take_stock();
    void drop_spent();
    void copy_parts();
    // Returns the copies that it has made. `copies` are of one checkpoint.
    [[nodiscard]] Latest::mapped_type copy_part(const Latest::mapped_type& copies, std::uint32_t part,
                                                std::string& error) const;
  };

  [[nodiscard]] static std::string standing_of(const Sites& sites, const std::string& machine);
  [[nodiscard]] static Latest latest_in(const Stocks& stocks);
  // Those that have nothing of the job are left out, unless it is to be `whole`.
  [[nodiscard]] Sites survey(bool whole = false) const;
  [[nodiscard]] bool is_idle() const;
  // The machines that must be asked before anything is sure.
  [[nodiscard]] Names unheard(const Sites& sites) const;
  [[nodiscard]] bool has_news(const Sites& sites) const;

  Leadership& leadership_;
  const Job& job_;
  Lifetime lifetime_;
  bool asks_crew_;
  bool has_groups_ = false;  // until that is known, only machines that leave are asked
  bool is_busy_ = false;
  bool is_doubted_ = false;
  Stocks stocks_;
  std::string problem_;
  std::uint64_t version_ = 0;  // of the roster, at the last round
  Instant next_round_;
  Instant read_at_ = now();  // from the disks
};

}  // namespace troth::keeper
