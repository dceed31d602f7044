#include "control/policy.hpp"

#include <algorithm>
#include <bit>
#include <numeric>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr unsigned least_patience_ticks = 5;
constexpr unsigned most_patience_ticks = 40;
constexpr unsigned most_spare_ticks = 3;
constexpr unsigned gap_memory_ticks = 100;
constexpr std::size_t word_bits = 64;

// The machines that would best hold each other's copies: one from each slice of the order. Every other slice
// is taken backwards, so that the same slot of every rack of ten or a hundred is never a whole group.
std::vector<std::uint32_t> group_of(std::uint32_t machine, std::uint32_t count) {
  std::vector<std::uint32_t> group;
  if (const auto slices = static_cast<std::uint32_t>(partners_wanted(count) + 1); slices > 2) {
    const std::uint32_t width = count / slices;
    const auto slot_in = [&](std::uint32_t slice, std::uint32_t slot) {
      return slice % 2 == 1 ? width - 1 - slot : slot;
    };
    for (std::uint32_t slice = 0; slice < slices; ++slice)
      group.push_back(slice * width + slot_in(slice, slot_in(machine / width, machine % width)));
  }
  // In a group this is a reserve, for when another's place has gone to its neighbour.
  group.push_back((machine + count / 2) % count);
  return group;
}

// Whether one fifth of the ring has them all. That leaves a tenth no chance, even after many have gone.
bool are_close(std::vector<std::uint32_t> machines, std::uint32_t count) {
  std::ranges::sort(machines);
  std::uint32_t widest_gap = machines.front() + count - machines.back();
  for (std::size_t next = 1; next < machines.size(); ++next)
    widest_gap = std::max(widest_gap, machines[next] - machines[next - 1]);
  return count - widest_gap < count / 5;
}

// Whether one failure may well take all of `machines`. `labels` are none unless they differ.
bool fail_together(const std::vector<std::uint32_t>& machines, const Names& labels, std::uint32_t count) {
  if (labels.empty()) return machines.size() > 2 && are_close(machines, count);
  const auto is_with_first = [&](std::uint32_t other) { return labels[other] == labels[machines.front()]; };
  return std::ranges::all_of(machines, is_with_first);
}

Partners renumbered(const Partners& partners, const std::vector<std::uint32_t>& number_of) {
  Partners result(partners.size());
  for (std::size_t machine = 0; machine < partners.size(); ++machine) {
    for (const std::uint32_t partner : partners[machine])
      result[number_of[machine]].push_back(number_of[partner]);
  }
  return result;
}

}  // namespace

std::chrono::milliseconds allowance_for(std::size_t machines) {
  constexpr std::size_t few = 64;
  constexpr std::size_t many = 2000;
  return 5ms * static_cast<int>(std::clamp(machines, few, many) - few) / 2;
}

unsigned spare_ticks(Duration allowance) {
  return std::min(static_cast<unsigned>(allowance / tick_period), most_spare_ticks);
}

void Silence::heard() {
  if (quiet_ >= longest_gap_) {
    longest_gap_ = quiet_;
    gap_age_ = 0;
  }
  quiet_ = 0;
}

bool Silence::tick(unsigned extra_ticks) {
  if (++gap_age_ > gap_memory_ticks) {
    longest_gap_ /= 2;
    gap_age_ = 0;
  }
  return ++quiet_ > patience() + extra_ticks;
}

// A healthy link shows gaps of two ticks, whenever the two sides' timers cross.
unsigned Silence::patience() const {
  return longest_gap_ <= 2 ? least_patience_ticks : std::min(3 * longest_gap_, most_patience_ticks);
}

void Sluggishness::note(const std::string& machine, std::uint64_t asked, std::uint64_t answered) {
  std::erase_if(slowest_, [&](const auto& each) { return each.second.at + gap_memory_ticks < answered; });
  if (Answer& slowest = slowest_[machine]; answered - asked >= slowest.took)
    slowest = {answered - asked, answered};
}

std::uint64_t Sluggishness::patience(std::uint64_t now) const {
  std::uint64_t first = 0;
  std::uint64_t second = 0;
  for (const auto& [machine, answer] : slowest_) {
    if (answer.at + gap_memory_ticks < now) continue;
    second = std::max(second, std::min(first, answer.took));
    first = std::max(first, answer.took);
  }
  return 4 * second;
}

void Bench::strike(Instant now, Duration least) {
  if (now > until_ + 2min) strikes_ = 0;
  const unsigned doubling = 1U << std::min(strikes_, 6U);
  const Duration penalty = least > 0s ? least * doubling : Duration(1s) * (doubling - 1);
  until_ = std::max(until_, now + std::min<Duration>(penalty, 5min));
  ++strikes_;
}

