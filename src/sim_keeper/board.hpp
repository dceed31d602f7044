// A modelled Tree. Every keeper is a child of the root and a deputy, and shares the root's copy of the board.
// What a link carries comes in order. Once a cut has lost something of that, the link is only silent.
#pragma once

#include "control/policy.hpp"
#include "keeper/membership/tree_root.hpp"
#include "sim_keeper/machine.hpp"

namespace troth::keeper::simulated {

class Monitor;

class Board final : public TreeRoot {
 public:
  // `on_change` gets the keys that have changed.
  Board(Process& process, Loop& loop, Monitor& monitor, std::function<void(const Names&)> on_change);

  void lead(std::uint64_t term, const Json& board, Root root) override;
  void resign() override;
  void publish(const std::string& key, Json value) override;
  void set_deputies(const Names& /*machines*/) override {}
  void set_ailing(bool ailing) override { is_ailing_ = ailing; }

  [[nodiscard]] const Json* find(const std::string& key) const override;
  [[nodiscard]] Presence presence_of(const std::string& machine) const override;
  [[nodiscard]] bool reaches(const std::string& machine) const override {
    return children_.contains(machine);
  }
  [[nodiscard]] Stamp version() const override { return {term_}; }
  [[nodiscard]] Tallies tallies() const override;
  [[nodiscard]] std::size_t members() const override;
  [[nodiscard]] Timeout allowance() const override { return allowance_for(children_.size()); }
  [[nodiscard]] std::string last_coordinator() const override { return last_coordinator_; }
  [[nodiscard]] Tally last_total(const std::string& /*token*/) const override { return {}; }
  [[nodiscard]] double rooted_at() const override { return rooted_at_; }

  [[nodiscard]] bool leads() const { return root_.has_value(); }
  [[nodiscard]] bool is_rooted() const { return parent_ != nullptr; }
  [[nodiscard]] bool hears_of_ailing() const { return is_rooted() && parent_->root.is_ailing_; }
  // Requires: `root` leads.
  void attach_to(Board& root);
  void leave_parent();
  void send_up(std::optional<Report> report, Tallies tallies);
  void tick();

 private:
  using Entries = std::map<std::string, std::shared_ptr<const Json>>;
  struct End {
    bool is_open = true;
    Silence silence{};
    Instant last_arrival{};
  };
  struct Link {
    Board& root;
    Board& child;
    End at_root{};
    End at_child{};
    bool is_broken = false;
    Tallies tallies{};

    // To the root if it `goes_up`.
    void carry(bool goes_up, Action arrival);
    // What one end makes of a tick: nothing, or why it closes.
    [[nodiscard]] std::optional<Loss> watch(bool from_root);
  };

  void send_down();
  void hear(std::shared_ptr<const Entries> entries, std::uint64_t term, Names keys);

  Process& process_;
  Monitor& monitor_;
  const std::function<void(const Names&)> on_change_;
  std::shared_ptr<const Entries> heard_ = std::make_shared<const Entries>();
  std::uint64_t term_ = 0;
  std::string last_coordinator_;
  double rooted_at_ = 0;
  std::shared_ptr<Link> parent_;

  // These are the root's.
  std::optional<Root> root_;
  Entries published_;
  Names unsent_keys_;
  Deferred sender_;
  std::map<std::string, std::shared_ptr<Link>> children_;  // with itself
  bool is_ailing_ = false;
};

}  // namespace troth::keeper::simulated
