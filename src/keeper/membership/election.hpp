// Finds the coordinator and joins its tree, or takes its place. It runs on a thread of its own.
//
// There is no lease, and so no clock to trust and no write while all is well. A keeper stands for election
// when the coordinator's process is gone, or when neither it nor the keepers that it asks can hear it. One
// compare-and-set picks the winner, and the Ledger makes a needless election harmless.
// It also stands when the coordinator is heard but cannot work: see CoordinatorWatch and DiskWatch.
//
// In a large cluster, only the coordinator's own children look to the catalog first. Any other keeper stays
// aloof from it and goes to a *guide*: the one that it was given on joining, its parent before a restart, or
// the coordinator when its relay is lost or it gets a leader hint. It turns to the catalog only when that has
// failed for a while.
#pragma once

#include <random>

#include "catalog/service.hpp"
#include "keeper/membership/coordinator_watch.hpp"
#include "keeper/membership/tree.hpp"

namespace troth::keeper {

inline constexpr const char* locked_out_problem =
    "the cluster's credentials have been changed; give this keeper the new ones, or if they are lost, delete "
    "the "
    "key /troth/CLUSTER_ID/records/coordinator in the site's etcd";

// The addresses of other keepers that this one's disk and settings name.
[[nodiscard]] Names known_peers(const Machine& machine);

class Election {
 public:
  // Coordinates until deposed. It is given the leader's record, and every record of the catalog.
  using Reign = std::function<void(const catalog::Record&, const std::vector<catalog::Record>&)>;

  Election(Machine& machine, Tree& tree, catalog::Service& catalog, Reign reign);

  // Throws Expelled if this keeper may not join. After any other failure, run() greets again.
  void greet_first();

  // Ends only by throwing Expelled.
  [[noreturn]] void run();

 private:
  enum class Answer { followed, busy, gone, silent };

  // `current` says whether the catalog has just named the leader.
  void seek(bool current);
  // Each returns whether another keeper answered. `referred` says that it is to be this one's guide.
  // Exchanges catalog contacts with another keeper. Returns false if it knows some and none answered.
  bool greet();
  bool greet_guide_from(const std::string& address);
  bool say_hello(const std::string& address, bool referred);
  void follow_leader_hint();
  // Returns false if a leader hint cut that short.
  [[nodiscard]] bool give_way();
  [[nodiscard]] bool has_leader_hint() const;  // that it would follow
  [[nodiscard]] bool follows_hints() const;
  [[nodiscard]] bool holds_catalog() const;
  void spare_founders();
  void try_guide();
  void set_guide(std::string address, Duration patience);
  Answer attach(std::string address, Timeout timeout, const std::string& expected_boot);
  void follow(const std::shared_ptr<Connection>& parent, const std::string& address);
  // Takes in what the tree now says of the catalog, and of this keeper's place.
  void keep_up(const std::string& parent);
  bool attach_elsewhere(Timeout timeout);
  bool read_leader();
  // Whether this keeper is well enough to coordinate. `leader_is_silent` makes it check its own links first.
  [[nodiscard]] bool may_stand(bool leader_is_silent);
  // The catalog's other holders, and then a few more keepers. Never the coordinator.
  [[nodiscard]] Names witness_addresses();
  [[nodiscard]] std::optional<Names> canvass(std::uint64_t term,
                                             catalog::Whom whom) const;  // as catalog::Canvass
  void stand();
  void abstain(const std::string& reason);
  [[nodiscard]] Duration share_of(Duration whole);  // a random one
  [[nodiscard]] Names known_addresses();

  Machine& machine_;
  Tree& tree_;
  catalog::Service& catalog_;
  Reign reign_;
  std::minstd_rand random_{std::random_device()()};
  CoordinatorWatch watch_{machine_};
  Leader leader_;
  catalog::Version leader_version_ = catalog::absent;
  Moment moment_{security::random_hex(8)};  // in that version
  std::uint64_t silent_term_ = 0;           // whose tree fell silent
  unsigned failures_ = 0;                   // in this term
  bool overthrow_ = false;
  std::uint64_t doubtful_term_ = 0;  // whose claim by this keeper may have been written
  std::uint64_t led_term_ = 0;       // since `leader_` was read. The board of any earlier one is out of date.
  Instant abstain_until_;
  std::optional<Instant> cut_off_since_;
  Duration cut_off_patience_ = std::chrono::seconds(30);
  Timeout listing_limit_ = std::chrono::seconds(20);  // grows if a large catalog takes longer
  Timeout reading_limit_{};  // twice what the last answer took, if the catalog is far away
  unsigned failed_readings_ = 0;
  bool greeted_ = false;
  bool was_admitted_ = false;      // by a greeting, which a working cluster of another version refuses
  Instant opening_since_ = now();  // about when the catalog's first holders became known
  Instant greeted_at_;
  std::string guide_;
  std::shared_ptr<Connection> guide_connection_;  // from the hello, for the attach that follows it
  Instant guided_until_;
  unsigned yields_left_ = 0;
  Names own_addresses_{machine_.self.address};
  std::set<std::string> foreigners_;  // addresses at which another cluster has answered
  bool remote_ = false;               // as Tree::is_remote() last said
  Timeout allowance_;
  std::size_t members_ = 0;
  Instant lost_at_ = now();  // when it last had a place in the tree
  std::string news_;
  std::string noted_parent_;
};

}  // namespace troth::keeper
