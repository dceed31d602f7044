// Decides where a job's groups run, commits their checkpoints, and starts again those that fail or lag. It
// touches no clock, disk or network. Each group follows the rules of a job: Cuts and a RestartPolicy.
//
// Invariants:
// 1. The trunk gets a result only for the very bundles that it asks for, from nodes like its own, and only
//    once every machine that made it has checked its copy of the program.
// 2. A fault stops only the group that runs on that machine.
// 3. It never judges the job. Where a job would fail, the group is handed back to the trunk.
// 4. A group starts again only once each machine that ran it has stopped it, or has left the crew.
#pragma once

#include "control/policy.hpp"
#include "keeper/rules/cuts.hpp"
#include "keeper/rules/group_records.hpp"
#include "keeper/rules/restart_policy.hpp"

namespace troth::keeper {

class GroupPlan {
 public:
  struct Request {
    std::uint64_t serial = 0;  // 0 once the attempt that made it is over
    Bundle bundle;             // if empty, see launch::GroupRequest
    double share = 1;
  };
  struct Finished {
    std::string id;
    std::string machine;
    Blob result;
  };
  struct Answer {
    std::vector<std::uint64_t> serials;
    Blob result;
  };

  // `draw` gives a new random word each time. If it `may_inherit`, the crew may be running an earlier plan's
  // groups.
  GroupPlan(std::string identity, std::function<std::string()> draw, bool may_inherit, Instant now);

  // The trunk. The first requests of an attempt replace all earlier ones.
  void want(const std::vector<Request>& requests);
  void end_trunk_attempt();
  void note_trunk_commit();

  // The machines. lose() requires that it has stopped its group. It counts again once it is heard.
  void set_crew(const Crew& crew);
  void hear(const std::string& machine, HandReport report, Instant now);
  void lose(const std::string& machine);
  void repeat_orders(const std::string& machine) { untold_.insert(machine); }

  // An earlier plan's group, whose checkpoint may lie outside the crew.
  void inherit(const GroupOrder& order, Instant now) { adopt("", order, now); }
  // Those that its groups would go on from. None until it is in charge.
  [[nodiscard]] std::optional<std::set<Checkpoint>> checkpoints_in_use() const;

  void advance(Instant now);
  // For each machine whose orders have changed, all of them.
  [[nodiscard]] std::map<std::string, std::vector<GroupOrder>> take_orders();
  // Results to fetch. Each is given to the trunk only after note_fetched().
  [[nodiscard]] std::vector<Finished> take_finished() { return std::exchange(finished_, {}); }
  void note_fetched(const std::string& id, bool fetched, Instant now);
  [[nodiscard]] std::vector<Answer> take_answers();
  // The requests whose tasks the trunk is to run itself, each with the reason.
  [[nodiscard]] std::map<std::uint64_t, std::string> take_handed_back();
  // "", or why the job must go on without groups.
  [[nodiscard]] const std::string& failure() const { return failure_; }

  // Of the groups that run, except that the CPU, the peak and the counts are of all so far.
  [[nodiscard]] Tally tally() const;
  [[nodiscard]] std::set<std::string> hashes_in_use() const;

 private:
  static constexpr unsigned most_mishaps = 20;

  struct Work {
    double seconds = 0;
    double bundles = 0;
    double tasks = 0;

    void operator+=(const Work& more) {
      *this = {seconds + more.seconds, bundles + more.bundles, tasks + more.tasks};
    }
    [[nodiscard]] double pace() const { return tasks / seconds; }
  };
  struct Hand {
    std::string boot;
    bool heard = false;
    bool was_lost = false;
    std::optional<Leave> leaving;
    bool refused = false;  // its nodes are not like the trunk's
    Bench bench;
    HandReport report;
    Instant heard_at;
    std::string runs;              // a group's id
    std::set<std::string> orders;  // ids
    std::uint64_t peak_bytes = 0;
    // The rest are of the groups that it has run alone.
    Work done;         // in which the latest counts most
    double speed = 1;  // over the usual
    Instant busy_at;
    std::optional<double> cpu_share;  // of its cores, in the latest attempt
    Instant fed_at;                   // when that last had the CPU that it needed
    double cpu_when_fed = 0;
    bool is_starved = false;
  };
  // Tasks a second, over the last few.
  struct Pace {
    static constexpr Duration window = std::chrono::milliseconds(1500);

