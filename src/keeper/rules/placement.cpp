#include "keeper/rules/placement.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t named_machines = 4;  // in one message
constexpr std::size_t most_spares_tried = 8;
constexpr std::size_t most_full_disks = 8;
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

SharedNames Placement::usually_acceptable(const Fleet& fleet) {
  return std::make_shared<const Names>(Placement(0, false, {}).acceptable(fleet));
}

SharedNames Placement::accepted_of(const Fleet& fleet, const SharedNames& usual) const {
  const bool is_usual = refused_.empty() && unfit_.empty() && shunned_.empty() && full_disks_.empty() &&
                        !faults_.has_suspects() && !wants_largest_ && stay_ == 0 && least_machines_ == 1 &&
                        least_ <= usual->size();
  return is_usual ? usual : std::make_shared<const Names>(acceptable(fleet));
}

void Placement::ask(Bid& bid, const Fleet& fleet, const SharedNames& usual, Instant now) const {
  bid.acceptable = accepted_of(fleet, usual);
  const std::size_t count = bid.acceptable->size();
  bid.most = most_ == 0 ? count : std::min<std::size_t>(most_, count);
  bid.least = bid.has_run || has_range_ ? machines_needed(fleet) : std::max<std::size_t>(bid.most, 1);
  if (count < bid.least && count >= std::max(least_from_root_, least_) && now >= ran_out_at_ + trial_delay)
    bid.least = count;
  bid.keeps_place =
      count >= bid.least ? !bid.has_run || bid.least > 1 : now < ran_out_at_ + longest_idle_claim;
}

Placement::Choice Placement::choose(const Fleet& fleet, Names granted, std::size_t for_groups) {
  aside_ = false;
  // A job's first machines have its root, its dispatcher and the top of each of its trees.
  std::ranges::stable_partition(granted,
                                [&](const std::string& name) { return !standing_of(name, fleet).relays; });
  Choice choice{choose_machines(previous_, granted, granted.size())};
  choice.from_root = granted.size() + for_groups < machines_needed(fleet);
  if (stay_ == 0 && faults_.has_suspects() && needs_retiring(fleet))
    stay_ = std::exchange(next_stay_, 2 * next_stay_);
  choice.working = static_cast<std::uint32_t>(choice.machines.size());
  if (!needs_spare_) return choice;
  if (choice.working > 1) {
    std::ranges::move(spares_apart(choice.machines, fleet), std::back_inserter(choice.machines));
  } else if (const std::string spare = spare_for(choice.machines.front(), fleet); !spare.empty()) {
    choice.machines.push_back(spare);
  }
  return choice;
}

void Placement::claim(Bid& bid) const {
  bid.machines = previous_;
  bid.machines.resize(std::min(previous_working_, previous_.size()));
  std::erase_if(bid.machines, [this](const std::string& name) {
    return faults_.is_suspect(name) || refused_.contains(name) || unfit_.contains(name) || shuns(name);
  });
  bid.claims = !aside_;
}

void Placement::prefer(Names machines, std::size_t working) {
  previous_ = std::move(machines);
  previous_working_ = working;
}

