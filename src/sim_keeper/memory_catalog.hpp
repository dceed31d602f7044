// A catalog that no machine holds, like a site's etcd. It keeps the invariants of catalog/store.hpp, but can
// stall, fail, leave a write in doubt, and go back.
#pragma once

#include <map>

#include "catalog/access.hpp"
#include "sim_keeper/machine.hpp"

namespace troth::keeper::simulated {

class Monitor;

class MemoryCatalog final : public catalog::Store, public catalog::Access {
 public:
  using Records = std::vector<catalog::Record>;

  explicit MemoryCatalog(Monitor& monitor) : monitor_(monitor) {}

  catalog::Lookup get(const std::string& key, catalog::Timeout timeout) override;
  catalog::Listing list(const std::string& prefix, catalog::Timeout timeout) override;
  catalog::Outcome commit(const catalog::Transaction& transaction, catalog::Timeout timeout) override;

  Store& store() override { return *this; }
  [[nodiscard]] catalog::Health health() const override { return {.backend = "site etcd"}; }
  [[nodiscard]] std::string news() const override { return ""; }
  [[nodiscard]] bool has_run_on(bool /*is_witness*/) override { return true; }
  void set_allowance(catalog::Timeout /*allowance*/) override {}

  void stall_for(Duration time) { stalls_until_ = std::max(stalls_until_, now() + time); }
  // Meanwhile many calls fail, and many writes are left in doubt.
  void falter_for(Duration time) { falters_until_ = std::max(falters_until_, now() + time); }
  void slow_down(Duration most_latency) { most_latency_ = most_latency; }
  [[nodiscard]] bool answers() const { return now() >= stalls_until_; }
  [[nodiscard]] Records snapshot() const;
  // Both begin another timeline.
  void go_back_to(const Records& snapshot);
  void reopen();

 private:
  // Returns false if the calling thread's machine gets no answer in time.
  [[nodiscard]] bool reach(catalog::Timeout timeout) const;
  [[nodiscard]] bool falters() const { return now() < falters_until_ && dice().one_in(3); }
  void take_time() const { sleep_for(dice().up_to(most_latency_)); }
  catalog::Outcome apply(const catalog::Transaction& transaction);

  Monitor& monitor_;
  Process& process_ = new_process("catalog");
  std::map<std::string, catalog::Record> records_;
  catalog::Version revision_ = 0;
  Duration most_latency_ = 2ms;
  Instant stalls_until_;
  Instant falters_until_;
};

}  // namespace troth::keeper::simulated
