#include "keeper/coordinator/placement.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t named_machines = 4;  // in one message
constexpr std::size_t most_spares_tried = 8;
// No job waits for a machine that had been down for this long when it was submitted.
constexpr Duration long_gone = 10min;
// How long a job waits for a machine before it tries whether it fits without, from its root.
constexpr Duration trial_delay = 30s;

const Standing& standing_of(const std::string& name, const Fleet& fleet) {
  return *std::ranges::lower_bound(fleet, name, NaturalOrder(), &Standing::name);
}

Locations locations_of(const Fleet& fleet) {
  Locations all;
  for (const Standing& machine : fleet) all.push_back({machine.name, machine.failure_domain});
  return all;
}

template <class Predicate>
Names without(Names names, const Predicate& is_left_out) {
  std::erase_if(names, is_left_out);
  return names;
}

bool has(const Names& names, const std::string& name) { return std::ranges::count(names, name) > 0; }

// Machines of one make differ a little.
bool is_far_larger(std::uint64_t bytes, std::uint64_t other) { return bytes > other + other / 32; }

}  // namespace

Placement::Choice Placement::choose(const Fleet& fleet, const std::vector<Claim>& claims, std::size_t index,
                                    bool has_run, Instant now) {
  const Names wanted = acceptable(fleet);
  const std::size_t most = most_ == 0 ? wanted.size() : std::min<std::size_t>(most_, wanted.size());
  std::size_t needed = has_run ? machines_needed(fleet) : std::max<std::size_t>(most, 1);
  const bool from_root =
      wanted.size() < needed && wanted.size() >= least_from_root_ && now >= ran_out_at_ + trial_delay;
  if (from_root) needed = wanted.size();
  Names free = unclaimed(wanted, claims, index, Yield::to_all);
  // The machine that holds a lone machine's second copy, if no other could load that, even if it is busy.
  if (needed == 1 && previous_.size() > previous_working_ && previous_.front().empty() &&
      has(wanted, previous_.back()) && !has(free, previous_.back()))
    free.push_back(previous_.back());
  if (free.size() < needed) free = unclaimed(wanted, claims, index, Yield::to_older);

  if (free.size() < needed && !has_run) {
    return {.waiting = fmt::format("queued: it needs {} machines and {} are free", needed, free.size()),
            .holds_up_the_queue = true};
  }
  if (free.size() < needed) {
    const bool holds = needed > 1 && (wanted.size() >= needed || now < ran_out_at_ + longest_idle_claim);
    aside_ = !holds && wanted.size() < needed;
    return {.waiting = describe_wait(fleet, wanted), .holds_up_the_queue = holds};
  }
  aside_ = false;
  Choice choice{choose_machines(previous_, across_domains(free, locations_of(fleet), most, previous_), most)};
  choice.from_root = from_root;
  if (stay_ == 0 && faults_.has_suspects() && needs_retiring(fleet))
    stay_ = std::exchange(next_stay_, 2 * next_stay_);
  choice.working = static_cast<std::uint32_t>(choice.machines.size());
  if (choice.working > 1 || !needs_spare_) return choice;
  if (const std::string spare = spare_for(choice.machines.front(), fleet); !spare.empty())
    choice.machines.push_back(spare);
  return choice;
}

Claim Placement::claim() const {
  Names machines = previous_;
  machines.resize(aside_ ? 0 : std::min(previous_working_, machines.size()));
  return {without(machines, [this](const std::string& name) {
    return faults_.is_suspect(name) || refused_.contains(name) || unfit_.contains(name);
  })};
}

void Placement::prefer(Names machines, std::size_t working) {
  previous_ = std::move(machines);
  previous_working_ = working;
}

void Placement::want_benched(bool wanted) {
  wants_benched_ = wanted;
  leaves_singly_ = leaves_singly_ || wanted;
}

