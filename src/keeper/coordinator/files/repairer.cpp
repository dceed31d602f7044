#include "keeper/coordinator/files/repairer.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t max_repairs = 8;
constexpr Timeout holder_patience{500};
// A machine whose disk hangs stays up for a while, and must not hold up every client.
constexpr Timeout canvass_patience{2000};
constexpr Timeout first_canvass_patience{15000};
constexpr Timeout hearing_gap{20};  // since a machine may fail to answer at once
// A release lists every job's files, so it comes more seldom as they grow.
constexpr std::size_t least_release_ticks = 3;
constexpr std::size_t jobs_for_each_further_tick = 500;

using LifeAndHash = std::pair<std::string, std::string>;

std::set<LifeAndHash> confirmed_among(const std::vector<StrayCopy>& copies) {
  std::set<LifeAndHash> confirmed;
  for (const StrayCopy& copy : copies) {
    if (!copy.stray.is_provisional) confirmed.emplace(copy.stray.life, copy.stray.blob.hash);
  }
  return confirmed;
}

}  // namespace

Repairer::Repairer(Leadership& leadership, const Jobs& jobs, const Deletions& deleted, Inventory& inventory)
    : leadership_(leadership),
      jobs_(jobs),
      deleted_(deleted),
      inventory_(inventory),
      lifetime_(leadership.machine.loop) {
  leadership_.was_confirmed = [this](const std::string& hash) { return confirmed_.contains(hash); };
  leadership_.rejects_result = [this](const std::string& hash) {
    if (std::ranges::count(deleted_.old_results, hash) == 0) return false;
    for (auto& [machine, told] : told_) told.deletions = 0;
    release_files();
    return true;
  };
}

void Repairer::advance() {
  std::erase_if(busy_, [this](const std::string& id) {
    const auto found = jobs_.find(id);
    if (found == jobs_.end()) return true;
    Job& job = *found->second;
    const bool has_concluded = !job.repairing();
    job.repair();  // which records the new copies, or gives up a try that is stuck
    if (has_concluded) note_unwanted();
    return !job.repairing();
  });
  for (SetAsideCopier* const copier : {&copier_, &marked_copier_}) {
    if (copier->advance()) note_unwanted();  // so that machines report the new copies
  }
  if (is_inventory_due_) take_inventory();
  const auto is_due = [this](const std::string& name) {
    return leadership_.roster.is_up(name) && !asked_.contains(name);
  };
  if (now() >= next_hearing_ && std::ranges::any_of(leadership_.roster.unheard(), is_due)) {
    next_hearing_ = now() + hearing_gap;
    release_files();
  }
  if (!last_visited_) return;
  auto next = jobs_.upper_bound(*last_visited_);
  for (; next != jobs_.end() && busy_.size() < max_repairs; ++next) {
    next->second->repair();
    if (next->second->repairing()) busy_.insert(next->first);
    last_visited_ = next->first;
  }
  if (next == jobs_.end()) last_visited_.reset();
}

void Repairer::note_inherited(const Job& job) {
  has_inherited_ = true;
  if (job.record().state == "done") untold_.add(job.record().life);
}

void Repairer::tell_holders(const Job& job, Action then) {
  const JobRecord& record = job.record();
  if (!untold_.contains(record.life)) return then();
  std::set<std::string> addresses;
  for (const Copy& copy : record.copies) {
    const Roster::Entry* const entry = leadership_.roster.find(copy.machine);
    if (entry != nullptr && entry->state != "down") addresses.insert(entry->report.member.address);
  }
  const auto conclude = lifetime_.bind([this, life = record.life, then = std::move(then)] {
    untold_.remove(life);
    then();
  });
  in_background([caller = leadership_.machine.caller, addresses, conclude,
                 request = Json{{"job", record.submission.id}, {"blobs", std::vector{record.result}}}] {
    for (const std::string& address : addresses)
      run_logged([&] { caller.call(address, "note_done", request, holder_patience); });
    conclude();
  });
}

