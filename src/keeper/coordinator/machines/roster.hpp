// The coordinator's view of the machines.
//
// A machine is up while its reports arrive, and a suspect when its link is lost. The coordinator calls it
// directly, as a second observer, as soon as its heartbeat is late. A suspect is down if that call shows no
// life either, or if it does not rejoin the tree soon.
// One that reports is down all the same while its disk has a fault, it takes no calls, or it keeps stalling.
// So is one whose disk is slow, unless SlowMachines finds it needed.
//
// Where the SilenceRecord allows it, a silent machine that runs a job is *written off* sooner. To jobs it is
// then as if down. To all else it is still a suspect, so if it returns it has cost only their restart.
//
// A machine is *unheard* from the start of a timeline until it has said what it keeps, and whom it knows.
// Till then it may have any file of a lost past.
#pragma once

#include "control/policy.hpp"
#include "keeper/coordinator/host.hpp"
#include "keeper/membership/ledger.hpp"
#include "keeper/membership/tree_root.hpp"
#include "keeper/rules/placement.hpp"
#include "keeper/rules/silence_record.hpp"

namespace troth::keeper {

class Roster {
 public:
  struct Call {
    std::optional<std::uint64_t> began;  // in ticks, so that a coordinator that stood still blames nobody
    bool found_life = false;
    bool runs_its_course = false;  // only its timeout ends it
  };
  struct Entry {
    Report report;
    std::string state = "suspect";
    Instant deadline;  // of a suspect
    Instant down_since = Instant::max();
    Bench bench;
    bool has_had_state = false;  // other than the doubt with which a coordinator begins
    Loss loss = Loss::closed;    // of a suspect
    std::shared_ptr<Call> call;  // that is due or under way
    bool saved = false;          // in the catalog, and as heard
    bool written_off = false;    // of a suspect
    Duration silence{};          // of a suspect, as far as is known, unless its link has only closed
    // Of the last time that it was lost, by the Unix clock.
    double heard_at = 0;
    double given_up_at = 0;
    double heard_before_that = 0;       // `heard_at` as it was then, since a later doubt moves it
    Instant given_up = Instant::min();  // `given_up_at` by a clock that nobody sets
    Instant examine_if_lost_before;
    bool examining = false;
    bool takes_no_calls = false;  // by the last examination
    bool stalls_alone = false;    // it is stalling, and most machines are not
    bool is_left_out = false;     // for its slowness

    [[nodiscard]] bool is_given_up() const { return state == "down" || written_off; }
    void give_up() {
      given_up_at = unix_seconds();
      given_up = now();
      heard_before_that = heard_at;
    }
    [[nodiscard]] bool has_notice() const { return report.notice_seconds > 0 && state != "down"; }
    [[nodiscard]] std::string fault() const {
      if (stalls_alone) return "it stands still for most of the time";
      if (is_left_out && report.fault.empty()) return report.slowness;
      return takes_no_calls ? "it reports, but new connections or large messages do not reach it well"
                            : report.fault;
    }
  };
  using Entries = std::map<std::string, Entry, NaturalOrder>;

  // `saved` is the catalog's record of the members, or null.
  Roster(const Host& machine, TreeRoot& tree, Ledger& ledger, const Json& saved, Action on_change);