    void note(std::uint64_t tasks, Instant now);

    std::optional<double> rate;
    std::uint64_t tasks_then = 0;
    Instant then;
  };
  struct Troubles {
    Troubles(std::size_t machines, Instant now)
        : placement(static_cast<std::uint32_t>(machines), false, now) {}

    JobRecord record{.start_seconds = 0};
    Placement placement;
    RestartPolicy restarts{record, placement};
    unsigned mishaps = 0;  // since it last advanced
  };
  struct Group {
    enum class Stage : std::uint8_t { waiting, running, fetching, done };

    GroupOrder order;
    Stage stage = Stage::waiting;
    Names told;  // who has its order
    Names last_machines;
    Instant began;
    Instant attempt_began;
    Instant running_since;
    Instant may_lag_from;
    Instant stirred_at;                           // for the StuckWatch
    Tally tally;                                  // of the attempt
    std::optional<std::uint64_t> restored_tasks;  // once the attempt runs
    double committed_cpu_seconds = 0;             // of the attempt's
    double earlier_cpu_seconds = 0;               // that its checkpoint has of earlier ones
    Pace pace;
    Cuts cuts{Instant()};
    bool is_adopted = false;
    bool is_recovering = false;
    bool must_leave = false;       // one of its machines
    std::size_t grows_to = 0;      // that many machines, or 0
    std::size_t grew_in_vain = 0;  // the same, if it then got fewer
    std::size_t partner_shift = 0;
    std::unique_ptr<Troubles> troubles;  // null until it has had any
    Instant not_before;
    std::uint64_t undone_tasks = 0;   // as in a JobRecord
    std::optional<Instant> moves_by;  // with or without a final cut
    std::string bound_for;            // a machine, or "" for any
    unsigned moves = 0;
    std::size_t uncounted = 0;  // as done, since they still count as out
    unsigned commits_left = 0;  // of the trunk's, until that surely has the result

    [[nodiscard]] std::uint64_t tasks() const {
      return restored_tasks ? *restored_tasks + tally.tasks : order.saved_tasks;
    }
    [[nodiscard]] double cpu_a_bundle() const {
      return (earlier_cpu_seconds + tally.cpu_seconds) / static_cast<double>(order.bundles.size());
    }
    [[nodiscard]] double seconds_until(Instant time) const {
      return std::chrono::duration<double>(time - attempt_began).count();
    }
    [[nodiscard]] bool restores() const {
      return !order.layout.is_null() && !order.layout.at("loaders").empty();
    }
    [[nodiscard]] bool may_move() const;
    [[nodiscard]] double seconds_to_move() const;
  };
  using Stage = Group::Stage;
  struct HandedBack {
    std::string token;  // of its last attempt
    std::string why;
  };

  // group_plan.cpp: what is wanted, and who is given it.
  void adopt(const std::string& machine, const GroupOrder& order, Instant now);
  void sort_out();
  [[nodiscard]] bool runs_unwanted_groups() const;
  [[nodiscard]] Names find_idle(Instant now);
  [[nodiscard]] bool is_being_stopped(const Group& group) const;
  [[nodiscard]] bool may_start(const Group& group, Instant now) const;
  void assign(Instant now);
  [[nodiscard]] std::size_t width_of(const Bundle& bundle) const;
  [[nodiscard]] std::size_t batch_size(const Hand& hand, std::size_t width) const;
  [[nodiscard]] Group& add_group(std::vector<Bundle> bundles, Instant now);
  [[nodiscard]] bool can_answer_with(const Group& group) const;
  void drop(const std::string& id);
  [[nodiscard]] std::vector<GroupOrder> orders_for(const std::string& machine) const;
  [[nodiscard]] Hand& hand_of(const Group& group) { return hands_.at(group.order.machines.front()); }
  [[nodiscard]] bool is_heard(const std::string& machine) const;
  [[nodiscard]] std::size_t count_wanted(const std::vector<Bundle>& bundles) const;

