// A keeper's side of its machine's departure; coordinator/departures.hpp has the other. SIGTERM is notice:
// the keeper reports it, and works on until the coordinator lets it go or its grace is over. For the loop's
// thread only.
#pragma once

#include "catalog/service.hpp"
#include "keeper/supervisor/supervisor.hpp"

namespace troth::keeper {

class Notice {
 public:
  Notice(Machine& machine, const Tree& tree, Supervisor& supervisor, catalog::Service& catalog)
      : machine_(machine), tree_(tree), supervisor_(supervisor), catalog_(catalog) {}

  void give();
  void follow_board();
  void tick();
  [[nodiscard]] bool is_given() const { return given_; }
  // It has had notice, and is stopping without the word that others have all that it had.
  [[nodiscard]] bool is_disk_needed() const { return given_ && !is_drained_; }

 private:
  [[nodiscard]] bool may_be_needed() const;
  void stop_after(Duration delay, const std::string& why);

  Machine& machine_;
  const Tree& tree_;
  Supervisor& supervisor_;
  catalog::Service& catalog_;
  bool given_ = false;
  bool is_drained_ = false;
  bool all_halt_ = false;  // by the last word of a coordinator
  Instant hopes_until_;    // for a coordinator that reaches the catalog
};

}  // namespace troth::keeper