Names choose_machines(const Names& previous, const Names& usable, std::size_t wanted) {
  const std::set<std::string> present(usable.begin(), usable.end());
  const std::set<std::string> old(previous.begin(), previous.end());
  std::deque<std::string> newcomers;
  std::ranges::copy_if(usable, std::back_inserter(newcomers),
                       [&](const std::string& name) { return !old.contains(name); });
  const std::size_t survivors = usable.size() - newcomers.size();
  newcomers.resize(std::min(newcomers.size(), wanted - std::min(wanted, survivors)));

  Names chosen;
  for (const std::string& name : previous) {
    if (present.contains(name)) {
      chosen.push_back(name);
    } else if (!newcomers.empty()) {
      chosen.push_back(newcomers.front());
      newcomers.pop_front();
    }
  }
  chosen.insert(chosen.end(), newcomers.begin(), newcomers.end());
  chosen.resize(std::min(chosen.size(), wanted));
  return chosen;
}

std::optional<std::vector<launch::Part>> assign_parts(
    std::uint32_t parts, const Names& saved_by, const std::vector<launch::Domain>& domains,
    const std::map<std::string, std::vector<launch::Part>>& held) {
  std::map<std::string, std::vector<std::uint32_t>> domains_of;
  for (std::uint32_t index = 0; index < domains.size(); ++index) {
    domains_of[domains[index].machine].push_back(index);
  }
  std::vector<launch::Part> assigned(parts);
  std::vector<Names> holders(parts);
  for (const auto& [machine, copies] : held) {
    for (const launch::Part& copy : copies) {
      if (copy.domain >= parts || !domains_of.contains(machine)) continue;
      holders[copy.domain].push_back(machine);
      assigned[copy.domain].manifest = copy.manifest;
    }
  }
  if (std::ranges::any_of(holders, &Names::empty)) return std::nullopt;

  std::vector<std::uint32_t> load(domains.size());
  const auto give = [&](std::uint32_t part, const Names& machines) {
    std::uint32_t best = domains_of[machines.front()].front();
    const auto cost = [&](std::uint32_t domain) { return std::pair(load[domain], domain != part); };
    for (const std::string& machine : machines) {
      for (const std::uint32_t domain : domains_of[machine]) {
        if (cost(domain) < cost(best)) best = domain;
      }
    }
    assigned[part].domain = best;
    ++load[best];
  };
  std::vector<std::uint32_t> homeless;
  for (std::uint32_t part = 0; part < parts; ++part) {
    if (part < saved_by.size() && std::ranges::count(holders[part], saved_by[part]) > 0) {
      give(part, {saved_by[part]});
    } else {
      homeless.push_back(part);
    }
  }
  for (const std::uint32_t part : homeless) give(part, holders[part]);
  return assigned;
}

Partners choose_partners(Partners previous, const Names& failure_domains) {
  Partners partners = std::move(previous);
  const auto count = static_cast<std::uint32_t>(partners.size());
  const std::size_t wanted = std::min<std::size_t>(partners_wanted(count), count - 1);
  const bool labels_differ =
      std::ranges::adjacent_find(failure_domains, std::not_equal_to()) != failure_domains.end();
  const Names labels = labels_differ ? failure_domains : Names();
  // Only the last partner can leave a part exposed.
  const auto exposes = [&](std::uint32_t machine, std::vector<std::uint32_t> holders, std::uint32_t next) {
    holders.insert(holders.end(), {machine, next});
    return holders.size() > wanted && fail_together(holders, labels, count);
  };
  std::vector<std::uint32_t> load(count);
  for (std::uint32_t machine = 0; machine < count; ++machine) {
    std::vector<std::uint32_t>& own = partners[machine];
    own.resize(std::min(own.size(), wanted));
    if (!own.empty() && exposes(machine, {own.begin(), own.end() - 1}, own.back())) own.pop_back();
    for (const std::uint32_t partner : own) ++load[partner];
  }
  for (std::uint32_t machine = 0; machine < count; ++machine) {
    std::vector<std::uint32_t>& own = partners[machine];
    const auto is_free = [&](std::uint32_t other) {
      return other != machine && std::ranges::count(own, other) == 0;
    };
    const auto suits = [&](std::uint32_t other) { return is_free(other) && !exposes(machine, own, other); };
    const std::vector<std::uint32_t> group = group_of(machine, count);
    for (std::size_t turn = 0; own.size() < wanted; ++turn) {
      const std::uint32_t first_choice = group[std::min(turn, group.size() - 1)];
      if (turn < group.size() && !is_free(first_choice)) continue;
      std::optional<std::uint32_t> best;
      for (std::uint32_t step = 0; step < count && (!best || load[*best] >= wanted); ++step) {
        const std::uint32_t other = (first_choice + step) % count;
        if ((!best || load[other] < load[*best]) && suits(other)) best = other;
      }
      if (!best) break;
      ++load[*best];
      own.push_back(*best);
    }
  }
  return partners;
}