void Repairer::tick() {
  if (!last_visited_) last_visited_ = "";
  advance();
  if (++ticks_since_release_ < least_release_ticks + jobs_.size() / jobs_for_each_further_tick) return;
  guard_set_aside();
  take_inventory();
  release_files();
}

void Repairer::guard_set_aside() {
  const Roster& roster = leadership_.roster;
  const std::vector<SetAside> entries = set_aside("");
  // One of the copies may have been lost since its machine reported it.
  if (std::exchange(guarded_version_, roster.version()) != roster.version() && !entries.empty())
    note_unwanted();
  marked_copier_.take(marked_files());
  // A machine that is yet to report may have the second copy.
  if (awaits_any()) return;
  canvass_ends_.reset();
  first_canvass_ends_ = Instant::min();
  if (roster.any_suspect().empty()) copier_.take(entries);
}

bool Repairer::may_keep_unshown(const std::string& machine) const {
  const Roster::Entry& entry = *leadership_.roster.find(machine);
  const bool has_reported = entry.state == "up" || told_.contains(machine);
  return strays_on(entry) == nullptr && machine != leadership_.roster.departing() &&
         (entry.report.keeps_files || !has_reported);
}

// One file of each result is enough to keep the machines that may have it.
std::map<Lot, Holdings> Repairer::seek_annexes(const std::vector<const Stray*>& results,
                                               const std::map<Lot, Holdings>& seen) const {
  std::map<Lot, Holdings> sought;
  std::set<std::string> unheard;
  for (const auto& [name, entry] : leadership_.roster.entries()) {
    if (!results.empty() && may_keep_unshown(name)) unheard.insert(name);
  }
  if (unheard.empty()) return sought;
  for (const Stray* const result : results) {
    const Job* const job = job_of(*result);
    bool lacks_any = false;
    const auto seek = [&](const std::string& token, const std::string& hash) {
      const Lot lot{result->job, result->life, false, token};
      if (lacks_any || (seen.contains(lot) && seen.at(lot).contains(hash)) ||
          (job != nullptr && job->keeps(hash)))
        return;
      lacks_any = true;
      sought[lot][hash] = unheard;
    };
    for (const Blob& segment : result->segments) seek(result->token, segment.hash);
    for (const auto* const letters : {&result->emitted, &result->sent}) {
      for (const auto& [name, hash] : *letters) seek("", hash);
    }
  }
  return sought;
}

void Repairer::take_inventory() {
  is_inventory_due_ = false;
  const Roster& roster = leadership_.roster;
  std::map<Lot, Holdings> seen;
  for (const Lot& lot : inventory_.lots(false)) seen[lot];
  std::vector<const Stray*> results;
  std::set<std::string> done;  // lives, which need their inputs no more
  for (const auto& [name, entry] : roster.entries()) {
    const std::vector<Stray>* const strays = strays_on(entry);
    if (strays == nullptr) continue;
    for (const Stray& stray : *strays) {
      if (stray.is_provisional || !is_set_aside(stray)) continue;
      const bool is_input = !stray.is_result && !stray.is_annex;
      seen[{stray.job, stray.life, false, stray.token, stray.is_result, is_input}][stray.blob.hash].insert(
          name);
      if (stray.is_result && !stray.is_damaged) results.push_back(&stray);
    }
  }
  for (const Stray* const result : results) {
    const auto inputs = seen.find({.job = result->job, .life = result->life, .is_input = true});
    if (inputs != seen.end()) inputs->second.clear();
    done.insert(result->life);
  }
  std::map<Lot, Holdings> sought = seek_annexes(results, seen);
  for (const auto& [lot, holdings] : sought) seen[lot];
  for (auto& each : seen) {
    const Lot& lot = each.first;
    const auto may_have = [&](const std::string& hash, const std::string& machine) {
      const Roster::Entry* const entry = roster.find(machine);
      if (entry == nullptr || strays_on(*entry) != nullptr ||
          (entry->state == "up" && !entry->report.keeps_files))
        return false;
      if (lot.is_input)
        return !done.contains(lot.life) && is_set_aside({.job = lot.job, .blob = {hash}, .life = lot.life});
      const auto is_wanted_as = [&](bool result) {
        return is_set_aside({.job = lot.job,
                             .blob = {hash},
                             .life = lot.life,
                             .is_result = result,
                             .is_annex = !result,
                             .token = lot.token});
      };
      return is_wanted_as(true) && is_wanted_as(false);
    };
    inventory_.update(lot, std::move(each.second), may_have, std::move(sought[lot]));
  }
  note_heard();
}

