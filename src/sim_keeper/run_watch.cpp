#include "sim_keeper/run_watch.hpp"

#include <fmt/format.h>

namespace troth::keeper::simulated {

// A machine that its roster lacks is as good as given up.
void RunWatch::on_reign(const Json& board) {
  coordinator_ = &current_process();
  for (const auto& [name, machine] : machines_) {
    if (!board.contains(board_key(member_prefix, name))) on_presence(name, true);
  }
}

void RunWatch::on_presence(const std::string& machine, bool is_given_up) {
  Instant& until = given_up_until_[machine];
  if (is_given_up) until = Instant::max();
  if (!is_given_up && &current_process() == coordinator_) until = std::min(until, now());
}

void RunWatch::on_fault(const Machine& machine, Duration time) {
  troubled_until_[machine.name] = std::max(troubled_until_[machine.name], now() + time);
}

bool RunWatch::was_given_up(const Runner& runner) const {
  const auto until = given_up_until_.find(runner.keeper->name);
  return runner.keeper->is_dead || (until != given_up_until_.end() && until->second >= runner.began);
}

void RunWatch::on_start(const Process& keeper, const Order& order, Instant began) {
  const std::string& id = order.submission.id;
  log_line(fmt::format("job {}: attempt {} starts here", id, order.attempt));
  if (order.machines.size() == 1) lone_.insert(order.token);
  if (const auto hold = holds_.find(order.life); hold != holds_.end() && order.attempt > hold->second)
    violation(fmt::format("job {} runs, although it is held", id));
  const Runner runner{&keeper, began};
  for (const auto& [token, others] : runners_[order.life]) {
    if (token == order.token || was_given_up(runner)) continue;
    if (const auto other = std::ranges::find_if_not(others, std::bind_front(&RunWatch::was_given_up, this));
        other != others.end())
      violation(fmt::format("job {} runs twice at once, on {} and {}", id, other->keeper->name, keeper.name));
  }
  runners_[order.life][order.token].push_back(runner);
}

void RunWatch::on_stop(const Process& keeper, const Order& order) {
  std::erase_if(runners_[order.life][order.token],
                [&](const Runner& each) { return each.keeper == &keeper; });
}

std::uint64_t RunWatch::on_linger(const Process& keeper, const Order& order, Instant began) {
  lingerers_.push_back({{&keeper, began}, order.life, order.moment.timeline, order.attempt, true});
  return lingerers_.size() - 1;
}

void RunWatch::check_lingerers(const Process& keeper, const Order& order, Instant began,
                               const Layout& layout) const {
  const std::string& id = order.submission.id;
  std::set<std::uint64_t> listed;
  for (const launch::Domain& domain : layout.domains) {
    for (const launch::Lingerer& each : domain.lingerers) listed.insert(each.name);
  }
  const auto hold = last_holds_.find(order.life);
  for (std::uint64_t name = 1; name < lingerers_.size(); ++name) {
    const Lingerer& task = lingerers_[name];
    if (!listed.contains(name)) {
      if (task.runs && task.life == order.life && task.attempt != order.attempt &&
          !was_given_up(task.runner) && !was_given_up({&keeper, began}))
        violation(fmt::format("I5: job {} starts, unaware of its task on {}", id, task.runner.keeper->name));
    } else if (task.life != order.life || task.timeline != order.moment.timeline) {
      violation(fmt::format("G7: job {} takes a task of another past", id));
    } else if (hold != last_holds_.end() && task.attempt <= hold->second && order.attempt > hold->second) {
      violation(fmt::format("a task of job {} has outlasted its hold", id));
    }
  }
}

void RunWatch::on_part(const Machine& machine, const Part& part) {
  Saved& saved = saved_[part.checkpoint];
  saved.work = part.work;
  saved.holders[part.domain].insert(machine.name);
}

void RunWatch::on_lost_parts(const Machine& machine) {
  for (const auto& [job, part] : machine.disk.parts) saved_.at(part.checkpoint).has_lost_any = true;
}

void RunWatch::check_commit(const Checkpoint& checkpoint) const {
  const auto saved = saved_.find(checkpoint);
  const auto is_safe = [&](const auto& each) { return each.second.size() > (is_lone(checkpoint) ? 0U : 1U); };
  if (saved == saved_.end() || std::ranges::count_if(saved->second.holders, is_safe) < checkpoint.parts)
    violation(fmt::format("G4: cut {} of attempt {} is committed before each part has two copies",
                          checkpoint.epoch, checkpoint.attempt));
}

void RunWatch::check_young(const Checkpoint& cut) const {
  if (!saved_.contains(cut) || saved_.at(cut).holders.size() < cut.parts)
    violation(fmt::format("I2: cut {} of attempt {} counts before each machine has vouched for it", cut.epoch,
                          cut.attempt));
}

Names RunWatch::holders_of(const std::string& job, const Checkpoint& checkpoint, std::uint32_t part) const {
  Names holders;
  for (const auto& [name, machine] : machines_) {
    for (auto [next, end] = machine.disk.parts.equal_range(job); next != end; ++next) {
      if (next->second.checkpoint == checkpoint && next->second.domain == part) holders.push_back(name);
    }
  }
  return holders;
}

// It may go further back if some part is only on machines that have lately been in trouble. A young cut is
// sought less widely than a checkpoint.
void RunWatch::check_start_from(const Order& order, const Checkpoint& cut) const {
  const auto is_sound = [this](const std::string& name) {
    const auto is_past = [&](const std::map<std::string, Instant>& times) {
      return !times.contains(name) || times.at(name) < now() - 20s;
    };
    return machines_.at(name).keeper != nullptr && is_past(troubled_until_) && is_past(given_up_until_);
  };
  const auto is_whole = [&](const Checkpoint& each, const std::function<bool(const std::string&)>& counts) {
    for (std::uint32_t part = 0; part < each.parts; ++part) {
      if (std::ranges::none_of(holders_of(order.submission.id, each, part), counts)) return false;
    }
    return each.attempt > 0;
  };
  const auto works = [&](const std::string& name) {
    return is_sound(name) &&
           std::count(order.machines.begin(), order.machines.begin() + order.working, name) > 0;
  };
  if (cut != order.pending && is_whole(order.pending, works))
    violation(
        fmt::format("I4: job {} goes back behind its pending cut, which is whole", order.submission.id));
  if (cut != order.young && (cut != order.pending || cut.attempt == 0) && is_whole(order.young, works))
    violation(fmt::format("I4: job {} goes back behind its young cut, which is whole", order.submission.id));
  if (cut.attempt == 0 && is_whole(order.restore, is_sound))
    violation(fmt::format("G4: job {} starts from its root, although its checkpoint is whole",
                          order.submission.id));
}

void RunWatch::check_parts_without(const Machine& leaver, const JobRecord& job) const {
  for (std::uint32_t part = 0; part < job.checkpoint.parts; ++part) {
    if (holders_of(job.submission.id, job.checkpoint, part) == Names{leaver.name} &&
        !saved_.at(job.checkpoint).has_lost_any)
      violation(
          fmt::format("{} is let go with the last copy of a part of job {}", leaver.name, job.submission.id));
  }
}

}  // namespace troth::keeper::simulated
