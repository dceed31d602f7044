// The tree of links that joins every keeper to the coordinator. The board flows down it, and reports and
// tallies flow up. No keeper has more than about `fan_out` links, however large the cluster.
//
// Invariants:
// 1. A keeper that attaches gets the common board and sends all the reports of its subtree. The coordinator
//    then sends each of those machines the entries of its jobs again. Relays only pass such news on.
// 2. Within a term, a keeper's board never goes back to an earlier state.
// 3. A relay takes a child only while it hears from the coordinator itself, and never its own ancestor.
//
// For the loop's thread only, except where it says otherwise.
#pragma once

#include "control/policy.hpp"
#include "keeper/machine/machine.hpp"
#include "keeper/membership/audiences.hpp"
#include "keeper/membership/tree_root.hpp"

namespace troth::keeper {

class Tree final : public TreeRoot {
 public:
  Tree(Machine& machine, std::function<void(const Names& changed_keys)> on_board);

  // From a server thread: answers an "attach", and serves the child until it goes.
  void serve_child(const std::shared_ptr<Connection>& connection, const Json& request);
  // From any thread: follows a parent that has accepted this keeper, and returns when it is lost.
  Loss follow_parent(const std::shared_ptr<Connection>& connection);

  void lead(std::uint64_t term, const Json& board, Root root) override;
  void resign() override;
  void publish(const std::string& key, Json value) override;
  void set_deputies(const Names& machines) override;
  void set_ailing(bool ailing) override { pulse_.ailing = ailing; }
  void leave_parent();

  void set_report(const Report& report);
  void set_tallies(Tallies tallies, bool urgent);
  void tick();
  // Between two tallies that are not urgent, so that the coordinator reads no more for more jobs.
  [[nodiscard]] std::size_t routine_ticks() const;

  // Asides are messages that are no part of the state. One that is lost with its link is not sent again.
  // `child` is the sender, or "" for the parent.
  using Hearer = std::function<void(const Json& aside, const std::string& child)>;
  void hear_asides(Hearer hear) { hearers_.push_back(std::move(hear)); }
  // Returns who were told.
  std::set<std::string> tell_children(const Json& aside);
  void tell_parent(const Json& aside);
  // To any machine in the tree, whether or not this one can call it.
  void tell(const std::string& machine, const Json& aside) const;

  [[nodiscard]] const Json& board() const { return board_; }  // the common one
  [[nodiscard]] const Json* find(const std::string& key) const override;
  // A job's order arrives at once, and its place in the common board's list only with the next tick.
  [[nodiscard]] Names jobs_with_orders() const { return job_boards_.jobs(); }
  [[nodiscard]] Presence presence_of(const std::string& machine) const override;
  [[nodiscard]] bool is_down(const std::string& address) const;
  // Of the machines that are listed with that address.
  [[nodiscard]] std::set<std::string> states_at(const std::string& address) const;
  [[nodiscard]] bool reaches(const std::string& machine) const override { return entries_.contains(machine); }
  [[nodiscard]] Names machines_through(const std::string& child) const;
  [[nodiscard]] Stamp version() const override { return version_; }
  [[nodiscard]] Tallies tallies() const override;
  [[nodiscard]] Tally last_total(const std::string& token) const override;
  [[nodiscard]] bool rooted() const { return !pulse_.path.empty(); }
  [[nodiscard]] bool hears_coordinator() const;
  // Whether this keeper is below a relay, in a cluster that needs relays.
  [[nodiscard]] bool is_remote() const { return pulse_.path.size() > 2 && members_ > fan_out; }
  [[nodiscard]] std::size_t members() const override { return members_; }
  // A cluster that is forming has the allowance of the size that it is meant to reach.
  [[nodiscard]] Timeout allowance() const override {
    return allowance_for(std::max<std::size_t>(members_, machine_.config.founding_machines));
  }
  [[nodiscard]] std::string last_coordinator() const override {
    return last_rooted_pulse_.path.empty() ? "" : last_rooted_pulse_.path.front();
  }
  [[nodiscard]] double rooted_at() const override { return rooted_at_; }
  // When the board last ceased to count some keeper's process as alive. From any thread.
  [[nodiscard]] Instant last_loss() const { return last_loss_; }
  // The coordinator says that it cannot reach the catalog.
  [[nodiscard]] bool ailing() const { return rooted() && pulse_.ailing; }

