// A modelled keeper's part in elections, and its real Coordinator while it has won one.
#pragma once

#include "keeper/coordinator/coordinator.hpp"
#include "sim_keeper/machine.hpp"

namespace troth::keeper::simulated {

class Office {
 public:
  explicit Office(Keeper& keeper);

  void tick();
  // It stands, although the coordinator may be sound.
  void overthrow();
  // These two answer "attach", and the requests that are the coordinator's.
  [[nodiscard]] Json describe() const;
  [[nodiscard]] Json coordinate(const Json& request);

  std::atomic<bool> leaves = false;

 private:
  [[nodiscard]] Host make_host();
  void seek();
  // Returns false if that coordinator is gone.
  [[nodiscard]] bool attach(const Leader& leader);
  void stand(Leader leader, catalog::Version version);

  Keeper& keeper_;
  const Config config_;
  const Caller caller_;
  std::atomic<bool> abstaining_ = false;
  const Host host_;
  std::unique_ptr<Coordinator> coordinator_;
  Leader leader_;  // as the catalog last had it
  bool is_seeking_ = false;
  bool overthrows_ = false;
  Instant lost_at_;
  unsigned ailing_ticks_ = 0;
};

}  // namespace troth::keeper::simulated
