#include "keeper/coordinator/departures.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration gathering_gap = 500ms;
constexpr Duration longest_gathering = 3s;
constexpr Duration longest_listed_dead = 1h;
constexpr Duration drop_period = 1s;

}  // namespace

Departures::Departures(Leadership& leadership, const Jobs& jobs, const JobsBySequence& active,
                       const Repairer& repairer, Action resign)
    : leadership_(leadership),
      jobs_(jobs),
      active_(active),
      repairer_(repairer),
      resign_(std::move(resign)),
      may_resign_(!leadership.machine.leaves) {
  Roster& roster = leadership.roster;
  for (const auto& [name, entry] : roster.entries()) known_.insert(name);
  const Json* const listed = leadership.tree.find(departures_key);
  if (listed == nullptr) return;
  for (const auto& [name, entry] : listed->items()) {
    const Leaver leaver = entry;
    if (leaver.stage == Leaver::Stage::replaced) replaced_.insert(name);
    if (leaver.stage == Leaver::Stage::retiring && known_.contains(name)) roster.retire(name, true);
  }
}

void Departures::take_census() {
  const Roster& roster = leadership_.roster;
  if (std::exchange(census_version_, roster.version()) == roster.version()) return;
  std::map<std::string, Leaving> before = std::exchange(leaving_, {});
  std::erase_if(known_, [&](const std::string& name) { return roster.find(name) == nullptr; });
  std::erase_if(replaced_, [&](const std::string& name) {
    return !known_.contains(name) || leadership_.roster.stays(name);
  });
  std::multimap<Instant, std::string> absent;  // and not replaced, the longest first
  std::size_t newcomers = 0;
  staying_ = 0;
  for (const auto& [name, entry] : roster.entries()) {
    const double notice = entry.report.notice_seconds;
    newcomers += known_.insert(name).second ? 1U : 0U;
    if ((entry.state != "up" || notice > 0) && !replaced_.contains(name))
      absent.emplace(entry.down_since, name);
    if (entry.state == "down") continue;
    if (!roster.is_retiring(name)) {
      ++staying_;
      continue;
    }
    Leaving& own = leaving_[name] = before[name];
    if (own.boot != entry.report.member.boot) {
      own = {entry.report.member.boot};
      if (now() >= gathered_at_) gathers_until_ = now() + longest_gathering;
      gathered_at_ = std::min(now() + gathering_gap, gathers_until_);
    }
    // The other half is for moving the checkpoint.
    if (notice > 0 && !own.cut_by)
      own.cut_by = now() + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(notice / 2));
  }
  if (staying_ == 0) gathered_at_ = {};
  for (auto next = absent.begin(); next != absent.end() && newcomers > 0; ++next, --newcomers)
    replaced_.insert(next->second);
}

Names Departures::holders() const {
  return leadership_.machine.uses_site_etcd() ? Names() : leadership_.catalog.health().holders;
}

std::optional<Demand> Departures::demand_of(const Job& job) const {
  bool any_retires = false;
  Instant cut_by = Instant::max();
  for (const std::string& name : job.attempt()->machines) {
    const auto found = leaving_.find(name);
    if (found == leaving_.end()) continue;
    any_retires = true;
    cut_by = std::min(cut_by, found->second.cut_by.value_or(Instant::max()));
  }
  if (cut_by != Instant::max()) return Demand{.reason = "a machine has notice", .patience = cut_by - now()};
  if (!any_retires || !job.can_move()) return std::nullopt;
  return Demand{.reason = "a machine is retiring", .patience = FinalCut::longest_patience, .forced = false};
}

// A job that would lose its work gets as long as it can to end first.
bool Departures::should_resign() const {
  const auto own = leaving_.find(leadership_.machine.self.name);
  if (own == leaving_.end() || !may_resign_ || leadership_.roster.up(true).empty()) return false;
  const auto runs = [](const auto& each) { return each.second->attempt() != nullptr; };
  const auto is_tied = [&](const auto& each) { return runs(each) && !each.second->can_move(); };
  const std::optional<Instant> cut_by = own->second.cut_by;
  if (cut_by && now() >= *cut_by - FinalCut::longest_patience / 6) return true;
  return std::ranges::none_of(active_, is_tied) &&
         (cut_by || !hold_up_.empty() || std::ranges::any_of(active_, runs));
}

bool Departures::have_jobs_stopped() const {
  return std::ranges::none_of(active_, [](const auto& each) {
    return each.second->attempt() != nullptr || each.second->is_saving();
  });
}

void Departures::advance() {
  take_census();
  if (now() < gathered_at_) return;
  const auto own = leaving_.find(leadership_.machine.self.name);
  const std::optional<Instant> cut_by = own == leaving_.end() ? std::nullopt : own->second.cut_by;
  const bool resigns = should_resign();
  const bool all_stop = cut_by && staying_ == 0;
  // Only a holder stands at once, so the jobs work on until there is one that stays.
  if (const Names names = resigns && cut_by ? holders() : Names();
      !names.empty() && now() < gathered_at_ + longest_gathering &&
      std::ranges::none_of(names, [this](const std::string& name) { return leadership_.roster.stays(name); }))
    return;
  hold_up_ = all_stop ? "every machine has notice" : resigns ? "the coordinator is leaving" : "";
  for (const auto& [sequence, job] : active_) {
    if (job->attempt() == nullptr) continue;
    std::optional<Demand> demand = leaving_.empty() ? std::nullopt : demand_of(*job);
    if (resigns && !(demand && demand->forced))
      demand = {.reason = hold_up_,
                .patience = cut_by ? *cut_by - now() : FinalCut::longest_patience,
                .forced = cut_by.has_value()};
    if (all_stop && demand && !job->record().submission.checkpoints) demand->patience = 0s;
    job->set_departure(std::move(demand));
  }
  // The board must have carried the last orders and the retirements.
  if (resigns && leadership_.machine.leaves && (have_jobs_stopped() || (cut_by && now() > *cut_by + 1s))) {
    leadership_.machine.abstaining = true;
    resign_();
  }
}