  struct Pulse {
    Names path;        // from the coordinator to the sender; empty if it is cut off
    unsigned age = 0;  // ticks for which some link of that path has been quiet
    bool ailing = false;
    std::size_t attempts = 0;  // that are running
    double task_rate = 0;      // this and the next are of all jobs
    std::uint64_t memory_bytes = 0;
  };
  // With the coordinator's latest totals, while rooted().
  [[nodiscard]] const Pulse& pulse() const { return pulse_; }

 private:
  // By token: the attempt, its tasks, its CPU and its bytes.
  using Totals = std::map<std::string, std::tuple<std::uint32_t, std::uint64_t, double, std::uint64_t>>;
  struct Link {
    std::shared_ptr<Connection> connection;
    std::string address;
    std::string boot;
    std::string name;
    Silence silence;
    Loss loss = Loss::closed;
    Tallies tallies;
    Instant heard_at = now();
    unsigned quiet_glances = 0;
  };
  using LinkPointer = std::shared_ptr<Link>;
  struct Entry {
    Report report;
    const Link* via = nullptr;  // null for this keeper's own
  };

  [[nodiscard]] bool keeps_place_from(const Json& request) const;
  [[nodiscard]] Json admit(const LinkPointer& child, const Json& request);
  void hear_child(const LinkPointer& child, const Json& message);
  void drop_child(const LinkPointer& child);
  void glance();
  void note_lapse(const std::string& machine, Lapse lapse);
  [[nodiscard]] bool has_overdue_relay() const;
  void hear_parent(const Json& message);
  // `message` has the "aside", and may say which machine it is "for". `child` is "" for the parent.
  void hear_aside(const Json& message, const std::string& child) const;
  void note_report(Report report, const Link* via);
  void note_gone(const std::string& machine, const Link* via, Absence absence);
  void note_arrival(const std::string& machine);
  void set_common(const std::string& key, Json value);
  void replace_board(const Json& board);
  // A parcel has the "text" of some JobNews, and goes "to" those machines, or without that to all.
  void hear_parcels(const Json& parcels, Stamp version);
  void pass_on(const Json& parcels, Stamp version);
  void send_news(bool briefing);
  [[nodiscard]] Json changed_tallies();
  void request_up();
  void send_up();
  void send_down();
  void send_pulse();
  void broadcast(const Json& message);

  Machine& machine_;
  std::function<void(const Names&)> on_board_;
  std::vector<Hearer> hearers_;
  std::optional<Root> root_;
  LinkPointer parent_;
  std::vector<LinkPointer> children_;
  std::size_t next_relay_ = 0;
  Pulse pulse_;
  Pulse last_rooted_pulse_;
  double rooted_at_ = 0;
  unsigned cut_off_ticks_ = 0;
  std::uint64_t ticks_ = 0;

  Json board_ = Json::object();
  std::size_t members_ = 0;
  std::atomic<Instant> last_loss_{};
  Stamp version_;
  Stamp sent_version_;
  JobBoards job_boards_;
  Audiences audiences_;
  Names unfollowed_keys_;  // of jobs, which the coordinator has changed and its own machine is yet to see
  Totals totals_;
  Json unsent_board_ = Json::object();
  std::map<std::string, Entry> entries_;  // of the subtree
  std::set<std::string> unsent_reports_;
  std::map<std::string, Absence> unsent_losses_;
  Names unsent_late_;
  std::map<std::string, Lapse> unsent_lapses_;
  Names unsent_arrivals_;
  Tallies own_tallies_;
  Tallies sent_tallies_;
  bool urgent_ = false;
  Deferred upward_;
  Deferred downward_;
  Deferred newscaster_;
  Deferred glancer_;
};
TROTH_JSON(Tree::Pulse, path, age, ailing, attempts, task_rate, memory_bytes)

}  // namespace troth::keeper