  // group_attempts.cpp: one group's attempts.
  void start(Group& group, Names& idle, std::size_t width, Instant now);
  void drive(Group& group, Instant now);
  void lay_out(Group& group);
  // Returns whether the attempt has begun on every machine.
  bool see_started(Group& group, Instant now);
  void read_tally(Group& group);
  [[nodiscard]] std::optional<Leave> leave_of(const Group& group) const;
  [[nodiscard]] std::optional<Demand> demand_of(const Group& group, Instant now) const;
  // Returns whether the attempt has stopped.
  bool follow(Group& group, Cuts::Outcome outcome);
  void settle_checkpoint(Group& group, Instant now);
  void mend_partners(Group& group);
  void finish(Group& group, Instant now);
  void stop(Group& group);
  void free_machines(Group& group);
  void publish(Group& group);
  [[nodiscard]] bool all_have(const Group& group, bool Share::*step) const;

  // group_troubles.cpp: faults. The first returns whether there is one.
  bool handle_trouble(Group& group, Instant now);
  void judge(Group& group, RestartPolicy::Facts facts);
  void restart(Group& group, const std::string& why);
  void hand_back(const Group& group, const std::string& why);
  [[nodiscard]] Fleet fleet(Instant now) const;

  // group_moves.cpp: slow machines. `idle` has the quickest first, and loses those that are given a use.
  void note_cpu(const Group& group);
  [[nodiscard]] bool is_starved(const std::string& machine) const;
  void judge_speeds(Instant now);
  [[nodiscard]] double seconds_left(const Group& group, Instant now) const;
  // Returns those that it has taken from `idle`.
  [[nodiscard]] Names pass_over_slow(Names& idle, Instant now) const;
  void move(Group& group, const std::string& machine, Instant now);
  void complete_moves(Names& idle, Instant now);
  void offer_to_grow(std::size_t idle, Instant now);
  void relieve_starved(Instant now);
  void move_laggards(Names& idle, Instant now);
  [[nodiscard]] bool lags(const Group& group, Instant now) const;

  const std::string identity_;
  const std::function<std::string()> draw_;
  const bool may_inherit_;
  Instant census_until_;  // nothing is assigned before all have said what they run, or before this
  std::map<std::string, Hand, NaturalOrder> hands_;
  Names staying_;               // that are heard
  bool spans_domains_ = false;  // those are in several failure domains
  std::map<std::string, Group> groups_;
  std::map<std::string, std::pair<std::uint64_t, Request>> wanted_;  // by key, with its turn
  std::vector<std::uint64_t> own_serials_;                           // of requests with no bundle
  std::uint64_t last_turn_ = 0;
  bool knows_wants_ = false;
  bool is_in_charge_ = false;  // it has begun to give orders
  bool wants_are_stale_ = false;
  std::deque<std::string> queue_;  // keys that no group has
  bool is_sorted_out_ = true;
  std::set<std::string> untold_;  // machines
  std::vector<Finished> finished_;
  std::size_t unfetched_in_a_row_ = 0;
  std::map<std::string, HandedBack> handed_back_;  // by key
  std::ptrdiff_t failed_majority_ = 0;             // of the groups that have ended
  std::string failure_;
  StuckWatch stuck_;
  std::set<std::string> reported_tokens_;  // of the attempts that machines say they have
  std::set<std::string> dropped_tokens_;   // those of them whose groups are gone
  Tally past_;                             // of attempts that are over
  Work usual_;                             // of the groups that have finished
  bool cores_are_own_ = true;              // most machines give their groups most of the CPU
};

}  // namespace troth::keeper