void Departures::find_needs(Needs& needs) const {
  const auto note = [&](const std::string& machine, const auto& describe) {
    if (const auto need = needs.find(machine); need != needs.end() && need->second.empty())
      need->second = describe();
  };
  const auto is_short = [&](const std::vector<Copy>& copies) {
    return std::ranges::any_of(copies, [&](const Copy& copy) { return needs.contains(copy.machine); }) &&
           std::cmp_less(
               std::ranges::count_if(
                   copies, [this](const Copy& copy) { return leadership_.roster.stays(copy.machine); }),
               std::min<std::size_t>(staying_, 2));
  };
  for (const auto& each : active_) {
    for (const std::string& machine : each.second->machines_in_use())
      note(machine, [&] { return each.second->need_of_work(machine); });
  }
  const auto note_short = [&](const std::vector<KeptFile>& files, const auto& describe) {
    for (const KeptFile& file : files) {
      if (!is_short(file.copies)) continue;
      for (const Copy& copy : file.copies) note(copy.machine, [&] { return describe(copy.machine); });
    }
  };
  for (const auto& [id, job] : jobs_)
    note_short(job->kept_files(), std::bind_front(&Job::need_of_files, job.get()));
  for (const SetAside& entry : repairer_.set_aside("")) {
    note_short(entry.kept_files(),
               [&](const std::string&) { return entry.name + ", which is set aside, must be copied"; });
  }
}

void Departures::release_drained() {
  Needs needs;
  for (const auto& [name, leaver] : leaving_) {
    if (leaver.cut_by) needs[name] = "";
  }
  if (needs.empty()) return;
  if (staying_ == 0) {
    for (auto& [name, need] : needs) need = have_jobs_stopped() ? "" : "the jobs are saving their work";
  } else {
    find_needs(needs);
    const std::string& self = leadership_.machine.self.name;
    // A catalog needs two machines. If only one stays, another holds it to the end, and goes last.
    const Names names = holders();
    const bool cannot_move =
        staying_ == 1 && names.size() <= 2 &&
        std::ranges::any_of(names, [this](const auto& name) { return leadership_.roster.stays(name); });
    const bool is_last = std::ranges::all_of(needs, [](const auto& each) { return each.second.empty(); });
    const bool has_heard_all = repairer_.has_heard_all();
    for (auto& [name, need] : needs) {
      if (!need.empty()) continue;
      if (!has_heard_all) need = "the machines are being asked what they keep";
      if (name == self && (may_resign_ || !is_last)) need = "it coordinates";
      if (std::ranges::count(names, name) > 0 && !(cannot_move && is_last)) need = "it holds the catalog";
    }
  }
  for (auto& [name, need] : needs) leaving_.at(name).need = std::move(need);
}

void Departures::drop_dead() {
  Roster& roster = leadership_.roster;
  if (now() < next_drop_) return;
  next_drop_ = now() + drop_period;
  Needs needs;
  for (const auto& [name, entry] : roster.entries()) {
    if (entry.state == "down" && !leadership_.tree.reaches(name) &&
        (replaced_.contains(name) || entry.down_since < now() - longest_listed_dead))
      needs[name] = "";
  }
  // With fewer than two machines, a result would no longer need two.
  if (needs.empty() || roster.up(true).size() < 2 || leadership_.is_ailing() ||
      std::ranges::any_of(active_, [](const auto& each) { return each.second->misses_machines(); }))
    return;
  for (const std::string& holder : holders()) needs.erase(holder);
  find_needs(needs);
  for (const auto& [name, need] : needs) {
    if (!need.empty()) continue;
    log_line(fmt::format("{} leaves the list, since it has been {}", name,
                         replaced_.contains(name) ? "replaced" : "down for an hour"));
    roster.drop(name);
  }
}

void Departures::tick() {
  take_census();
  if (now() < gathered_at_) return;
  release_drained();
  drop_dead();
  Json listed;
  for (const std::string& name : replaced_) listed[name] = Leaver{.stage = Leaver::Stage::replaced};
  for (const auto& [name, leaver] : leaving_) {
    using enum Leaver::Stage;
    // If none stays, the catalog had better stay where it is.
    if (leaver.cut_by && staying_ == 0 && !leaver.need.empty()) continue;
    listed[name] = Leaver{leaver.boot, !leaver.cut_by ? retiring : leaver.need.empty() ? free : draining};
  }
  leadership_.tree.publish(departures_key, std::move(listed));
}

Json Departures::describe(const std::string& machine) const {
  const auto found = leaving_.find(machine);
  return found != leaving_.end() && found->second.cut_by ? Json(found->second.need) : Json();
}

}  // namespace troth::keeper
