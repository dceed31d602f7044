#include "keeper/coordinator/machines/departures.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration gathering_gap = 500ms;
constexpr Duration longest_gathering = 3s;
constexpr Duration longest_listed_dead = 1h;
constexpr Duration drop_period = 1s;
constexpr const char* coordinator_leaves = "the coordinator is leaving";

// Groups that run make their next checkpoints.
bool rests_with_groups(const Job& job) {
  return !job.ended() && !job.is_dormant() && job.attempt() == nullptr && job.record().groups.checkpoints > 0;
}

void list_readings(const Job& job, Account& account) {
  if (job.attempt() == nullptr) return;
  const Submission& submission = job.record().submission;
  for (const auto& [name, source] : submission.sources)
    account.note_reader(Need::Kind::result, JobName(source.job).id, submission.id);
  const auto is_placed = [&](const auto& input) {
    return job.attempt()->whereabouts.holders.contains(input.second.hash);
  };
  if (!job.attempt()->whereabouts.holders.empty() && std::ranges::any_of(submission.inputs, is_placed))
    account.note_reader(Need::Kind::inputs, submission.id, submission.id);
}

}  // namespace

Departures::Departures(Leadership& leadership, const Jobs& jobs, const JobsBySequence& active,
                       Repairer& repairer, Inventory& inventory, std::string reign, Action resign)
    : leadership_(leadership),
      jobs_(jobs),
      active_(active),
      repairer_(repairer),
      inventory_(inventory),
      reign_(std::move(reign)),
      resign_(std::move(resign)),
      may_resign_(!leadership.machine.leaves) {
  leadership.count_remaining = [this] {
    take_census();
    return remaining_;
  };
  Roster& roster = leadership.roster;
  for (const auto& [name, entry] : roster.entries()) known_.insert(name);
  const Json* const listed = leadership.tree.find(departures_key);
  if (listed == nullptr) return;
  for (const auto& [name, entry] : listed->items()) {
    const Leaver leaver = entry;
    if (leaver.stage == Leaver::Stage::replaced) replaced_.insert(name);
    if (leaver.may_stop()) roster.note_free(leaver.boot);
    if (leaver.stage == Leaver::Stage::retiring && known_.contains(name)) roster.retire(name, true);
    if (leaver.stage != Leaver::Stage::retiring && !leaver.boot.empty()) noticed_[name] = leaver.boot;
  }
}

bool Departures::has_had_notice(const Roster::Entry& entry) const {
  const auto found = noticed_.find(entry.report.member.name);
  return found != noticed_.end() && found->second == entry.report.member.boot;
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
  std::optional<std::uint64_t> last_job;
  remaining_ = staying_ = 0;
  remaining_domains_.clear();
  for (const auto& [name, entry] : roster.entries()) {
    const double notice = entry.report.notice_seconds;
    newcomers += known_.insert(name).second && entry.state != "down" ? 1U : 0U;
    if ((entry.state != "up" || notice > 0) && !replaced_.contains(name))
      absent.emplace(entry.down_since, name);
    if (notice > 0) noticed_[name] = entry.report.member.boot;
    if (!has_had_notice(entry) && !roster.is_retiring(name)) {
      ++remaining_;
      std::string& away = remaining_domains_[entry.report.member.failure_domain];
      if (entry.state != "up") away = name;
    }
    if (entry.state == "down") continue;
    if (!roster.is_retiring(name)) {
      ++staying_;
      continue;
    }
    Leaving& own = leaving_[name] = before[name];
    if (own.boot != entry.report.member.boot) {
      own = {entry.report.member.boot};
      if (!last_job) {
        last_job = 0;
        for (const auto& [id, job] : jobs_) last_job = std::max(*last_job, job->record().sequence);
      }
      own.last_job = *last_job;
      if (now() >= gathered_at_) gathers_until_ = now() + longest_gathering;
      gathered_at_ = std::min(now() + gathering_gap, gathers_until_);
    }
    // The other half is for moving the checkpoint.
    if (notice > 0 && !own.cut_by)
      own.cut_by = now() + std::chrono::duration_cast<Duration>(std::chrono::duration<double>(notice / 2));
  }
  std::erase_if(noticed_, [&](const auto& each) {
    return roster.find(each.first) == nullptr || !has_had_notice(*roster.find(each.first));
  });
  if (leaving_.empty()) trials_.reset();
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
         (cut_by || (!has_straggler() && (!hold_up().empty() || std::ranges::any_of(active_, runs))));
}

