#include "sim_keeper/faults.hpp"

#include <fmt/format.h>

#include "sim_keeper/keeper.hpp"

namespace troth::keeper::simulated {

const std::vector<Faults::Kind>& Faults::kinds() {
  static const std::vector<Kind> all{{"crash", &Faults::crash, true},
                                     {"pause", &Faults::pause},
                                     {"cut off", &Faults::cut_off},
                                     {"slow link", &Faults::slow_link},
                                     {"empty disk", &Faults::empty_disk, true},
                                     {"old disk", &Faults::old_disk, true},
                                     {"decay", &Faults::decay},
                                     {"overthrow", &Faults::overthrow},
                                     {"join", &Faults::join},
                                     {"drain", &Faults::drain, true},
                                     {"retire", &Faults::retire, true},
                                     {"forget", &Faults::forget, true},
                                     {"resets", &Faults::resets},
                                     {"stall catalog", &Faults::stall_catalog},
                                     {"falter catalog", &Faults::falter_catalog},
                                     {"go back", &Faults::go_back},
                                     {"power cut", &Faults::power_cut}};
  return all;
}

// A run that has few kinds goes deeper into each.
void Faults::inflict(Instant until) {
  std::vector<Kind> chosen{kinds()[dice().below(kinds().size())]};
  std::ranges::copy_if(kinds(), std::back_inserter(chosen),
                       [odds = dice().between(2, 6)](const Kind&) { return dice().one_in(odds); });
  const Duration mean_gap = dice().among({1s, 2s, 4s});
  for (sleep_for(dice().exponential(mean_gap)); now() < until; sleep_for(dice().exponential(mean_gap)))
    begin(chosen[dice().below(chosen.size())], choose_machine());
  while (under_way_ > 0) sleep_for(500ms);
}

Machine& Faults::choose_machine() {
  const auto leads = [](const auto& each) {
    return each.second.keeper != nullptr && each.second.keeper->board.leads();
  };
  const auto coordinator = std::ranges::find_if(cluster_.machines, leads);
  return coordinator != cluster_.machines.end() && dice().one_in(4) ? coordinator->second
                                                                    : cluster_.any_machine();
}

void Faults::begin(const Kind& kind, Machine& machine) {
  if (machine.keeper == nullptr || (kind.turns_off && !claimed_.insert(machine.name).second)) return;
  ++under_way_;
  start_thread(current_process(), {}, [this, kind, &machine] {
    log_line(fmt::format("{}, with {}", kind.name, machine.name));
    cluster_.monitor.count(kind.name);
    if (machine.keeper != nullptr) (this->*kind.inflict)(machine);
    log_line(fmt::format("{}, with {}, is over", kind.name, machine.name));
    if (kind.turns_off) claimed_.erase(machine.name);
    --under_way_;
  });
}

Duration Faults::a_while() { return dice().up_to(dice().among<Duration>({500ms, 3s, 10s, 25s})); }

void Faults::stay_off(Machine& machine) {
  cluster_.kill(machine);
  machine.is_dark = dice().one_in(2);
  sleep_for(a_while());
  cluster_.start(machine);
}

void Faults::crash(Machine& machine) { stay_off(machine); }

void Faults::pause(Machine& machine) {
  const Duration time = a_while();
  Process& process = machine.keeper->process;
  process.paused_until = std::max(process.paused_until, now() + time);
  cluster_.monitor.on_fault(machine, time);
  sleep_for(time);
}

void Faults::cut_off(Machine& machine) {
  const Duration time = a_while();
  machine.is_cut_off = true;
  cluster_.monitor.on_fault(machine, time);
  sleep_for(time);
  machine.is_cut_off = false;
}

void Faults::slow_link(Machine& machine) {
  const Duration time = a_while();
  machine.lag = dice().up_to(1s);
  cluster_.monitor.on_fault(machine, time);
  sleep_for(time);
  machine.lag = {};
}

void Faults::empty_disk(Machine& machine) {
  cluster_.monitor.change_disk(machine, {});
  stay_off(machine);
}

void Faults::old_disk(Machine& machine) {
  const Disk backup = machine.disk;
  sleep_for(a_while());
  cluster_.monitor.change_disk(machine, backup);
  stay_off(machine);
}

void Faults::decay(Machine& machine) {
  Disk damaged = machine.disk;
  if (damaged.kept.empty()) return;
  const auto file =
      std::next(damaged.kept.begin(), static_cast<std::ptrdiff_t>(dice().below(damaged.kept.size())));
  damaged.cache.erase(file->second.file->blob().hash);
  damaged.kept.erase(file);
  cluster_.monitor.change_disk(machine, damaged);
  Keeper& keeper = *machine.keeper;
  schedule(keeper.process, dice().up_to(1s), [&keeper] { keeper.note_damage(); });
  sleep_for(1s);
}

void Faults::overthrow(Machine& machine) {  // NOLINT(readability-convert-member-functions-to-static)
  machine.keeper->office.overthrow();
}

void Faults::join(Machine& /*machine*/) {
  Machine& newcomer = cluster_.add_machine();
  unsure_until_[newcomer.name] = now() + 5s;
  cluster_.start(newcomer);
}

void Faults::make_room_to_leave(Machine& machine) {
  leaving_.insert(machine.name);
  if (cluster_.machines.size() < leaving_.size() + 2 || dice().one_in(4)) join(machine);
}

std::size_t Faults::count_staying() const {
  constexpr unsigned most_boards = 16;
  unsigned boards = 0;
  std::size_t fewest = SIZE_MAX;
  for (const auto& [name, machine] : cluster_.machines) {
    if (machine.keeper == nullptr || !machine.keeper->board.is_rooted()) continue;
    const Board& board = machine.keeper->board;
    const Json* const leavers = board.find(departures_key);
    const auto stays = [&](const auto& each) {
      const std::string& other = each.first;
      return !leaving_.contains(other) &&
             (!unsure_until_.contains(other) || unsure_until_.at(other) < now()) &&
             board.find(board_key(member_prefix, other)) != nullptr &&
             (leavers == nullptr || !leavers->contains(other));
    };
    fewest = std::min(fewest, static_cast<std::size_t>(std::ranges::count_if(cluster_.machines, stays)));
    if (++boards == most_boards) break;
  }
  return boards == 0 ? 0 : fewest;
}

void Faults::destroy(Machine& machine) {
  cluster_.kill(machine);
  machine.disk = {};
  machine.is_gone = true;
}

void Faults::drain(Machine& machine) {
  make_room_to_leave(machine);
  Keeper* const keeper = machine.keeper;
  const Duration grace = dice().among({5s, 27s});
  if (keeper != nullptr) schedule(keeper->process, {}, [keeper, grace] { keeper->give_notice(grace); });
  for (const Instant end = now() + grace; keeper != nullptr && machine.keeper == keeper && now() < end;
       sleep_for(200ms)) {
    if (!keeper->end()) continue;
    // An operator who knows that one machine stays may do with its copies alone.
    const bool is_drained = keeper->end() == Leaver::Stage::drained;
    if (!is_drained && (keeper->end() == Leaver::Stage::halted || count_staying() == 0)) break;
    cluster_.monitor.on_let_go(machine, is_drained ? 2 : 1);
    return destroy(machine);
  }
  leaving_.erase(machine.name);
  stay_off(machine);
}

void Faults::retire(Machine& machine) {
  make_room_to_leave(machine);
  Client client(cluster_);
  for (const Instant end = now() + dice().among({3s, 30s}); now() < end; sleep_for(200ms)) {
    const Instant asked_at = now();
    const Json answer = client.try_once("retire", {{"machine", machine.name}});
    // A real keeper asks once more itself, just before it stops.
    if (!answer.value("waiting", "no answer").empty() || now() > asked_at + 500ms) continue;
    cluster_.monitor.on_let_go(machine, count_staying());
    destroy(machine);
    const Json request{{"machines", Names{machine.name}}, {"unheard", true}};
    for (int tries = 0; tries < 20 && !client.ask("forget", request).empty(); ++tries) sleep_for(500ms);
    return;
  }
  leaving_.erase(machine.name);
  unsure_until_[machine.name] = now() + 30s;
}

void Faults::forget(Machine& machine) {
  make_room_to_leave(machine);
  cluster_.kill(machine);
  Client client(cluster_);
  for (const Instant end = now() + a_while(); now() < end; sleep_for(500ms)) {
    const bool may_be_unheard = dice().one_in(4);
    if (!client.try_once("forget", {{"machines", Names{machine.name}}, {"unheard", may_be_unheard}}).empty())
      continue;
    cluster_.monitor.on_forgotten(machine, may_be_unheard);
    return destroy(machine);
  }
  leaving_.erase(machine.name);
  cluster_.start(machine);
}

void Faults::forget_the_gone() {
  Names gone;
  for (const auto& [name, machine] : cluster_.machines) {
    if (machine.is_gone) gone.push_back(name);
  }
  for (Client client(cluster_);
       !gone.empty() && client.ask("forget", {{"machines", gone}, {"force", true}}).contains("refused");)
    sleep_for(1s);
}

void Faults::resets(Machine& /*machine*/) {
  cluster_.network.reset_one_in(dice().among({4U, 20U}));
  sleep_for(a_while());
  cluster_.network.reset_one_in(0);
  sleep_for(10s);  // for the requests that are late
}

void Faults::stall_catalog(Machine& /*machine*/) {
  const Duration time = a_while() / 2;
  cluster_.catalog.stall_for(time);
  sleep_for(time);
}

void Faults::falter_catalog(Machine& /*machine*/) {
  const Duration time = a_while();
  cluster_.catalog.falter_for(time);
  sleep_for(time);
}

void Faults::go_back(Machine& machine) {
  const MemoryCatalog::Records snapshot = cluster_.catalog.snapshot();
  sleep_for(a_while());
  if (snapshot.empty()) return;
  log_line("the catalog goes back");
  cluster_.catalog.go_back_to(snapshot);
  if (dice().one_in(2)) power_cut(machine);
}

void Faults::power_cut(Machine& /*machine*/) {
  std::vector<Machine*> stopped;
  for (auto& [name, machine] : cluster_.machines) {
    if (machine.keeper == nullptr || !claimed_.insert(name).second) continue;
    cluster_.kill(machine);
    stopped.push_back(&machine);
  }
  cluster_.catalog.reopen();
  while (!stopped.empty()) {
    sleep_for(dice().up_to(2s) / stopped.size());
    std::swap(stopped.back(), stopped[dice().below(stopped.size())]);
    cluster_.start(*stopped.back());
    claimed_.erase(stopped.back()->name);
    stopped.pop_back();
  }
}

}  // namespace troth::keeper::simulated