// Writes land in order, so the catalog has the inventory first.
void Repairer::note_heard() {
  Roster& roster = leadership_.roster;
  for (const std::string& name : std::set(roster.unheard())) {
    const Roster::Entry& entry = *roster.find(name);
    const auto told = told_.find(name);
    if (told != told_.end() && told->second.boot == entry.report.member.boot &&
        told->second.has_named_unlisted && (told->second.strays || !entry.report.keeps_files))
      roster.note_heard(name);
  }
}

// Tells machines which kept files are still wanted, and which jobs have been deleted. The other files belong
// to jobs that have ended or been deleted, or have been replaced while their machine was away.
void Repairer::release_files() {
  if (asked_.size() == TreeRoot::fan_out || leadership_.is_ailing()) return;
  ticks_since_release_ = 0;
  note_superseded();
  note_remade();
  std::vector<Release> releases = due_releases();
  if (releases.empty()) return;
  for (const Release& release : releases) asked_.insert(release.machine);
  leadership_.ledger.confirm([this, due = std::make_shared<std::vector<Release>>(std::move(releases))] {
    for (Release& release : *due) send(std::move(release));
  });
}

// The files of such a job stay, but a stopped cluster must not give them for the later job's.
void Repairer::note_superseded() {
  // A job that was accepted while a release was on its way is unknown to that release.
  std::erase_if(lost_, [this](const auto& each) {
    const auto& [life, lost] = each;
    return deleted_.lives.contains(life) ||
           (jobs_.contains(lost.id) && jobs_.at(lost.id)->record().life == life);
  });
  for (const auto& [life, lost] : lost_) {
    const bool only_forerunner = !lost.forerunner.empty() && latest_deleted(lost.id) == lost.forerunner;
    if (jobs_.contains(lost.id) || (std::ranges::count(deleted_.latest_ids, lost.id) > 0 && !only_forerunner))
      superseded_.insert(life);
  }
}

// A job that the catalog had as unfinished may be done with the very result that was set aside, or deleted.
void Repairer::note_remade() {
  std::set hashes(deleted_.old_results.begin(), deleted_.old_results.end());
  for (const auto* const more : {&superseded_results_, &once_superseded_})
    hashes.insert(more->begin(), more->end());
  if (hashes.empty()) return;
  for (const auto& [id, job] : jobs_) {
    const JobRecord& record = job->record();
    if (record.state == "done" && hashes.contains(record.result.hash) && !is_early(record.life))
      remade_.insert(record.result.hash);
  }
}

std::set<std::string> Repairer::awaited_results() const {
  std::set<std::string> hashes;
  for (const auto& [hash, stray] : pasts_) {
    if (const Job* const job = job_of(stray); job != nullptr && !job->ended()) hashes.insert(hash);
  }
  return hashes;
}

std::uint64_t Repairer::count_fates() const {
  return deleted_.count + superseded_.size() + superseded_results_.size() + remade_.size() +
         (2 * pasts_.size() - awaited_results().size());
}

bool Repairer::is_telling_fate_of(const Job& job) {
  return std::ranges::any_of(pasts_, [&](const auto& each) { return job_of(each.second) == &job; }) &&
         is_telling_fates();
}

