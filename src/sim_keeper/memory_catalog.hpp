// A catalog that no machine holds. It keeps the invariants of catalog/store.hpp, but can stall, fail, leave a
// write in doubt, and go back. Like the keepers' own, it begins a timeline whenever it is taken up from
// disks. At a site it does not, and a new coordinator must find that out.
#pragma once

#include <map>

#include "catalog/access.hpp"
#include "catalog/etcd_run.hpp"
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
  [[nodiscard]] bool has_run_on(bool is_witness) override;
  void set_allowance(catalog::Timeout /*allowance*/) override {}

  void stall_for(Duration time) { stalls_until_ = std::max(stalls_until_, now() + time); }
  // Meanwhile many calls fail, and many writes are left in doubt.
  void falter_for(Duration time) { falters_until_ = std::max(falters_until_, now() + time); }
  void slow_down(Duration most_latency) { most_latency_ = most_latency; }
  [[nodiscard]] bool answers() const { return now() >= stalls_until_; }
  [[nodiscard]] Records snapshot() const;
  // At the operator's word.
  void go_back_to(const Records& snapshot);
  // The keepers have lost their power.
  void reopen();

  void move_to_site() { is_at_site_ = true; }
  // These are for a site's.
  struct Backup {
    Records records;
    catalog::EtcdRun run;
    catalog::EtcdRun noted_run;
  };
  [[nodiscard]] Backup back_up() const { return {snapshot(), run_, noted_run_}; }
  // Requires: no keeper that runs has heard of a later write, since its mark would show the loss.
  void restore_unseen(const Backup& backup);
  void elect_leader() { ++run_.term; }

 private:
  // Returns false if the calling thread's machine gets no answer in time.
  [[nodiscard]] bool reach(catalog::Timeout timeout) const;
  [[nodiscard]] bool falters() const { return now() < falters_until_ && dice().one_in(3); }
  void take_time() const { sleep_for(dice().up_to(most_latency_)); }
  catalog::Outcome apply(const catalog::Transaction& transaction);

  void replace_records(const Records& snapshot);

  Monitor& monitor_;
  Process& process_ = new_process("catalog");
  std::map<std::string, catalog::Record> records_;
  catalog::Version revision_ = 0;
  Duration most_latency_ = 2ms;
  Instant stalls_until_;
  Instant falters_until_;
  bool is_at_site_ = false;
  catalog::EtcdRun run_{"model", 1, 1};
  catalog::EtcdRun noted_run_;  // by the last write of a coordinator
  unsigned restores_ = 0;
  std::map<const Process*, unsigned> restores_at_election_;
};

}  // namespace troth::keeper::simulated
