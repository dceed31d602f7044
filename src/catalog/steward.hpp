// Decides when this machine should hand the catalog over to a new era, and says why it is stalled.
#pragma once

#include <atomic>

#include "catalog/handover.hpp"
#include "catalog/healer.hpp"

namespace troth::catalog {

// A handover that ends an era of etcd while it works.
struct Renewal {
  Layout layout;
  std::map<std::string, std::string> processes;  // of its voters then, as Peers has them
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Renewal, layout, processes)

class Steward {
 public:
  Steward(const Options& options, Network& network, Peers& peers, Replica& replica);

  // Does what is due, which may take seconds, and may throw. Call it often, from one thread.
  void step();

  // These may be called from any thread, and do not block.
  // Returns "", or why a handover without just these machines has been refused. No machines withdraws it.
  [[nodiscard]] std::string give_up_on(const std::vector<std::string>& machines, bool force);
  [[nodiscard]] std::string problem() const;
  void end_era(std::uint64_t era) { era_to_end_ = era; }
  // Every voter is told before the first is sealed, so that another can finish it.
  void expect(Renewal renewal);

 private:
  // The voters of a layout, as last heard.
  struct Census {
    std::vector<Holder> staying;
    std::vector<View> views;          // of those staying that were heard
    std::vector<std::string> silent;  // the rest of those staying
    std::vector<std::string> written_off;
    std::size_t excused = 0;
    std::size_t seated = 0;
    std::size_t pending = 0;  // about to be seated
    bool active = false;      // some member works, or is starting
  };

  // The operator's word.
  struct Waiver {
    std::set<std::string> lost;
    bool forced = false;
  };

  [[nodiscard]] Census count(const Layout& layout, const std::set<std::string>& lost) const;
  [[nodiscard]] bool broken(const Layout& layout, const Census& census, const Rivalry& rivalry) const;
  // Whether those voters have run without a break since the era, or the one before if it has yet to open, was
  // last known to work.
  [[nodiscard]] bool saw_renewal(const Layout& layout, const std::vector<Holder>& voters) const;
  // Returns whether every voter has heard of it.
  [[nodiscard]] bool announce_renewal(const Layout& layout,
                                      const std::map<std::string, std::string>& processes);
  // As count(), but leaves out one voter that has fallen silent in such a renewal.
  [[nodiscard]] Census count_for_handover(const Layout& layout, const std::set<std::string>& lost) const;
  [[nodiscard]] Waiver given_up() const;
  void withdraw_if_heard(const Layout& layout);
  void heal(const Layout& layout);
  void consider_conceding(const Layout& layout);
  void consider_creating();
  void consider_handover(const Layout& layout);
  // Whether every machine that would be a member of a new etcd has just been found able to.
  [[nodiscard]] bool confirm_etcd(const Handover& plan);
  // Throws if there are `objections`, or the records give one.
  void approve(const Table& table, const std::set<std::string>& lost, std::vector<std::string> objections);
  void run(Handover plan);

  const Options& options_;
  Network& network_;
  Peers& peers_;
  Replica& replica_;
  const bool may_create_;
  const Instant began_ = now();

  std::optional<Healer> healer_;
  Instant last_healing_;
  Instant next_handover_;
  Duration handover_pause_{};
  std::string weighed_;  // the tokens of the last era that was weighed against a fork, and of that
  std::string token_;    // of the era last seen
  Instant era_seen_;     // when it was first seen
  Instant era_active_;   // when it was last seen to be active
  std::uint64_t cleared_era_ = 0;

  std::atomic<std::uint64_t> era_to_end_ = 0;
  mutable std::mutex mutex_;
  Renewal renewal_;  // the last that was begun
  Waiver given_up_;
  Layout given_up_in_;
  Instant given_up_at_;
  std::string objection_;  // to going on without given_up_
};

}  // namespace troth::catalog
