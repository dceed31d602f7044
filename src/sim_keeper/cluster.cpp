#include "sim_keeper/cluster.hpp"

#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

Machine& Cluster::add_machine() {
  const std::string name = "m" + std::to_string(machines.size());
  const std::string label =
      failure_domains == 0 ? "" : "rack" + std::to_string(machines.size() % failure_domains);
  return machines[name] = {name, label};
}

void Cluster::start(Machine& machine) {
  machine.is_dark = false;
  schedule(new_process(machine.name, &machine), {}, [this, &machine] {
    // Its threads are never unwound, so it must last.
    machine.keeper = new Keeper(*this);  // NOLINT(cppcoreguidelines-owning-memory)
  });
  sleep_for({});
}

void Cluster::kill(Machine& machine) {
  if (machine.keeper == nullptr) return;
  Process& process = std::exchange(machine.keeper, nullptr)->process;
  process.is_dead = true;
  if (dice().one_in(2)) machine.disk.cache.clear();
  monitor.on_fault(machine);
}

Machine& Cluster::any_machine() { return machines.at("m" + std::to_string(dice().below(machines.size()))); }

}  // namespace troth::keeper::simulated