Names Placement::matching(const Fleet& fleet, bool including_retiring) const {
  const std::set<std::string> large = wants_largest_ ? largest(fleet) : std::set<std::string>();
  Names names;
  bool one_has_left = wants_benched_;
  for (const Standing& machine : fleet) {
    if (!machine.up || refused_.contains(machine.name) || (wants_largest_ && !large.contains(machine.name)))
      continue;
    if (including_retiring || !machine.retiring ||
        (leaves_singly_ && has(previous_, machine.name) && std::exchange(one_has_left, true)))
      names.push_back(machine.name);
  }
  return names;
}

std::set<std::string> Placement::largest(const Fleet& fleet) const {
  Fleet ranked = fleet;
  std::erase_if(ranked, [this](const Standing& machine) { return !may_return(machine); });
  std::ranges::stable_sort(ranked, std::greater(), [](const Standing& machine) {
    return std::tuple(machine.memory_bytes, machine.up, !machine.retiring);
  });
  std::set<std::string> names;
  for (const Standing& machine : ranked) {
    if (names.size() < most_ || !is_far_larger(ranked.front().memory_bytes, machine.memory_bytes))
      names.insert(machine.name);
  }
  return names;
}

bool Placement::may_return(const Standing& machine) const {
  return machine.down_since >= submitted_at_ - long_gone && !refused_.contains(machine.name);
}

Names Placement::candidates(const Fleet& fleet) const {
  const Names all = matching(fleet, needs_retiring(fleet));
  Names fit = without(all, [this](const std::string& name) { return unfit_.contains(name); });
  if (!fit.empty()) return fit;
  const Names rested =
      without(all, [&](const std::string& name) { return standing_of(name, fleet).benched; });
  return rested.empty() ? all : rested;
}

bool Placement::misses_sound_machine(const Fleet& fleet, Instant now) const {
  return std::ranges::any_of(fleet, [&](const Standing& machine) {
    return !machine.up && machine.down_since >= now - long_gone && !refused_.contains(machine.name) &&
           !faults_.is_suspect(machine.name);
  });
}

bool Placement::is_patient(Instant now) {
  patient_since_ = std::min(patient_since_, now);
  return now < patient_since_ + long_gone;
}

bool Placement::awaits_sound_machine(const Fleet& fleet, Instant now) {
  const Names sound = without(matching(fleet, false), [this](const std::string& name) {
    return !unfit_.contains(name) || faults_.is_suspect(name);
  });
  if ((sound.empty() && !misses_sound_machine(fleet, now)) || !is_patient(now)) return false;
  for (const std::string& name : sound) unfit_.erase(name);
  return true;
}

Names Placement::acceptable(const Fleet& fleet) const {
  const std::size_t needed = machines_needed(fleet);
  Names pool = faults_.without_suspects(matching(fleet, needs_retiring(fleet)), candidates(fleet));
  if (needed > 1 && pool.size() < needed) pool = matching(fleet, needs_retiring(fleet));
  const auto is_benched = [&](const std::string& name) { return standing_of(name, fleet).benched; };
  Names fit =
      without(pool, [&](const std::string& name) { return is_benched(name) && unfit_.contains(name); });
  Names rested = wants_benched_ ? fit : without(pool, is_benched);
  return !rested.empty() || needed > 1 ? rested : !fit.empty() ? fit : pool;
}

// One in another failure domain: the one that it had, or else one far away. One that could not take over
// comes last.
std::string Placement::spare_for(const std::string& machine, const Fleet& fleet) const {
  for (const Standing& other : fleet) {
    if (wants_benched_ && other.up && other.name != machine && has(sought_, other.name)) return other.name;
  }
  const std::string& label = standing_of(machine, fleet).failure_domain;
  const auto cost = [&](const Standing& other) {
    const bool had = previous_.size() == 2 && previous_.back() == other.name;
    return std::tuple(other.benched && !(had && wants_benched_), refused_.contains(other.name),
                      unfit_.contains(other.name), other.failure_domain == label, !had);
  };
  const Standing* best = nullptr;
  for (const std::string& name : spare_order(machine, locations_of(fleet))) {
    const Standing& other = standing_of(name, fleet);
    if (!other.up || other.retiring || (other.benched && unfit_.contains(other.name))) continue;
    if (best == nullptr || cost(other) < cost(*best)) best = &other;
  }
  return best == nullptr ? "" : best->name;
}