bool Repairer::is_telling_fates() {
  note_remade();
  const auto is_untold = [this](const auto& each) {
    return each.second.state == "up" && !(told_.contains(each.first) && told_.at(each.first).knows_revived);
  };
  if (count_fates() == deleted_.count &&
      !(has_inherited_ && std::ranges::any_of(leadership_.roster.entries(), is_untold)))
    return false;
  release_files();
  return !asked_.empty();
}

// For a result that names no life.
bool Repairer::has_successor(const Stray& stray) const {
  const auto found = jobs_.find(stray.job);
  if (found == jobs_.end()) return deleted_.has_had_id(stray.job);
  const JobRecord& record = found->second->record();
  return !is_early(record.life) || (found->second->ended() && record.result.hash != stray.blob.hash);
}

std::string Repairer::latest_deleted(const std::string& id) const {
  const auto found = deleted_.latest_lives.find(id);
  return found == deleted_.latest_lives.end() ? "" : found->second;
}

// A catalog may have gone back to before a job's deletion.
Lives Repairer::take_revived(Told& told) const {
  Lives revived;
  for (const std::string& life : std::exchange(told.revived, {})) {
    if (!deleted_.lives.contains(life)) revived.add(life);
  }
  // A folder's word must not hide what the catalog lists as set aside. Earlier versions noted a superseded
  // job as deleted.
  for (const auto& [life, lost] : lost_) {
    if (!told.knew_deleted.contains(life) || !told.undeleted.insert(life).second) continue;
    revived.add(life);
    told.deletions = 0;  // so that it hears again which are superseded
  }
  return revived;
}

const Job* Repairer::job_of(const Stray& stray) const {
  const auto found = jobs_.find(stray.job);
  return found != jobs_.end() && found->second->record().life == stray.life ? found->second.get() : nullptr;
}

// For a file that its life does not settle. One that its job still wants on that machine stays regardless.
bool Repairer::is_spent(const Stray& stray) const {
  const std::string& hash = stray.blob.hash;
  const auto found = jobs_.find(stray.job);
  if (stray.is_annex) {
    const Job* const job = stray.life.empty() && found != jobs_.end() ? found->second.get() : job_of(stray);
    return (stray.life.empty() && deleted_.early_ids.contains(stray.job)) ||
           (!stray.token.empty() && std::ranges::count(deleted_.old_results, stray.token) > 0) ||
           (stray.is_damaged && std::ranges::count(deleted_.old_results, hash) > 0) ||
           abandoned_.contains(stray.token) || (job != nullptr && job->keeps(hash));
  }
  if (stray.is_result) {
    return std::ranges::count(deleted_.old_results, hash) > 0 || deleted_.early_results.contains(hash) ||
           (found != jobs_.end() && found->second->ended() && found->second->record().result.hash == hash);
  }
  if (stray.life.empty() && deleted_.has_had_id(stray.job)) return true;
  if (const std::string later = latest_deleted(stray.job);
      !later.empty() && began_before(stray.life, later) && deleted_.may_have(stray.life))
    return true;
  if (stray.is_unaccepted && job_of(stray) == nullptr) return true;
  if (found == jobs_.end() || !found->second->accepted()) return false;
  const JobRecord& record = found->second->record();
  if (!stray.life.empty() && !began_before(stray.life, record.life)) return false;
  return hash == record.submission.program.hash || (record.state == "done" && hash == record.result.hash) ||
         std::ranges::any_of(record.submission.inputs,
                             [&](const auto& each) { return each.second.hash == hash; });
}

Names Repairer::spent_among(const Told& told) const {
  Names names;
  if (!told.strays) return names;
  for (const Stray& stray : *told.strays) {
    if (is_spent(stray)) names.push_back(kept_name(stray.job, stray.blob));
  }
  return names;
}

const std::vector<Stray>* Repairer::strays_on(const Roster::Entry& entry) const {
  const auto told = told_.find(entry.report.member.name);
  if (told == told_.end() || told->second.boot != entry.report.member.boot) return nullptr;
  const std::optional<std::vector<Stray>>& strays = told->second.strays;
  return strays ? &*strays : nullptr;
}

