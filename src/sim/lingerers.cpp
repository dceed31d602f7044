#include "sim/lingerers.hpp"

#include <fmt/format.h>

#include <mutex>

#include "runtime/domain/names.hpp"
#include "troth/lingering.hpp"

namespace troth::sim {
namespace {

// A thread that is parked may hold a lock for which others then wait.
constexpr Duration patience = 5s;
constexpr std::uint64_t patience_in_steps = 100'000;

// The names of the tasks whose own code runs, as far as their bookmarks show.
std::vector<std::uint64_t> running_in(const runtime::Domain& domain) {
  std::vector<std::uint64_t> names;
  for (const runtime::WorkerState& thread : domain.scheduler.worker_threads()) {
    if (thread.bookmark.lock.is_free() && !thread.is_parked.load())
      names.push_back(thread.bookmark.task->spec.name);
  }
  return names;
}

}  // namespace

Lingerers::Lingerers(const Settings& settings, Probes& probes)
    : settings_(settings), probes_(probes), dice_(mix(settings.seed, 19)) {
  static std::once_flag once;
  std::call_once(once, [] {
    for (std::uint32_t kind = 0; kind < runtime::task_kinds().size(); ++kind) detail::let_linger(kind);
  });
}

Instant Lingerers::take(Timeline& timeline, Machines machines, const Members& members,
                        const std::set<std::uint32_t>& lost) {
  const Instant began = timeline.now();
  Instant next_attempt = began;
  std::set<std::uint32_t> unanswered;
  for (std::uint32_t index = 0; index < machines.size(); ++index) {
    if (lost.contains(index) || running_in(machines[index]->domain()).empty()) {
      machines[index]->pause_until(began + 2 * patience);
    } else {
      machines[index]->linger(!settings_.uneven || !dice_.one_in(8));
      unanswered.insert(index);
    }
  }
  std::set<std::uint32_t> left = unanswered;
  for (std::uint64_t steps = 0;
       !left.empty() && !timeline.idle() && timeline.now() < began + patience && steps < patience_in_steps;
       ++steps) {
    const Process* const process = timeline.step();
    if (process == nullptr || !left.contains(process->index)) continue;
    Machine& machine = *machines[process->index];
    machine.rouse_spinners();
    const bool is_first = machine.remnant() && unanswered.erase(process->index) != 0;
    if (is_first && !machine.domain().has_failed()) {
      for (const launch::Lingerer& each : machine.remnant()->running) {
        tasks_[each.name] = {each, members[process->index].number, {}, {}, machine.remnant()->memory_bytes};
        ++probes_[Probe::lingering_tasks];
        next_attempt = timeline.now();
      }
      probes_[Probe::parked_threads] += machine.remnant()->has_parked ? 1 : 0;
    }
    if (!follow(machine, members[process->index].number, timeline.now())) continue;
    machine.pause_until(began + 2 * patience);
    left.erase(process->index);
  }
  return next_attempt;
}

bool Lingerers::follow(const Machine& machine, std::uint32_t number, Instant now) {
  if (machine.domain().has_failed()) return true;
  if (!machine.remnant()) return false;
  const launch::Remnant& remnant = *machine.remnant();
  const auto& files = static_cast<const Bundles&>(*machine.domain().attempt.envelopes).files;
  for (const launch::Lingerer& each : remnant.ended) {
    Task& task = tasks_.at(each.name);
    if (task.value) continue;
    task.value = files.at(launch::lingered_file(each.name));
    task.ends_at = now + 1ns;
    if (settings_.uneven && dice_.one_in(8)) task.value->at(dice_.below(task.value->size())) ^= 1;
    ++probes_[Probe::lingered_values];
  }
  if (remnant.running.empty()) return true;
  for (const launch::Lingerer& each : remnant.running) tasks_.at(each.name).ends_at = now + 1ns;
  for (const std::uint64_t name : running_in(machine.domain())) runs_[name] = {number, now};
  return false;
}

void Lingerers::list(const Members& members, runtime::Attempt& attempt) {
  const auto has_left = [&](const auto& each) {
    return std::ranges::count(members, each.second.machine, &Member::number) == 0;
  };
  std::erase_if(tasks_, has_left);
  std::erase_if(runs_, has_left);
  for (const auto& [name, task] : tasks_) {
    const auto index = std::ranges::find(members, task.machine, &Member::number) - members.begin();
    attempt.add_lingerers(static_cast<runtime::DomainIndex>(index), {&task.lingerer, 1});
    if (task.value)
      static_cast<Bundles&>(*attempt.envelopes).files[launch::lingered_file(name)] = *task.value;
  }
}

void Lingerers::tell(Timeline& timeline, Machines machines, const Members& members) const {
  for (const auto& [name, ended] : tasks_) {
    const auto index = std::ranges::find(members, ended.machine, &Member::number) - members.begin();
    for (const Instant time : {timeline.now(), std::max(timeline.now(), ended.ends_at)}) {
      launch::LingererNews news;
      for (const auto& [other, task] : tasks_) {
        if (task.machine != ended.machine) continue;
        if (task.ends_at > time) {
          news.awaited.push_back(other);
          // The keepers would try again without lingerers, if the job did not fit beside them. And they keep
          // no process that has over half of the budget, as one with a squeeze's ballast does.
          if (settings_.memory_bytes >= Settings().memory_bytes &&
              task.memory_bytes <= settings_.memory_bytes / 2)
            news.memory_bytes = task.memory_bytes;
        } else if (task.value) {
          news.values.emplace_back(other, launch::lingered_file(other));
        }
      }
      timeline.at(time, [machine = machines[index].get(), news] { machine->hear(news); });
    }
  }
}

void Lingerers::check(const runtime::Domain& domain, Instant now) const {
  if (runs_.empty()) return;
  for (const std::uint64_t name : running_in(domain)) {
    if (const auto run = runs_.find(name); run != runs_.end() && run->second.seen_at > now)
      violation(fmt::format("I5: task {:x} runs in domain {}, and still on machine {}", name, domain.index,
                            run->second.machine));
  }
}

}  // namespace troth::sim