Partners choose_partners(const Names& machines, const Partners& previous, Names failure_domains) {
  failure_domains.resize(machines.size());
  std::vector<std::uint32_t> position_of(machines.size());
  std::iota(position_of.begin(), position_of.end(), 0U);
  std::ranges::sort(position_of, NaturalOrder(), [&](std::uint32_t position) { return machines[position]; });
  std::ranges::stable_sort(position_of, NaturalOrder(),
                           [&](std::uint32_t position) { return failure_domains[position]; });
  std::ranges::sort(failure_domains, NaturalOrder());
  std::vector<std::uint32_t> rank_of(machines.size());
  for (std::uint32_t rank = 0; rank < machines.size(); ++rank) rank_of[position_of[rank]] = rank;
  return renumbered(choose_partners(renumbered(previous, rank_of), failure_domains), position_of);
}

std::string blame(const std::vector<Complaint>& complaints, const std::vector<Complaint>& earlier) {
  struct Score {
    int links = 0;
    int earlier_links = 0;
    int accusations = 0;
    auto operator<=>(const Score&) const = default;
  };
  std::map<std::string, Score> scores;
  for (const Complaint& complaint : complaints) {
    ++scores[complaint.from].links;
    ++scores[complaint.about].links;
    ++scores[complaint.about].accusations;
  }
  for (const Complaint& complaint : earlier) {
    for (const std::string& name : {complaint.from, complaint.about}) {
      if (scores.contains(name)) ++scores[name].earlier_links;
    }
  }
  return std::ranges::max_element(scores, {}, [](const auto& entry) { return entry.second; })->first;
}

std::string prevailing_identity(const Names& identities) {
  std::map<std::string, int> counts;
  for (const std::string& identity : identities) ++counts[identity];
  return *std::ranges::max_element(identities, {}, [&](const std::string& each) { return counts[each]; });
}

void mark_safe(Tally& tally, std::int64_t epoch, std::size_t machine) {
  tally.epoch = epoch;
  tally.safe.assign(machine / word_bits + 1, 0);
  tally.safe.back() = std::uint64_t{1} << (machine % word_bits);
}

bool all_safe(const Tally& tally, std::size_t machines) {
  std::size_t count = 0;
  for (const std::uint64_t word : tally.safe) count += static_cast<std::size_t>(std::popcount(word));
  return count == machines;
}

void merge(Tally& into, const Tally& other) {
  if (other.attempt > into.attempt) into = Tally{.attempt = other.attempt};
  if (other.attempt < into.attempt) return;
  into.tasks += other.tasks;
  into.task_rate += other.task_rate;
  into.waiting += other.waiting;
  into.ready += other.ready;
  // Only one machine counts them, but it may be heard through two relays.
  const auto count = [](const GroupTally& groups) { return groups.done + groups.out + groups.handed_back; };
  if (count(other.groups) > count(into.groups)) into.groups = other.groups;
  into.memory_bytes += other.memory_bytes;
  into.peak_bytes += other.peak_bytes;
  into.network_bytes += other.network_bytes;
  into.cpu_seconds += other.cpu_seconds;
  into.work_seconds += other.work_seconds;
  into.fraction = std::max(into.fraction, other.fraction);
  into.parts.include(other.parts);
  into.stillness.include(other.stillness);
  into.longest_task_seconds = std::max(into.longest_task_seconds, other.longest_task_seconds);
  if (into.note.empty()) into.note = other.note;
  into.is_idle |= other.is_idle;
  into.histories_would_fit |= other.histories_would_fit;
  into.histories_would_not_fit |= other.histories_would_not_fit;
  into.failed_epoch = std::max(into.failed_epoch, other.failed_epoch);
  into.final_epoch = std::max(into.final_epoch, other.final_epoch);
  into.passing_epoch = std::max(into.passing_epoch, other.passing_epoch);
  into.uncopied_epoch = std::max(into.uncopied_epoch, other.uncopied_epoch);
  if (other.epoch > into.epoch) {
    into.epoch = other.epoch;
    into.safe.clear();
    into.is_pending = into.is_young = false;
  }
  if (other.epoch < into.epoch) return;
  into.is_pending |= other.is_pending;
  into.is_young |= other.is_young;
  into.safe.resize(std::max(into.safe.size(), other.safe.size()));
  for (std::size_t word = 0; word < other.safe.size(); ++word) into.safe[word] |= other.safe[word];
}

}  // namespace troth::keeper