bool Repairer::has_heard_all() const {
  return std::ranges::none_of(leadership_.roster.entries(), [this](const auto& each) {
    const Roster::Entry& entry = each.second;
    return entry.state == "up" && entry.report.keeps_files && strays_on(entry) == nullptr;
  });
}

// A new coordinator has every machine as suspect, until it reports.
bool Repairer::awaits_any() const {
  const auto is_unmet = [this](const auto& each) {
    return each.second.state == "suspect" && !told_.contains(each.first);
  };
  return !has_heard_all() || std::ranges::any_of(leadership_.roster.entries(), is_unmet);
}

bool Repairer::is_canvassing() {
  if (!awaits_any() || leadership_.is_ailing()) return false;
  if (!canvass_ends_) canvass_ends_ = now() + canvass_patience;
  if (now() > *canvass_ends_) return false;
  release_files();
  return true;
}

bool Repairer::is_first_canvassing() {
  if (!first_canvass_ends_) first_canvass_ends_ = now() + first_canvass_patience;
  if (now() > *first_canvass_ends_ || !awaits_any()) return false;
  release_files();
  return true;
}

bool Repairer::is_set_aside(const Stray& stray) const {
  if (is_spent(stray) || (!stray.life.empty() && deleted_.lives.contains(stray.life))) return false;
  if (stray.is_annex) return !stray.token.empty() || !stray.is_provisional;
  if (job_of(stray) != nullptr) return stray.is_result && !stray.is_provisional;
  return stray.is_result || !stray.life.empty();
}

std::vector<StrayCopy> Repairer::find_strays(const std::function<bool(const Stray&)>& counts) const {
  std::vector<StrayCopy> found;
  for (const auto& [name, entry] : leadership_.roster.entries()) {
    const std::vector<Stray>* const strays = strays_on(entry);
    if (strays == nullptr) continue;
    for (const Stray& stray : *strays) {
      if (counts(stray)) found.push_back({name, stray, job_of(stray) != nullptr});
    }
  }
  return found;
}

std::vector<SetAside> Repairer::set_aside(const std::string& id) const {
  return group_strays(find_strays(
      [&](const Stray& stray) { return (id.empty() || stray.job == id) && is_set_aside(stray); }));
}

std::vector<SetAside> Repairer::unseen_results() {
  take_inventory();
  std::vector<SetAside> entries;
  for (const Lot& lot : inventory_.lots(false)) {
    if (!lot.is_result) continue;
    for (const auto& [hash, holders] : inventory_.unseen(lot))
      entries.push_back({name_result(lot.job, "", hash), lot.job, lot.life, "done", {hash}, {}, lot.token});
  }
  return entries;
}

Names Repairer::unheard_in(const Account& account) const {
  Names unheard;
  std::ranges::copy_if(account.machines(), std::back_inserter(unheard), [this](const std::string& name) {
    const Roster::Entry* const entry = leadership_.roster.find(name);
    return entry != nullptr && entry->state == "down" && strays_on(*entry) == nullptr;
  });
  return unheard;
}

void Repairer::list_missed(const Json& receipts, Account& account) const {
  Names unheard = unheard_in(account);
  std::erase_if(unheard, [this](const std::string& name) { return !may_keep_unshown(name); });
  Lives known;
  std::vector<Lot> traces = inventory_.lots(false);
  for (const Lot& lot : traces) {
    if (lot.is_result) known.add(lot.life);
  }
  for (const SetAside& entry : set_aside("")) {
    if (entry.is_life_sure) traces.push_back({entry.id, entry.life});
  }
  known.add(present_lives());
  list_missed_jobs(receipts, std::move(traces), known, deleted_, unheard, account);
}

std::vector<StrayCopy> Repairer::find_strays_marked_or_not() const {
  return find_strays([this](Stray stray) {
    stray.is_provisional = false;
    return is_set_aside(stray);
  });
}

