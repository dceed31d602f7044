// What befalls only a site's etcd.
#include "sim_keeper/faults.hpp"
#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

void Faults::inflict_on_site(Instant until) {
  static const std::array kinds{Kind{"etcd elects", &Faults::elect_in_etcd},
                                Kind{"restore unseen", &Faults::restore_unseen}};
  for (sleep_for(dice().exponential(6s)); now() < until; sleep_for(dice().exponential(6s)))
    begin(kinds.at(dice().below(kinds.size())), choose_machine());
}

void Faults::elect_in_etcd(Machine& /*machine*/) {
  cluster_.catalog.elect_leader();
  cluster_.catalog.stall_for(dice().up_to(2s));
}

// Every keeper that knows of a later write is restored with it. One may have slept since before the backup.
void Faults::restore_unseen(Machine& machine) {
  const Duration time = a_while();
  Process* const sleeper = dice().one_in(2) ? &machine.keeper->process : nullptr;
  if (sleeper != nullptr) {
    sleeper->paused_until = std::max(sleeper->paused_until, now() + time + 1s);
    cluster_.monitor.on_fault(machine, time + 1s);
  }
  const MemoryCatalog::Backup backup = cluster_.catalog.back_up();
  sleep_for(time);
  std::vector<Machine*> others;
  for (auto& [name, each] : cluster_.machines) {
    if (each.keeper == nullptr || &each.keeper->process == sleeper) continue;
    if (claimed_.contains(name)) return;
    others.push_back(&each);
  }
  for (Machine* const each : others) {
    claimed_.insert(each->name);
    cluster_.kill(*each);
  }
  log_line("the catalog goes back, unseen");
  cluster_.monitor.count("restores unseen");
  cluster_.catalog.restore_unseen(backup);
  for (Machine* const each : others) {
    sleep_for(dice().up_to(4s) / others.size());
    cluster_.start(*each);
    claimed_.erase(each->name);
  }
}

}  // namespace troth::keeper::simulated