bool Departures::is_straggler(const Job& job) const {
  return job.attempt() != nullptr && stragglers_.contains(job.attempt()->token);
}

bool Departures::has_straggler() const {
  return std::ranges::any_of(active_, [this](const auto& each) { return is_straggler(*each.second); });
}

void Departures::note_stragglers() {
  if (hold_up_.empty() || now() < held_up_at_ + FinalCut::longest_patience) return;
  for (const auto& [sequence, job] : active_) {
    if (job->attempt() != nullptr) stragglers_.insert(job->attempt()->token);
  }
}

// The last straggler must not start again before the next advance().
std::string Departures::hold_up() const {
  return hold_up_.empty() && !stragglers_.empty() && !has_straggler() ? coordinator_leaves : hold_up_;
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
  if (own != leaving_.end() && !cut_by) note_stragglers();
  const bool resigns = should_resign();
  const bool all_stop = cut_by && staying_ == 0;
  // Only a holder stands at once, so the jobs work on until there is one that stays.
  if (const Names names = resigns && cut_by ? holders() : Names();
      !names.empty() && now() < gathered_at_ + longest_gathering &&
      std::ranges::none_of(names, [this](const std::string& name) { return leadership_.roster.stays(name); }))
    return;
  if (hold_up_.empty()) held_up_at_ = now();
  hold_up_ = all_stop ? "every machine has notice" : resigns ? coordinator_leaves : "";
  if (own == leaving_.end() || !has_straggler()) stragglers_.clear();
  for (const auto& [sequence, job] : active_) {
    if (job->attempt() == nullptr) continue;
    std::optional<Demand> demand = leaving_.empty() ? std::nullopt : demand_of(*job);
    if ((resigns || is_straggler(*job)) && !(demand && demand->forced))
      demand = {.reason = all_stop ? hold_up_ : coordinator_leaves,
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

// One that departs may be up and yet be as good as gone, and any machine may become a holder, so all go one
// at a time.
std::string Departures::need_of_cluster(const std::string& machine) const {
  const Roster& roster = leadership_.roster;
  if (!roster.departing().empty() && roster.departing() != machine)
    return roster.departing() + " is being retired first";
  const Names names = holders();
  for (const std::string& holder : names) {
    if (!roster.is_up(holder)) return holder + ", which holds the catalog, does not answer";
  }
  if (std::ranges::count(names, machine) > 0 && !leadership_.catalog_shortfall().empty())
    return leadership_.catalog_shortfall();
  if (roster.up(true).empty()) return "no machine that stays is up";
  // A new coordinator ends every attempt.
  for (const auto& [sequence, job] : machine == leadership_.machine.self.name ? active_ : JobsBySequence()) {
    if (job->attempt() == nullptr || (job->can_move() && !may_resign_)) continue;
    return fmt::format("it coordinates job {} until that {}", job->record().submission.id,
                       job->can_move() ? "has saved its work" : "ends");
  }
  return "";
}

// These come last, since they can end only when all else has.
void Departures::list_duties(Account& drained) const {
  // A catalog needs two machines. If only one stays, another holds it to the end, and goes last.
  const Names names = holders();
  const bool cannot_move = remaining_ == 1 && names.size() <= 2 &&
                           std::ranges::any_of(names, std::bind_front(&Roster::stays, &leadership_.roster));
  const bool is_last = drained.lets_all_go();
  for (const std::string& name : drained.machines()) {
    std::string duty;
    // Another coordinator may have given it more to keep.
    if (leadership_.is_ailing()) duty = "the catalog does not answer";
    if (name == leadership_.machine.self.name && (may_resign_ || !is_last)) duty = "it coordinates";
    if (std::ranges::count(names, name) > 0 && !(cannot_move && is_last)) duty = "it holds the catalog";
    if (staying_ == 0) duty = "no machine that stays is up";
    if (!duty.empty() && (staying_ == 0 || drained.need_of(name) == nullptr))
      drained.enter({Need::Kind::cluster, "", {name}, duty});
  }
}

Account Departures::account_for(Parting parting, const Names& machines) {
  take_census();
  // A machine that is forgotten is no reason to wait for one that is leaving, which waits for its own files.
  const auto is_up = [parting, &roster = leadership_.roster](const std::string& name) {
    return parting == Parting::forget ? roster.is_up(name) && !roster.is_free(name) : roster.stays(name);
  };
  const auto failure_domain_of = [&roster = leadership_.roster](const std::string& name) {
    const Roster::Entry* const entry = roster.find(name);
    return entry == nullptr ? "" : entry->report.member.failure_domain;
  };
  Account account(parting, machines, {remaining_, is_up, remaining_domains_, failure_domain_of});
  for (const auto& [sequence, job] : active_) list_readings(*job, account);
  if (parting == Parting::retire && !trials_) trials_.emplace(leadership_);
  // A busy cluster always has a new job that is yet to start.
  std::uint64_t last_tried = 0;
  for (const std::string& name : parting == Parting::retire ? machines : Names())
    last_tried = std::max(last_tried, leaving_.at(name).last_job);
  for (const auto& [id, job] : jobs_) {
    job->list_needs(account);
    if (GroupShelter* const shelter = shelter_of(*job)) shelter->list_needs(account);
    if (job->record().sequence <= last_tried && job->accepted() && !job->ended() &&
        !is_too_old(job->record()))
      trials_->list_need(*job, account);
  }
  repairer_.list_needs(account);
  if (account.are_dead()) {
    take_inventories();
    inventory_.list_needs(account);
  }
  if (parting == Parting::drain) list_duties(account);
  // Any machine may be taking the copies of a final cut, or holding the catalog for it.
  if (parting == Parting::halt && (!account.lets_all_go() || !have_jobs_stopped()))
    account.enter({Need::Kind::cluster, "", machines, "the jobs are saving their work"});
  for (const std::string& name : parting == Parting::retire ? machines : Names()) {
    if (const std::string need = need_of_cluster(name); !need.empty())
      account.enter({Need::Kind::cluster, "", {name}, need});
  }
  return account;
}

void Departures::release_drained() {
  Names drained;
  for (const auto& [name, leaver] : leaving_) {
    if (leaver.cut_by) drained.push_back(name);
  }
  if (drained.empty()) return;
  const Account account = account_for(all_halt() ? Parting::halt : Parting::drain, drained);
  bool awaits_last_word = false;
  for (const std::string& name : drained) {
    using Stage = Leaver::Stage;
    Leaving& own = leaving_.at(name);
    const Need* const need = account.need_of(name);
    own.need = need == nullptr ? "" : need->describe();
    if (need != nullptr) continue;
    leadership_.roster.note_free(own.boot);
    own.end = all_halt() ? Stage::halted : remaining_ < 2 ? Stage::relieved : Stage::drained;
    if (own.end != Stage::drained || leadership_.roster.is_closed(name)) continue;
    own.need = "it is being asked what it keeps";
    awaits_last_word = true;
  }
  if (awaits_last_word) repairer_.release_files();
}

void Departures::drop_dead() {
  Roster& roster = leadership_.roster;
  if (now() < next_drop_) return;
  next_drop_ = now() + drop_period;
  Names dead;
  const Names holding = holders();
  for (const auto& [name, entry] : roster.entries()) {
    if (entry.state == "down" && !leadership_.tree.reaches(name) && std::ranges::count(holding, name) == 0 &&
        !roster.unheard().contains(name) &&
        (replaced_.contains(name) || entry.down_since < now() - longest_listed_dead))
      dead.push_back(name);
  }
  const auto awaits_any = [](const auto& each) {
    const Job& job = *each.second;
    return job.misses_machines() || (job.awaits_unnamed_holder() && job.lacks_inputs());
  };
  // With fewer than two machines, a result would no longer need two.
  if (dead.empty() || roster.up(true).size() < 2 || leadership_.is_ailing() ||
      std::ranges::any_of(active_, awaits_any))
    return;
  const Account account = account_for(Parting::drop, dead);
  for (const std::string& name : dead) {
    if (account.need_of(name) != nullptr) continue;
    log_line(fmt::format("{} leaves the list, since it has been {}", name,
                         replaced_.contains(name) ? "replaced" : "down for an hour"));
    roster.drop(name);
  }
}

GroupShelter* Departures::shelter_of(const Job& job) {
  const JobRecord& record = job.record();
  if (job.ended() || !job.accepted() || job.is_dormant()) return nullptr;
  return &shelters_.try_emplace(record.sequence, leadership_, job, !record.life.starts_with(reign_))
              .first->second;
}

bool Departures::take_inventory(const Job& job) {
  GroupShelter* const shelter = rests_with_groups(job) ? shelter_of(job) : nullptr;
  if (shelter == nullptr) return true;
  shelter->advance();
  if (!shelter->is_settled()) return false;
  Holdings seen;
  for (const auto& [group, copies] : shelter->latest()) {
    for (const auto& [machine, copy] : copies) {
      for (const std::uint32_t part : copy.parts) seen[name_of_part(copy.checkpoint(), part)].insert(machine);
    }
  }
  inventory_.update({job.record().submission.id, job.record().life, true}, std::move(seen),
                    [&roster = leadership_.roster](const std::string&, const std::string& machine) {
                      return roster.find(machine) != nullptr && !roster.is_up(machine);
                    });
  return true;
}

void Departures::take_inventories() {
  for (const auto& [sequence, job] : active_) take_inventory(*job);
  for (const Lot& lot : inventory_.lots(true)) {
    if (const Job* const job = leadership_.find_job(lot.job + "@" + lot.life);
        job == nullptr || !rests_with_groups(*job))
      inventory_.update(lot, {}, [](const std::string&, const std::string&) { return false; });
  }
}

void Departures::tick() {
  take_census();
  std::erase_if(shelters_, [this](const auto& each) { return !active_.contains(each.first); });
  for (const auto& [sequence, job] : active_) {
    if (GroupShelter* const shelter = shelter_of(*job)) shelter->advance();
  }
  take_inventories();
  patrol_.tick();
  if (now() < gathered_at_) return;
  release_drained();
  drop_dead();
  Json listed;
  for (const std::string& name : replaced_) listed[name] = Leaver{.stage = Leaver::Stage::replaced};
  // The next coordinator must not wait for those that have gone.
  for (const auto& [name, boot] : noticed_) {
    if (leadership_.roster.find(name) != nullptr && !leaving_.contains(name))
      listed[name] =
          Leaver{boot, replaced_.contains(name) ? Leaver::Stage::replaced : Leaver::Stage::draining};
  }
  for (const auto& [name, leaver] : leaving_) {
    using enum Leaver::Stage;
    // If none stays, the catalog had better stay where it is.
    if (leaver.cut_by && staying_ == 0 && !leaver.need.empty()) {
      if (all_halt()) listed[name] = Leaver{leaver.boot, halting};
      continue;
    }
    listed[name] = Leaver{leaver.boot, !leaver.cut_by        ? retiring
                                       : leaver.need.empty() ? leaver.end
                                                             : draining};
  }
  leadership_.tree.publish(departures_key, std::move(listed));
}

Json Departures::describe(const std::string& machine) const {
  const auto found = leaving_.find(machine);
  return found != leaving_.end() && found->second.cut_by ? Json(found->second.need) : Json();
}

}  // namespace troth::keeper