// The holder that has heard of it may be away, and unknown to a catalog that has gone back.
std::vector<SetAside> Repairer::marked_files() const {
  const std::vector<StrayCopy> copies = find_strays_marked_or_not();
  const std::set<LifeAndHash> confirmed = confirmed_among(copies);
  std::map<std::pair<std::string, std::string>, std::map<std::string, KeptFile>> lives;
  for (const auto& [machine, stray, life_is_listed] : copies) {
    if (confirmed.contains({stray.life, stray.blob.hash}) || stray.is_damaged ||
        (life_is_listed && !job_of(stray)->record().may_have_lost_past))
      continue;
    KeptFile& file = lives[{stray.job, stray.life}][stray.blob.hash];
    if (file.blobs.empty() || stray.is_sound) file.blobs = {stray.blob};
    file.copies.push_back({machine, 0, stray.path});
  }
  std::vector<SetAside> entries;
  for (auto& [life, files] : lives) {
    SetAside& entry =
        entries.emplace_back(SetAside{.name = life.first, .id = life.first, .life = life.second});
    for (auto& [hash, file] : files) entry.annexes.push_back(std::move(file));
  }
  return entries;
}

// A holder may have missed the word to take its mark off, and the catalog may have lost that word since. So a
// marked copy is confirmed if any other is, and otherwise is copied with its mark.
void Repairer::list_set_aside(Account& account) {
  std::vector<StrayCopy> copies = find_strays_marked_or_not();
  const std::set<LifeAndHash> confirmed = confirmed_among(copies);
  for (auto& [machine, stray, life_is_listed] : copies) {
    if (account.machines().contains(machine) && confirmed.contains({stray.life, stray.blob.hash}))
      stray.is_provisional = false;
  }
  std::erase_if(copies, [this](const StrayCopy& copy) { return !is_set_aside(copy.stray); });
  copier_.list_needs(group_strays(copies), unheard_in(account), account);
  if (!account.are_dead() && account.parting() != Parting::halt)
    marked_copier_.list_needs(marked_files(), {}, account);
}

void Repairer::list_needs(Account& account) {
  if (account.are_dead()) take_inventory();
  list_set_aside(account);
  if (!awaits_any()) return;
  account.enter({.kind = Need::Kind::unheard,
                 .holders = {account.machines().begin(), account.machines().end()},
                 .is_being_checked = true});
}

Sighting Repairer::sight_result(const std::string& life, const std::string& hash) const {
  Sighting sighting{.all_answered = has_heard_all()};
  std::vector<std::pair<std::string, Stray>> found;
  for (const auto& [name, entry] : leadership_.roster.entries()) {
    const std::vector<Stray>* const strays = strays_on(entry);
    if (entry.state != "up" || !entry.report.keeps_files || strays == nullptr) continue;
    for (const Stray& stray : *strays) {
      if (stray.is_damaged) continue;
      if (stray.is_result && stray.life == life && (hash.empty() || stray.blob.hash == hash)) {
        // No record has the size of one that is sought by its life alone.
        const bool is_known = stray.is_sound || !hash.empty();
        if (is_known) found.emplace_back(name, stray);
        sighting.all_answered = sighting.all_answered && is_known;
      }
      if (!stray.is_annex || stray.life != life) continue;
      sighting.annexes[stray.blob.hash].push_back(name);
      if (stray.is_sound) sighting.sound_annexes[stray.blob.hash] = stray.blob;
      sighting.are_annexes_read = sighting.are_annexes_read && stray.is_sound;
    }
  }
  const auto is_sighted = [&](const Blob& segment) { return sighting.annexes.contains(segment.hash); };
  std::erase_if(found,
                [&](const auto& each) { return !std::ranges::all_of(each.second.segments, is_sighted); });
  if (found.empty()) return sighting;
  const Stray& best = std::ranges::min_element(found, {}, [](const auto& each) {
                        return each.second.is_provisional;
                      })->second;
  if (best.is_provisional && hash.empty() && !sighting.all_answered) return sighting;
  sighting.result = best;
  for (const auto& [name, stray] : found) {
    if (stray.blob.hash == best.blob.hash) sighting.machines.push_back(name);
  }
  return sighting;
}