Names Placement::matching(const Fleet& fleet, bool including_retiring) const {
  const std::set<std::string> large = wants_largest_ ? largest(fleet) : std::set<std::string>();
  Names names;
  for (const Standing& machine : fleet) {
    if (!machine.up || refused_.contains(machine.name) || (wants_largest_ && !large.contains(machine.name)))
      continue;
    if (including_retiring || !machine.retiring) names.push_back(machine.name);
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
  return (machine.slow || machine.down_since >= submitted_at_ - long_gone) &&
         !refused_.contains(machine.name);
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
  Names rested = without(pool, is_benched);
  Names usable = !rested.empty() || needed > 1 ? rested : !fit.empty() ? fit : pool;
  const Names quick = without(usable, [&](const std::string& name) { return standing_of(name, fleet).slow; });
  if (quick.size() >= std::max<std::size_t>(needed, 1)) usable = quick;
  Names others = without(usable, [this](const std::string& name) { return shuns(name); });
  return others.size() >= std::max<std::size_t>(needed, 1) ? others : usable;
}

// One in another failure domain: the one that it had, or else one far away. One that could not take over
// comes last.
std::string Placement::spare_for(const std::string& machine, const Fleet& fleet) const {
  const std::string& label = standing_of(machine, fleet).failure_domain;
  const auto cost = [&](const Standing& other) {
    const bool had = previous_.size() == 2 && previous_.back() == other.name;
    return std::tuple(other.slow, other.benched, refused_.contains(other.name), unfit_.contains(other.name),
                      other.failure_domain == label, !had);
  };
  const Standing* best = nullptr;
  for (const std::string& name : spare_order(machine, locations_of(fleet))) {
    const Standing& other = standing_of(name, fleet);
    if (!other.up || other.retiring || (other.benched && unfit_.contains(other.name))) continue;
    if (best == nullptr || cost(other) < cost(*best)) best = &other;
  }
  return best == nullptr ? "" : best->name;
}

Names Placement::spares_apart(const Names& machines, const Fleet& fleet) const {
  const auto is_near = [&, &label =
                               standing_of(machines.front(), fleet).failure_domain](const std::string& name) {
    return standing_of(name, fleet).failure_domain == label;
  };
  if (!std::ranges::all_of(machines, is_near)) return {};
  const Names apart =
      without(spare_order(machines.front(), locations_of(fleet)), [&](const std::string& name) {
        const Standing& other = standing_of(name, fleet);
        return is_near(name) || !other.up || other.retiring || other.benched || other.slow ||
               unfit_.contains(name);
      });
  // Each takes the copies of two machines, if there are enough.
  return choose_machines(previous_, apart, (machines.size() + 1) / 2);
}

std::string Placement::describe_wait(const Fleet& fleet, const Names& acceptable) const {
  const std::size_t needed = machines_needed(fleet);
  if (needed == least_ && acceptable.size() >= needed) {
    return faults_.has_suspects() && acceptable.size() < matching(fleet, false).size()
               ? "it failed on the machines that are free"
               : "";
  }
  std::string need =
      needed > least_  ? fmt::format("it ran out of memory, and needs at least {} machines", needed)
      : wants_largest_ ? "it ran out of memory, and needs a larger machine"
      : needed > 1
          ? fmt::format("its --machines asks for at least {}, and {} can take it", needed, acceptable.size())
      : refused_.empty() ? "no machine is up that can take it"
                         : "no machine is up whose nodes match the job's in build and arithmetic";
  if (acceptable.size() >= needed || (needed > 1 && needed == least_)) return need;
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

bool Placement::note_full_disk(const std::string& machine, const Fleet& fleet) {
  return full_disks_.size() < most_full_disks && full_disks_.size() + 1 < candidates(fleet).size() &&
         full_disks_.insert(machine).second;
}

void Placement::note_fit(const Names& machines) {
  for (const std::string& name : machines) unfit_.erase(name);
  patient_since_ = Instant::max();
  if (stay_ > 0) --stay_;
}

bool Placement::note_no_memory(std::size_t working, const Fleet& fleet, Instant now, bool may_try_root) {
  ran_out_at_ = now;
  if (!may_try_root) least_from_root_ = std::max(least_from_root_, working + 1);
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

bool Placement::needs_slow(const Fleet& fleet, std::size_t quick) const {
  if (std::max(least_, least_machines_) <= quick && refused_.empty() && !wants_largest_) return false;
  const auto has_enough_if = [&](bool are_up) {
    Fleet supposed = fleet;
    for (Standing& machine : supposed) {
      machine.benched = false;  // that passes
      if (machine.slow) machine.up = are_up;
    }
    return has_enough(supposed);
  };
  return !has_enough_if(false) && has_enough_if(true);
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
  return least_machines_ <= least_ ? least_ : std::clamp(machines_possible(fleet), least_, least_machines_);
}

void Placement::list(Lessons& lessons) {
  faults_.list(lessons);
  lessons.of_machines("refused", refused_);
  lessons.of_machines("unfit", unfit_);
  lessons.of_machines("shunned", shunned_);
  lessons.of_machines("full_disks", full_disks_);
  lessons.of_machines("least_machines", least_machines_);
  lessons.of_machines("least_from_root", least_from_root_);
  lessons.of_machines("ran_out_at", ran_out_at_);
  lessons.of_machines("patient_since", patient_since_);
  lessons.of_machines("stay", stay_);
  lessons.of_machines("next_stay", next_stay_);
  lessons.of_machines("wants_largest", wants_largest_);
}

}  // namespace troth::keeper
