// A modelled keeper, from its start until it dies. It obeys the board, reports, and answers requests. When it
// is elected, it runs the real Coordinator.
#pragma once

#include "folder/acquaintances.hpp"
#include "keeper/rules/lingering.hpp"
#include "sim_keeper/attempt.hpp"
#include "sim_keeper/board.hpp"
#include "sim_keeper/file_keeper.hpp"
#include "sim_keeper/groups.hpp"
#include "sim_keeper/office.hpp"
#include "sim_keeper/part_keeper.hpp"

namespace troth::keeper::simulated {

struct Cluster;

class Keeper {
 public:
  // It is the current process.
  explicit Keeper(Cluster& its_cluster);

  // On a thread of its process. It may block, and throws to refuse.
  [[nodiscard]] Json serve(const Json& request);
  void give_notice(Duration grace);
  // The stage with which the coordinator has said that it may stop, if it has.
  [[nodiscard]] std::optional<Leaver::Stage> end() const { return end_; }
  // It has found that a kept file is gone.
  void note_damage();

  [[nodiscard]] Attempt* attempt_of(const std::string& job) const;
  [[nodiscard]] std::vector<launch::Lingerer> lingerers_of(const std::string& job) const;
  void report_soon() { reporter_.request(); }
  void send_tallies() { board.send_up(std::nullopt, tallies()); }

  Cluster& cluster;
  Process& process = current_process();
  const Member self;
  Loop loop;
  Board board;
  FileKeeper files;
  PartKeeper parts;
  Groups groups{*this};
  Office office{*this};

 private:
  struct Job {
    std::string token;
    std::shared_ptr<Attempt> attempt;
    bool is_stopping = false;  // that attempt
    LastWork last_work;
    std::uint64_t lingerer = 0;  // its name, if one runs
  };

  void tick();
  void on_board(const Names& keys);
  void remember_members();
  void follow(const std::string& id);
  void stop_attempt(const std::string& id, bool at_once);
  void linger(const std::string& id, const Attempt& attempt);
  void stop_lingerer(Job& job);
  void require_undrained() const;
  void send_report();
  [[nodiscard]] Tallies tallies() const;

  Acquaintances acquaintances_{process.machine->disk.acquaintances};
  bool has_new_board_ = false;
  Report report_{.member = self};
  Deferred reporter_{loop, [this] { send_report(); }};
  std::map<std::string, Job> jobs_;
  std::optional<Leaver::Stage> end_;
};

}  // namespace troth::keeper::simulated