  void on_report(const Report& report);
  void on_gone(const std::string& name, Absence absence);
  void on_late(const std::string& name);
  void on_lapse(const std::string& name, Lapse lapse);
  void tick();
  void sit_out(const std::string& name, Duration least);
  // Those that report a slow disk and could work all the same, whether or not they are left out.
  [[nodiscard]] std::set<std::string> slow() const;
  void leave_out(const std::string& name, bool is_left_out);
  // Tests the link to a machine that others have failed to reach or wait for, and goes on until it passes.
  void examine(const std::string& name);
  // Looks briefly at the link to the next of `names`, if a look is due, and examines it if it is thin or
  // lossy. Such a link breaks nothing, so nobody complains while it slows a job to its pace.
  void check_in_turn(const Names& names);
  // Keeps a machine from new work and new copies, for as long as this is repeated. It stays up.
  // It `lingers` if it must stay for more than the time that it takes to copy its files.
  void retire(const std::string& name, bool lingers);
  // Gives a retiring machine the turn to stop, until it is forgotten or this is no longer repeated. Returns
  // whether a later coordinator would know that. Requires: no other machine is departing().
  [[nodiscard]] bool let_go(const std::string& name);
  // The keeper with that boot has had notice, and nothing is known to need it. So it gets no more copies.
  void note_free(const std::string& boot) { free_boots_.insert(boot); }
  [[nodiscard]] bool is_free(const std::string& name) const;
  // Such a keeper refuses copies, and has said since what it has. `stores` are those of its checkpoints.
  void note_closed(const std::string& name, const std::string& boot, const Names& stores);
  [[nodiscard]] bool is_closed(const std::string& name) const;
  // Requires: the catalog is being given all that it has shown.
  void note_heard(const std::string& name);
  // A keeper knows it from another timeline. Unless that boot was forgotten, it is listed as down and
  // unheard.
  void note_unlisted(const std::string& name, const std::string& address, const std::string& boot);
  // Requires: the machine is not up.
  void forget(const std::string& name);
  // Writes the list now, so that the catalog has it before any later write.
  void save_at_once();
  // The same without the operator's word, so the machine may yet return, and is listed in dropped().
  void drop(const std::string& name);
  // Whether it is a member, or among those that were last forgotten.
  [[nodiscard]] bool has_had(const std::string& name) const;

  [[nodiscard]] const Entries& entries() const { return entries_; }
  [[nodiscard]] const std::set<std::string>& unheard() const { return unheard_; }
  // Names a machine that is unheard, or else is not up, with advice for the user. "" if there is none.
  [[nodiscard]] std::string describe_absentee() const;
  // Grows when a machine that keeps files comes up.
  [[nodiscard]] std::uint64_t arrivals() const { return arrivals_; }
  // Every Member::founds_at that has been reported, also by machines that have since been forgotten.
  [[nodiscard]] const std::set<std::string>& founders() const { return founders_; }
  [[nodiscard]] const NamedAddresses& dropped() const { return dropped_; }
  [[nodiscard]] const Entry* find(const std::string& name) const;
  // Of the machines of those copies that are not down. Suspects come last.
  [[nodiscard]] Names addresses_of(const std::vector<Copy>& copies) const;
  [[nodiscard]] bool is_up(const std::string& name) const;
  [[nodiscard]] std::size_t count_up() const { return census().up; }  // with those that retire
  [[nodiscard]] bool is_retiring(const std::string& name) const;      // or has notice
  [[nodiscard]] bool stays(const std::string& name) const { return is_up(name) && !is_retiring(name); }
  // It is retiring, and its copies no longer count. While it lingers they do, unless two other machines stay.
  [[nodiscard]] bool is_leaving(const std::string& name) const;
  // The machines that retire or have notice, and may have checkpoints of that job.
  [[nodiscard]] std::set<std::string> leavers_with_stake(const std::string& job) const;
  [[nodiscard]] bool has_lingering() const;
  // So does one that is yet to be retired.
  [[nodiscard]] bool lingers(const std::string& name) const {
    return !retiring_.contains(name) || retiring_.at(name).lingers;
  }
  // The machine that may stop at any moment, or "".
  [[nodiscard]] const std::string& departing() const { return departure_.name; }
  // How many machines there are, up or not, that are not retiring.
  [[nodiscard]] std::size_t count_staying() const { return entries_.size() - retiring_.size(); }
  // Leaves out those that are retiring.
  [[nodiscard]] Names up(bool including_benched) const;
  [[nodiscard]] Fleet fleet() const;
  [[nodiscard]] std::size_t count_failure_domains() const {
    return census().failure_domains;
  }                                           // that have a machine up
  [[nodiscard]] Locations locations() const;  // of all, up or not
  // Those that are up, and that the next coordinator would wait for.
  [[nodiscard]] std::size_t count_settled() const;
  [[nodiscard]] std::string any_suspect() const { return suspects_.empty() ? "" : suspects_.begin()->first; }
  [[nodiscard]] std::string suspect_among(const Names& names) const;
  // With the time at which each became one.
  [[nodiscard]] const std::map<std::string, Instant>& suspects() const { return suspects_; }
  [[nodiscard]] Json board() const;
  [[nodiscard]] const SilenceRecord& silences() const { return silences_; }
  [[nodiscard]] Json describe_silences() const;
  // Grows when a machine comes, goes, or loses a file.
  [[nodiscard]] std::uint64_t version() const { return version_; }

