// The trunk's side of groups; see docs/programs/groups.md. It is for domain 0, where marked tasks are
// *withheld*: they are saved like any other task, but wait for nothing and never run.
//
// Once the job is quiet, they are written to bundles and offered to the keeper. When a group's result comes,
// its tasks end and all of its values appear, in one epoch. So to a checkpoint a whole group is one task, and
// it does not matter how often it was run, or which run answered.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "runtime/job/bundle.hpp"
#include "runtime/job/host.hpp"
#include "runtime/job/sole_holder.hpp"

namespace troth::runtime {

class Groups {
 public:
  Groups(Dataflow& flow, Host& host, Waves& waves)
      : flow_(flow), domain_(flow.domain()), host_(host), sole_holder_(flow, waves) {}

  [[nodiscard]] bool any() const { return domain_.withheld_tasks.load() != 0; }
  // Whether on_quiet() has something new to look at.
  [[nodiscard]] bool awaits_quiet() const {
    return !has_given_up_ && domain_.withheld_tasks.load() != tasks_out_ && progress() != planned_at_;
  }
  // These two require a quiet job. The second is for one that waits for memory, which the withheld tasks may
  // be keeping.
  void on_quiet();
  void make_way();
  [[nodiscard]] bool has_offered() const { return last_serial_ != 0; }
  [[nodiscard]] bool any_out() const { return !out_.empty(); }
  // Any withheld task may be under way in an earlier attempt's group, which only an offer claims or stops.
  [[nodiscard]] bool any_unclaimed() const {
    return domain_.attempt.inherits_groups && !has_offered() && any();
  }
  [[nodiscard]] bool any_unoffered() const { return !has_given_up_ && !unoffered_.empty(); }
  // Runs here those that have their inputs, and all that are tied to them.
  void run_unoffered();
  // Stages wait only so long for a busy job to be quiet.
  [[nodiscard]] Instant patient_until() const { return patient_until_; }
  void end_patience(bool job_is_busy);

  void returned(GroupResult result) { results_.push_back(std::move(result)); }
  // Returns whether tasks have been withheld, or have ended, since the last call.
  bool tend();
  // Adds what the groups of this attempt did, apart from their tasks and work, which the domain has counted.
  void add_to(Totals& totals) const;

 private:
  struct Group {
    std::vector<Task*> tasks;     // by name
    std::vector<bool> is_read{};  // outside the group
    std::uint64_t bytes = 0;      // of the files that were written for it
  };

  [[nodiscard]] std::int64_t progress() const;
  void take_in();
  void be_patient();
  [[nodiscard]] std::vector<Task*> unoffered_tasks();
  // Returns false until the homes of those results that lie elsewhere have said who holds them.
  bool knows_holders(std::span<Task* const> tasks);
  // Keeps those that could go now. Returns false if some must first run here, or values are on their way.
  // Adds to `own` those that cannot go, but may have gone in an earlier attempt.
  bool keep_ready(std::vector<Task*>& tasks, std::vector<Task*>& own);
  // Whether as many groups are out as may be, if there were `times` as many.
  [[nodiscard]] bool has_enough_out(std::size_t times) const;
  // `own` are to run here, once the keeper has stopped every earlier group that is not among `sets`.
  void offer(std::vector<std::vector<Task*>> sets, std::vector<Task*> own);
  void put_out(Group group);
  GroupRequest write(Group& group, std::map<std::vector<Cell*>, std::string>& value_files);
  void run_here(std::span<Task* const> tasks);
  // For tasks that could have formed groups, but can wait no longer.
  void run_early(std::span<Task* const> tasks, std::string_view why);
  [[nodiscard]] Group take_out(std::uint64_t serial);
  void open(const GroupResult& result);
  void give_up(std::string_view why);
  Epoch follow_epoch();

  Dataflow& flow_;
  Domain& domain_;
  Host& host_;
  Gathering gathering_;
  SoleHolder sole_holder_;
  bool has_asked_for_holders_ = false;  // since it last planned
  boost::unordered_flat_set<Task*> unoffered_;
  Instant patient_until_ = Instant::max();
  std::map<std::uint64_t, Group> out_;  // by serial
  std::uint64_t last_serial_ = 0;
  std::size_t tasks_out_ = 0;
  std::uint64_t bytes_out_ = 0;
  std::size_t last_withheld_ = 0;
  std::int64_t planned_at_ = -1;  // progress()
  std::deque<GroupResult> results_;
  Totals totals_;
  Epoch epoch_ = 1;
  bool has_given_up_ = false;
};

}  // namespace troth::runtime