Names Repairer::standing_results() const {
  Names hashes;
  for (const auto& [id, job] : jobs_) {
    const JobRecord& record = job->record();
    if (record.state == "done" && is_early(record.life)) hashes.push_back(record.result.hash);
  }
  return hashes;
}

Lives Repairer::present_lives() const {
  Lives lives;
  for (const auto& [id, job] : jobs_) {
    if (!deleted_.lives.contains(job->record().life)) lives.add(job->record().life);
  }
  return lives;
}

// Machines take turns, since in a busy cluster all are always due.
std::vector<Repairer::Release> Repairer::due_releases() {
  const Roster::Entries& entries = leadership_.roster.entries();
  std::vector<Release> releases;
  auto next = entries.upper_bound(last_told_);
  for (std::size_t left = entries.size(); left > 0 && asked_.size() + releases.size() < TreeRoot::fan_out;
       --left, ++next) {
    if (next == entries.end()) next = entries.begin();
    const auto& [name, entry] = *next;
    const Member& member = entry.report.member;
    if (entry.state != "up" || asked_.contains(name)) continue;
    Told& told = told_[name];
    Json request{{"boot", member.boot}};
    if (told.boot != member.boot) told = {member.boot};
    if (!std::exchange(told.is_briefed, true)) {
      request["standing"] = standing_results();
      request["present"] = present_lives();
    }
    if (!told.has_named_unlisted) request["wants_unlisted"] = true;
    if (!told.forgotten.empty()) request["forgotten_machines"] = std::exchange(told.forgotten, {});
    if (const Lives revived = take_revived(told); !revived.runs.empty()) request["revived"] = revived;
    if (std::exchange(told.deletions, count_fates()) != count_fates()) {
      Deletions gone = deleted_;
      for (const std::string& life : superseded_) gone.superseded.add(life);
      gone.superseded_results = superseded_results_;
      gone.awaited_results = awaited_results();
      for (const std::string& hash : remade_) {
        gone.superseded_results.erase(hash);
        std::erase(gone.old_results, hash);
      }
      request["deleted"] = gone;
      if (!remade_.empty()) request["remade"] = remade_;
    }
    // One that has lost its last file must take back what it has shown.
    const bool may_have_any = entry.report.keeps_files || (told.strays && !told.strays->empty());
    if (leadership_.roster.is_free(name) && !leadership_.roster.is_closed(name)) request["closes"] = true;
    if ((may_have_any && std::exchange(told.version, version_) != version_) || request.contains("closes")) {
      Names wanted;
      for (const auto& [id, job] : jobs_) {
        if (deleted_.lives.contains(job->record().life)) continue;
        const std::size_t first = wanted.size();
        job->list_kept(name, wanted);
        // It may be making again what a lost past has confirmed, which stays set aside meanwhile.
        if (!job->record().may_have_lost_past || job->ended()) continue;
        for (const std::string& file : std::span(wanted).subspan(first)) {
          if (!job->keeps(file.substr(id.size() + 1))) request["unrecorded"].push_back(file);
        }
      }
      request.update({{"wanted", wanted}, {"spent", spent_among(told)}, {"stamp", leadership_.next_stamp()}});
    }
    if (request.size() == 1) continue;
    releases.push_back({name, member.address, std::move(request)});
    last_told_ = name;
  }
  if (releases.empty()) return releases;
  Lives listed = deleted_.lives;
  Lives ended;
  for (const auto& [id, job] : jobs_) {
    const JobRecord& record = job->record();
    listed.add(record.life);
    // A catalog that has gone back may have a job and yet never have heard of its result. Then even a copy
    // that is marked as provisional may be one of the two of a confirmed file.
    if ((record.state == "done" || record.state == "cancelled") && !record.may_have_lost_past)
      ended.add(record.life);
  }
  for (const Json lives{{"listed", listed},
                        {"settled", deleted_.lives},
                        {"ended", ended},
                        {"timeline", leadership_.ledger.moment().timeline},
                        {"term", leadership_.stamp.term}};
       Release & release : releases)
    release.request.update(lives);
  return releases;
}