 private:
  struct Census {
    std::uint64_t version = 0;
    std::size_t up = 0;
    std::size_t failure_domains = 0;
  };

  [[nodiscard]] const Census& census() const;
  // Calls a machine after `delay`, unless its state has been settled by then, or it is being called already.
  void probe(const std::string& name, Duration delay, Timeout timeout);
  void dial(const std::string& name, const std::shared_ptr<Call>& call, Timeout timeout);
  void give_up_if_silent(const std::string& name);
  [[nodiscard]] bool is_slow(const Entry& entry) const;
  [[nodiscard]] bool may_write_off(const Entry& entry) const;
  // Glances at a machine that has been silent for `length`, until that call shows life or it is written off.
  void await_life(const std::string& name, const std::shared_ptr<Call>& call, Duration length);
  // Enters in the record that a machine is lost, or else that it is up after all.
  void record_outcome(const std::string& name, bool is_lost);
  // Its link has not yet used up its patience, so nothing but a fault that it reports may take it down.
  [[nodiscard]] bool is_only_written_off(const std::string& name) const;
  void set_state(const std::string& name, const std::string& state);
  void conclude_examination(const std::string& name, bool answered);
  [[nodiscard]] std::string address_besides(const std::string& name);
  void add_last_stakes(Report& report) const;
  void save();
  [[nodiscard]] Timeout allowance() const { return allowance_for(entries_.size()); }

  const Host& machine_;
  TreeRoot& tree_;
  Ledger& ledger_;
  Action on_change_;
  Lifetime lifetime_;
  Entries entries_;
  std::map<std::string, Instant> suspects_;
  std::set<std::string> unheard_;
  std::uint64_t arrivals_ = 0;
  Sluggishness sluggishness_;
  SilenceRecord silences_;
  std::set<std::string> working_;  // that run a job, and are not down
  std::size_t write_offs_ = 0;
  std::size_t false_alarms_ = 0;
  std::uint64_t ticks_ = 0;
  std::set<std::string> founders_;
  NamedAddresses dropped_;                              // the latest, oldest first
  Names forgotten_;                                     // oldest first
  std::map<std::string, std::string> forgotten_boots_;  // of those that had reported
  struct Retirement {
    Instant until;
    bool lingers = false;
  };
  std::map<std::string, Retirement> retiring_;
  std::set<std::string> noticed_;  // and not down
  std::set<std::string> slow_;     // by their last reports
  std::set<std::string> free_boots_;
  std::map<std::string, Names> last_stakes_;  // by the boots of those that are closed
  struct Departure {
    std::string name;
    Instant until = Instant::max();
    bool saved = false;
  };
  Departure departure_;
  std::uint64_t version_ = 1;
  mutable Census census_;
  std::size_t probes_ = 0;                        // under way
  std::optional<Instant> next_turn_ = Instant();  // none while a look is under way
  std::size_t turn_ = 0;
  std::size_t yardstick_turn_ = 0;
  std::string deposed_;  // the last coordinator, until it has been examined
  bool saving_ = false;
  bool unsaved_ = false;
};

}  // namespace troth::keeper