std::string Placement::describe_wait(const Fleet& fleet, const Names& wanted) const {
  const std::size_t needed = machines_needed(fleet);
  if (needed == 1 && !wanted.empty()) {
    return wanted.size() < matching(fleet, false).size() && faults_.has_suspects()
               ? "it failed on the machines that are free, and waits for another"
               : "other jobs have its machines";
  }
  std::string need = needed > 1 ? fmt::format("it ran out of memory, and needs at least {} machines", needed)
                     : wants_largest_ ? "it ran out of memory, and needs a larger machine"
                     : refused_.empty()
                         ? "no machine is up that can take it"
                         : "no machine is up whose nodes match the job's in build and arithmetic";
  if (wanted.size() >= needed) return need + " to be free";
  Names away;
  for (const Standing& machine : fleet) {
    if ((!machine.up || machine.benched) && !refused_.contains(machine.name) && away.size() < named_machines)
      away.push_back(machine.name);
  }
  if (away.empty()) return need;
  return fmt::format("{}; waiting for {} to return, or for `troth forget`", need, fmt::join(away, ", "));
}

bool Placement::replace_spare(const std::string& machine, const std::string& spare, const Fleet& fleet) {
  note_unfit(spare);
  const std::string next = spare_for(machine, fleet);
  return unfit_.size() <= most_spares_tried && !next.empty() && !unfit_.contains(next);
}

void Placement::note_fit(const Names& machines) {
  for (const std::string& name : machines) unfit_.erase(name);
  patient_since_ = Instant::max();
  if (stay_ > 0) --stay_;
}

bool Placement::note_no_memory(std::size_t working, const Fleet& fleet, Instant now, bool restored) {
  ran_out_at_ = now;
  if (!restored) least_from_root_ = std::max(least_from_root_, working + 1);
  const bool more = working < machines_possible(fleet);
  least_machines_ = more ? std::max(least_machines_, working + 1) : working;
  return more;
}

bool Placement::note_small_machines(const Names& machines, const Fleet& fleet) {
  std::uint64_t least = UINT64_MAX;
  for (const std::string& name : machines) least = std::min(least, standing_of(name, fleet).memory_bytes);
  const auto is_better = [&](const Standing& other) {
    return may_return(other) && is_far_larger(other.memory_bytes, least) && !has(machines, other.name);
  };
  return most_ > 0 && std::ranges::any_of(fleet, is_better) && !std::exchange(wants_largest_, true);
}

bool Placement::needs_retiring(const Fleet& fleet) const {
  if (std::ranges::none_of(fleet, &Standing::retiring)) return false;
  if (stay_ > 0) return true;
  const std::size_t needed = machines_needed(fleet);
  if (needed > 1) return matching(fleet, false).size() < needed;
  const auto is_suspect = [this](const std::string& name) { return faults_.is_suspect(name); };
  return std::ranges::all_of(matching(fleet, false), is_suspect) &&
         !std::ranges::all_of(matching(fleet, true), is_suspect);
}

std::size_t Placement::machines_possible(const Fleet& fleet) const {
  const auto count = static_cast<std::size_t>(
      std::ranges::count_if(fleet, [this](const Standing& machine) { return may_return(machine); }));
  return most_ == 0 ? count : std::min<std::size_t>(count, most_);
}

std::size_t Placement::machines_needed(const Fleet& fleet) const {
  return least_machines_ == 1 ? 1 : std::clamp<std::size_t>(machines_possible(fleet), 1, least_machines_);
}

}  // namespace troth::keeper
