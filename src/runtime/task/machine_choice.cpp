#include "runtime/task/machine_choice.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

namespace troth::runtime {
namespace {

constexpr double whole = PlaceShare::whole;
// About this many tasks of a chain run between two crossings.
constexpr double tasks_a_crossing = 4;
// Every change moves places away from their values. So a machine that is out must be this much quicker than
// one that is in to replace it, and the new choice must promise this much less time.
constexpr double handicap = 1.35;
constexpr double worthwhile_pace = 0.97;
// Work comes in bursts and its messages take CPU too, so cores run short well before they are always busy.
// The share of time that they are idle counts to this power.
constexpr double burstiness = 2.5;
// With fewer machines, nobody can tell which end of a path is slow.
constexpr std::size_t fewest_kept = 3;
// The job may widen at any moment.
constexpr std::size_t most_dropped_for_each_kept = 2;
constexpr double most_memory_used = 0.5;
constexpr double least_weight = 1.0 / 40;
// While a machine runs nothing, this much of what was known of its speed is left after each update.
constexpr double recall = 0.98;

double median(std::vector<double> values, double otherwise) {
  if (values.empty()) return otherwise;
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>((values.size() - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

// Some machines, as far as the pace depends on them.
struct Totals {
  double count = 0;
  double speed = 0;
  double squared_delay = 0;

  void add(double more_speed, double delay) {
    ++count;
    speed += more_speed;
    squared_delay += delay * delay;
  }
  // The time that the job would take on these, over its time on `now`, whose workers are `busy` of the time.
  [[nodiscard]] double pace(const Totals& now, double busy) const {
    const double work = busy * now.speed / speed;
    const double chains = (1 - busy * busy) * (squared_delay / count) / (now.squared_delay / now.count);
    return std::sqrt(work * work + chains);
  }
};

}  // namespace

bool MachineChoice::update(std::span<const MachineReport> reports) {
  ++updates_;
  estimate(reports);
  choose_dropped(reports);

  std::vector<double> speeds;
  double busy = 0;
  for (const std::size_t index : ranked_) {
    if (machines_[index].dropped) continue;
    speeds.push_back(-machines_[index].speed);
    busy += reports[index].busy;
  }
  const double usual_busy = busy / static_cast<double>(std::max<std::size_t>(speeds.size(), 1));
  const double usual_speed = -median(std::move(speeds), -1);
  bool changed = false;
  for (const std::size_t index : ranked_) {
    const PlaceShare share{.declined = machines_[index].dropped
                                           ? PlaceShare::whole
                                           : share_for_speed(index, reports, usual_speed, usual_busy),
                           .stands_in = 1};
    changed = std::exchange(shares_[index], share) != share || changed;
  }
  return changed;
}

// The older a job, the more values a change would move, and the longer the evidence that it asks for.
double MachineChoice::newest_weight() const { return std::max(3.0 / (updates_ + 2), least_weight); }

void MachineChoice::estimate(std::span<const MachineReport> reports) {
  std::vector<double> round_trips;
  std::vector<double> tasks;
  for (const MachineReport& report : reports) {
    if (report.round_trip_nanoseconds != 0) round_trips.push_back(report.round_trip_nanoseconds);
    if (report.task_nanoseconds != 0) tasks.push_back(report.task_nanoseconds);
  }
  const double usual_round_trip = median(std::move(round_trips), 0);
  const double usual_task = median(std::move(tasks), 0);

  ranked_.clear();
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const MachineReport& report = reports[index];
    Machine& machine = machines_[index];
    machine.in_play = machine.in_play || report.busy != 0;
    if (!machine.in_play) continue;
    machine.slowness = report.task_nanoseconds != 0 ? report.task_nanoseconds / usual_task
                                                    : std::pow(machine.slowness, recall);
    machine.speed = report.workers / machine.slowness;
    // A round trip is the sum of a part for each end.
    const double round_trip =
        report.round_trip_nanoseconds != 0 ? report.round_trip_nanoseconds : usual_round_trip;
    const double delay = std::max(round_trip - usual_round_trip / 2, usual_round_trip / 4) +
                         tasks_a_crossing * usual_task * machine.slowness + 1;
    machine.delay += (delay - machine.delay) * (machine.delay == 0 ? 1 : newest_weight());
    ranked_.push_back(index);
  }
}

void MachineChoice::choose_dropped(std::span<const MachineReport> reports) {
  const auto delay_of = [&](std::size_t index) {
    return machines_[index].delay * (machines_[index].dropped ? handicap : 1);
  };
  std::ranges::sort(ranked_, {}, delay_of);

  Totals now;
  double busy_workers = 0;
  double workers = 0;
  double memory_used = 0;
  for (const std::size_t index : ranked_) {
    busy_workers += reports[index].busy / whole * reports[index].workers;
    memory_used += reports[index].memory_used / whole;
    if (machines_[index].dropped) continue;
    now.add(machines_[index].speed, machines_[index].delay);
    workers += reports[index].workers;
  }
  if (busy_workers == 0 || workers == 0) return;
  busy_workers_ += (busy_workers - busy_workers_) * newest_weight();
  const double busy = std::min(1 - std::pow(1 - std::min(busy_workers_ / workers, 1.0), burstiness), 0.99);

  const auto for_memory = static_cast<std::size_t>(std::ceil(memory_used / most_memory_used));
  const std::size_t fewest = std::min(
      std::max({fewest_kept, ranked_.size() / (1 + most_dropped_for_each_kept), for_memory}), ranked_.size());
  double best_pace = now.count >= static_cast<double>(fewest) ? worthwhile_pace : HUGE_VAL;
  std::size_t best_count = 0;
  Totals kept;
  for (std::size_t count = 1; count <= ranked_.size(); ++count) {
    kept.add(machines_[ranked_[count - 1]].speed, delay_of(ranked_[count - 1]));
    if (const double pace = kept.pace(now, busy); count >= fewest && pace < best_pace) {
      best_pace = pace;
      best_count = count;
    }
  }
  if (best_count == 0) return;
  for (std::size_t rank = 0; rank < ranked_.size(); ++rank)
    machines_[ranked_[rank]].dropped = rank >= best_count;
}

// A machine that is both slower and busier than the rest declines in proportion, in steps that are worth
// making.
std::uint8_t MachineChoice::share_for_speed(std::size_t index, std::span<const MachineReport> reports,
                                            double usual_speed, double usual_busy) const {
  constexpr int step = PlaceShare::whole / 10;
  const int before = shares_[index].is_dropped() ? 0 : shares_[index].declined;
  const double ratio = machines_[index].speed / usual_speed;
  const auto wanted = static_cast<int>(std::clamp(1 - ratio, 0.0, 0.9) * whole);
  const double busy = reports[index].busy;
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
