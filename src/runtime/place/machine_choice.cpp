#include "runtime/place/machine_choice.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace troth::runtime {
namespace {

constexpr double whole = PlaceShare::whole;

// About this many tasks of a chain run between two crossings.
constexpr double tasks_a_crossing = 4;
// A machine is crippled if it delays a chain this many times as much as the median one, or more as cores get
// dear. It is well again at `recovered` of that.
constexpr double crippling = 2.2;
constexpr double most_crippling = 8;
constexpr double recovered = 0.6;
// With fewer machines, nobody can tell which end of a path is slow.
constexpr std::size_t fewest_kept = 3;
constexpr double most_memory_used = 0.5;
constexpr double least_delay_weight = 1.0 / 40;
// While a machine runs nothing, this much of what was known of its speed is left after each update.
constexpr double recall = 0.98;

// A chain keeps nearly one core busy wherever it is, so with fewer cores its queues matter more than stalls.
constexpr std::uint32_t fewest_cores_to_choose = 4;
constexpr std::size_t fewest_machines_to_choose = 9;
constexpr double soon_part = 5.0 / 16;
constexpr double later_part = 8.0 / 16;
// Those that are left over stand by for the first tier, and so take no load.
constexpr std::size_t unused_one_in = 8;
// Work comes in bursts and its messages take CPU too, so cores run short well before they are always busy.
constexpr double most_busy_to_begin = 0.5;
constexpr double most_busy_to_go_on = 0.6;
constexpr double most_busy_soon = 0.55;
// This tier can grow only by the noisiest machines.
constexpr double most_busy_later = 0.7;
constexpr double least_lateness_weight = 1.0 / 16;
constexpr int reports_after_resuming = 4;
// Machines are alike unless the noisiest few are later than the quietest by this part.
constexpr double unlike_to_begin = 0.4;
constexpr double unlike_to_go_on = 0.15;
// Neighbouring places should share their peers' connections and copies, so a seat is not lost to noise.
constexpr double tenure = 0.9;
// A machine that moves up keeps its places that are due later, and their load. It must be this much better.
constexpr double holder_handicap = 0.5;
// Some hosts hold up a machine's packets and not its threads.
constexpr double round_trip_weight = 1.0 / 16;
// A machine rests if it is this many times as noisy as the quietest quarter, and until it is `rested` of
// that.
constexpr double noisy_to_rest = 1.5;
constexpr double rested = 0.85;
// The others take its bytes as well as its work, so they stay at least half, and are at most this busy.
constexpr double most_busy_beside_rest = 0.4;

double median(std::vector<double> values, double otherwise) {
  if (values.empty()) return otherwise;
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>((values.size() - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

template <class Figure>
double mean_of(std::span<const DomainIndex> machines, const Figure& figure) {
  double sum = 0;
  for (const DomainIndex index : machines) sum += figure(index);
  return sum / static_cast<double>(std::max<std::size_t>(machines.size(), 1));
}

// Those who were seated keep their positions, so that proposals from before and after a change mostly agree.
std::vector<DomainIndex> reseat(std::span<const DomainIndex> before, std::span<const DomainIndex> chosen) {
  std::vector<DomainIndex> seats(chosen.begin(), chosen.end());
  for (std::size_t seat = 0; seat < std::min(before.size(), seats.size()); ++seat) {
    if (const auto found = std::ranges::find(seats, before[seat]); found != seats.end())
      std::swap(seats[seat], *found);
  }
  return seats;
}

}  // namespace

MachineChoice::MachineChoice(std::size_t machines)
    : machines_(machines), shares_(machines), has_room_(machines >= fewest_machines_to_choose) {}

void MachineChoice::note_held(std::span<const std::uint32_t> places) {
  const double most = std::max(std::ranges::max(places), 1U);
  for (std::size_t index = 0; index < places.size(); ++index) machines_[index].held = places[index] / most;
}

void MachineChoice::resume() {
  std::vector<DomainIndex> soon;
  std::vector<DomainIndex> later;
  for (DomainIndex index = 0; index < machines_.size(); ++index)
    (machines_[index].held != 0 ? later : soon).push_back(index);
  if (later.empty() || static_cast<double>(soon.size()) < soon_part * static_cast<double>(machines_.size()))
    return;
  seats_ = {std::move(soon), std::move(later)};
  reports_needed_ = reports_after_resuming;
}

bool MachineChoice::update(std::span<const MachineReport> reports, Habits habits) {
  ++updates_;
  estimate(reports);
  // Otherwise machines run tasks of very different kinds, whose times say nothing about them.
  if (habits.places) drop_crippled(reports);
  has_room_ = finds_room(reports);
  rest_noisy(reports, has_room_ && habits.spreads);
  Seats seats = has_room_ && !habits.spreads ? choose_seats(reports) : Seats{};
  const bool reseated = seats != seats_;
  seats_ = std::move(seats);
  return choose_shares(reports, habits.places) || reseated;
}

void MachineChoice::estimate(std::span<const MachineReport> reports) {
  std::vector<double> round_trips;
  std::vector<double> tasks;
  for (const MachineReport& report : reports) {
    if (report.round_trip_nanoseconds != 0) round_trips.push_back(report.round_trip_nanoseconds);
    if (report.task_nanoseconds != 0) tasks.push_back(report.task_nanoseconds);
  }
  const double usual_round_trip = median(std::move(round_trips), 0);
  const double usual_task = median(std::move(tasks), 0);
  // The older a job, the more values a change would move, and the longer the evidence that it asks for.
  const double weight = std::max(3.0 / (updates_ + 2), least_delay_weight);

  in_play_.clear();
  for (DomainIndex index = 0; index < reports.size(); ++index) {
    const MachineReport& report = reports[index];
    Machine& machine = machines_[index];
    if (report.late_nanoseconds != 0) {
      machine.lateness += (report.late_nanoseconds - machine.lateness) *
                          std::max(1 / ++machine.lateness_reports, least_lateness_weight);
    }
    machine.round_trip =
        report.round_trip_nanoseconds != 0 ? report.round_trip_nanoseconds : usual_round_trip;
    machine.in_play = machine.in_play || report.busy != 0;
    if (!machine.in_play) continue;
    // The tiers run different tasks, whose times then say nothing about the machines.
    machine.slowness = report.task_nanoseconds != 0 && !has_tiers() ? report.task_nanoseconds / usual_task
                                                                    : std::pow(machine.slowness, recall);
    // A round trip is the sum of a part for each end.
    const double delay = std::max(machine.round_trip - usual_round_trip / 2, usual_round_trip / 4) +
                         tasks_a_crossing * usual_task * machine.slowness + 1;
    machine.delay += (delay - machine.delay) * (machine.delay == 0 ? 1 : weight);
    in_play_.push_back(index);
  }
}

void MachineChoice::drop_crippled(std::span<const MachineReport> reports) {
  if (in_play_.empty()) return;
  std::ranges::sort(in_play_, {}, [&](DomainIndex index) { return machines_[index].delay; });
  const double usual_delay = machines_[in_play_[(in_play_.size() - 1) / 2]].delay;
  // A chain counts as one more busy core.
  const double dear = mean_of(in_play_, [&](DomainIndex index) {
    return reports[index].busy / whole + 1.0 / std::max<double>(reports[index].cores, 1);
  });
  const double limit = usual_delay * crippling / std::max(1 - dear, crippling / most_crippling);
  const double memory_used =
      mean_of(in_play_, [&](DomainIndex index) { return reports[index].memory_used / whole; });
  const auto for_memory = static_cast<std::size_t>(
      std::ceil(memory_used * static_cast<double>(in_play_.size()) / most_memory_used));
  for (std::size_t rank = 0; rank < in_play_.size(); ++rank) {
    Machine& machine = machines_[in_play_[rank]];
    machine.dropped = rank >= std::max(fewest_kept, for_memory) &&
                      machine.delay > limit * (machine.dropped ? recovered : 1);
  }
}

bool MachineChoice::finds_room(std::span<const MachineReport> reports) const {
  double busy = 0;
  for (const MachineReport& report : reports) {
    if (report.cores < fewest_cores_to_choose || report.memory_used > most_memory_used * whole) return false;
    busy += report.busy / whole;
  }
  return reports.size() >= fewest_machines_to_choose &&
         busy < static_cast<double>(reports.size()) * (has_tiers() ? most_busy_to_go_on : most_busy_to_begin);
}

double MachineChoice::Machine::noise() const { return lateness + round_trip_weight * round_trip; }

void MachineChoice::rest_noisy(std::span<const MachineReport> reports, bool may_rest) {
  std::vector<std::pair<double, Machine*>> ranked;
  for (Machine& machine : machines_) {
    ranked.emplace_back(machine.noise() / (machine.rests ? rested : 1), &machine);
    may_rest = may_rest && machine.lateness_reports != 0;
  }
  std::ranges::sort(ranked);
  double busy = 0;
  for (const MachineReport& report : reports) busy += report.busy / whole;
  const double needed = std::max(static_cast<double>(ranked.size()) / 2, busy / most_busy_beside_rest);
  const double limit = noisy_to_rest * ranked[ranked.size() / 4].first;
  for (double rank = 0; const auto& [noise, machine] : ranked)
    machine->rests = rank++ >= needed && may_rest && noise > limit;
}

void MachineChoice::rank_for(Tier tier, std::span<DomainIndex> candidates) const {
  std::vector<double> scores;
  scores.reserve(machines_.size());
  for (const Machine& machine : machines_) {
    const double handicap = tier == Tier::soon ? holder_handicap * machine.held : 0;
    scores.push_back(machine.noise() * (1 + handicap));
  }
  for (const DomainIndex index : seats(tier)) scores[index] *= tenure;
  std::ranges::stable_sort(candidates, {}, [&](DomainIndex index) { return scores[index]; });
}

MachineChoice::Seats MachineChoice::choose_seats(std::span<const MachineReport> reports) const {
  std::vector<DomainIndex> ranked;
  for (DomainIndex index = 0; index < machines_.size(); ++index) {
    if (machines_[index].lateness_reports < reports_needed_) return seats_;
    if (!machines_[index].dropped) ranked.push_back(index);
  }

  // A tier that is too busy grows by a machine at a time, and shrinks again with room to spare.
  const auto size_for = [&](std::span<const DomainIndex> tier, double part, double most_busy) {
    const double busy = mean_of(tier, [&](DomainIndex index) { return reports[index].busy / whole; });
    const auto needed =
        static_cast<std::size_t>(std::ceil(busy * static_cast<double>(tier.size()) / most_busy));
    const auto least = static_cast<std::size_t>(std::ceil(part * static_cast<double>(machines_.size())));
    return std::min(std::max(least, needed + 1 == tier.size() ? tier.size() : needed), ranked.size());
  };
  const std::size_t soon = size_for(seats_[0], soon_part, most_busy_soon);
  const std::size_t later = size_for(seats_[1], later_part, most_busy_later);
  const std::size_t end =
      std::min(std::max(soon + later, machines_.size() - machines_.size() / unused_one_in), ranked.size());
  rank_for(Tier::soon, ranked);
  rank_for(Tier::later, std::span(ranked).subspan(soon));
  // Nobody gives up a seat only to stand by.
  const auto is_free = [&](DomainIndex index) { return std::ranges::count(seats_[1], index) == 0; };
  for (std::size_t rank = soon; rank + later < end; ++rank) {
    const auto rest = std::span(ranked).subspan(rank);
    if (const auto found = std::ranges::find_if(rest, is_free); found != rest.end())
      std::rotate(rest.begin(), found, found + 1);
  }

  const auto lateness = [&](DomainIndex index) { return machines_[index].lateness; };
  const double quiet = mean_of(std::span(ranked).first(soon), lateness);
  const double noisy = mean_of(std::span(ranked).last(1 + ranked.size() / 10), lateness);
  const bool alike = noisy - quiet < quiet * (has_tiers() ? unlike_to_go_on : unlike_to_begin);
  if (alike && ranked.size() == machines_.size()) return {};
  return {reseat(seats_[0], std::span(ranked).first(soon)),
          reseat(seats_[1], std::span(ranked).subspan(end - later, later))};
}

bool MachineChoice::choose_shares(std::span<const MachineReport> reports, bool may_decline) {
  std::vector<double> speeds;
  double busy = 0;
  for (const DomainIndex index : in_play_) {
    if (machines_[index].dropped) continue;
    speeds.push_back(-reports[index].cores / machines_[index].slowness);
    busy += reports[index].busy;
  }
  const double usual_busy = busy / static_cast<double>(std::max<std::size_t>(speeds.size(), 1));
  const double usual_speed = -median(std::move(speeds), -1);
  bool changed = false;
  for (DomainIndex index = 0; index < machines_.size(); ++index) {
    using enum PlaceShare::Use;
    const Machine& machine = machines_[index];
    PlaceShare share{.use = machine.rests ? resting : machine.in_play ? full : none_yet};
    if (machine.in_play && may_decline) {
      share.declined = machine.dropped ? PlaceShare::whole
                                       : share_for_speed(index, reports[index], usual_speed, usual_busy);
    }
    changed = std::exchange(shares_[index], share) != share || changed;
  }
  return changed;
}

// A machine that is both slower and busier than the rest declines in proportion, in steps that are worth
// making.
std::uint8_t MachineChoice::share_for_speed(std::size_t index, const MachineReport& report,
                                            double usual_speed, double usual_busy) const {
  // A stand-in could be of any tier.
  if (has_tiers()) return 0;
  constexpr int step = PlaceShare::whole / 10;
  const int before = shares_[index].is_dropped() ? 0 : shares_[index].declined;
  const double ratio = report.cores / machines_[index].slowness / usual_speed;
  const auto wanted = static_cast<int>(std::clamp(1 - ratio, 0.0, 0.9) * whole);
  const double busy = report.busy;
  int share = before;
  if (ratio < 0.85 && wanted > before + step && busy > whole / 2 && busy > 1.07 * usual_busy) {
    share = wanted;
  } else if (wanted + step < before) {
    share = wanted < step ? 0 : wanted;
  } else if (busy < 0.6 * usual_busy) {
    share -= std::min(before, step / 2);
  }
  return static_cast<std::uint8_t>(share);
}

}  // namespace troth::runtime