// `answer` is null if there was none.
void Repairer::note_answer(const std::string& machine, const Json& answer, std::vector<Stray> strays) {
  Told& told = told_.at(machine);
  if (answer.is_null()) {
    // What it last said is all that is known of it, should it have died.
    told = {.boot = told.boot, .strays = std::move(told.strays)};
    if (!told.strays) told_.erase(machine);
    return;
  }
  if (answer.contains("unnoted")) {
    told.is_briefed = false;
    told.deletions = 0;
    told.undeleted.clear();
  }
  if (answer.contains("knew_deleted")) {
    told.knew_deleted = answer["knew_deleted"];
    once_superseded_.merge(answer.at("knew_superseded").get<std::set<std::string>>());
    for (const auto& [id, job] : jobs_) {
      if (told.knew_deleted.contains(job->record().life)) told.revived.push_back(job->record().life);
    }
  }
  told.knows_revived = told.revived.empty();
  Roster& roster = leadership_.roster;
  if (answer.contains("unlisted")) {
    for (const auto& [name, seen] : answer["unlisted"].items()) {
      roster.note_unlisted(name, seen.at("address"), seen.at("boot"));
      if (roster.find(name) == nullptr) told.forgotten.push_back(name);
    }
    told.has_named_unlisted = true;
  }
  is_inventory_due_ = is_inventory_due_ || roster.unheard().contains(machine);
  if (!answer.contains("strays")) return;
  is_inventory_due_ = is_inventory_due_ || (!told.strays && !strays.empty());
  told.strays = std::move(strays);
  if (answer.contains("last_stakes")) roster.note_closed(machine, told.boot, answer["last_stakes"]);
  for (const Stray& stray : *told.strays) {
    const bool is_not_its_jobs = job_of(stray) != nullptr && is_set_aside(stray);
    if (stray.is_result && (stray.life.empty() ? has_successor(stray) : is_not_its_jobs))
      superseded_results_.insert(stray.blob.hash);
    if (stray.is_result && is_not_its_jobs) pasts_[stray.blob.hash] = {.job = stray.job, .life = stray.life};
    if (stray.is_result && !stray.is_provisional && is_set_aside(stray)) {
      confirmed_.insert(stray.blob.hash);
      for (const Blob& segment : stray.segments) confirmed_.insert(segment.hash);
    }
    if (!stray.is_result || stray.life.empty() || !stray.is_sound) continue;
    // Terms go back with the catalog, so the order of lives alone proves nothing.
    const std::string other = latest_deleted(stray.job);
    const bool came_first =
        !other.empty() && began_before(other, stray.life) && told.knew_deleted.contains(other);
    lost_.try_emplace(stray.life, Lost{stray.job, came_first ? other : ""});
  }
  if (!answer.at("complete") || !spent_among(told).empty()) told.version = 0;
}

// Each machine is asked apart, so that a slow one hides nothing of the others.
void Repairer::send(Release release) {
  const auto strays = std::make_shared<std::vector<Stray>>();  // which may be too many to parse on the loop
  const auto conclude = lifetime_.bind([this, machine = release.machine, strays](const Json& answer) {
    note_answer(machine, answer, std::move(*strays));
    asked_.erase(machine);
    if (!awaits_any()) canvass_ends_.reset();
    leadership_.wake();
  });
  in_background([caller = leadership_.machine.caller, release = std::move(release), strays, conclude] {
    Json answer;
    try {
      Json whole = caller.call(release.address, "release", release.request);
      if (whole.contains("strays")) std::exchange(whole["strays"], {}).get_to(*strays);
      answer = std::move(whole);
    } catch (const std::exception& error) {
      log_line(std::string("cannot release old files: ") + error.what());
    }
    conclude(answer);
  });
}

}  // namespace troth::keeper
