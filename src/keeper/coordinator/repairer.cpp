#include "keeper/coordinator/repairer.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t max_repairs = 8;
// A release lists every job's files, so it comes more seldom as they grow.
constexpr std::size_t least_release_ticks = 3;
constexpr std::size_t jobs_for_each_further_tick = 500;

}  // namespace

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
  if (!last_visited_) return;
  auto next = jobs_.upper_bound(*last_visited_);
  for (; next != jobs_.end() && busy_.size() < max_repairs; ++next) {
    next->second->repair();
    if (next->second->repairing()) busy_.insert(next->first);
    last_visited_ = next->first;
  }
  if (next == jobs_.end()) last_visited_.reset();
}

void Repairer::tick() {
  if (!last_visited_) last_visited_ = "";
  advance();
  if (++ticks_since_release_ >= least_release_ticks + jobs_.size() / jobs_for_each_further_tick)
    release_files();
}

// Tells machines which kept files are still wanted, and which jobs have been deleted. The other files belong
// to jobs that have ended or been deleted, or have been replaced while their machine was away.
void Repairer::release_files() {
  if (releasing_ || leadership_.is_ailing()) return;
  ticks_since_release_ = 0;
  note_superseded();
  std::vector<Release> releases = due_releases();
  if (releases.empty()) return;
  releasing_ = true;
  leadership_.ledger.confirm([this, releases = std::move(releases)] { send(releases); });
}

// The files of such a job stay, but a stopped cluster must not give them for the later job's.
void Repairer::note_superseded() {
  // A job that was accepted while a release was on its way is unknown to that release.
  std::erase_if(lost_, [this](const auto& each) {
    const auto& [life, id] = each;
    return deleted_.lives.contains(life) || (jobs_.contains(id) && jobs_.at(id)->record().life == life);
  });
  for (const auto& [life, id] : lost_) {
    if (jobs_.contains(id) || std::ranges::count(deleted_.latest_ids, id) > 0) superseded_.insert(life);
  }
}

Names Repairer::standing_results() const {
  Names hashes;
  for (const auto& [id, job] : jobs_) {
    const JobRecord& record = job->record();
    if (record.state == "done" && is_early(record.life)) hashes.push_back(record.result.hash);
  }
  return hashes;
}

// Machines take turns, since in a busy cluster all are always due.
std::vector<Repairer::Release> Repairer::due_releases() {
  const Roster::Entries& entries = leadership_.roster.entries();
  std::vector<Release> releases;
  auto next = entries.upper_bound(last_told_);
  for (std::size_t left = entries.size(); left > 0 && releases.size() < Tree::fan_out; --left, ++next) {
    if (next == entries.end()) next = entries.begin();
    const auto& [name, entry] = *next;
    const Member& member = entry.report.member;
    if (entry.state != "up") continue;
    Told& told = told_[name];
    Json request{{"boot", member.boot}};
    if (told.boot != member.boot) {
      told = {member.boot};
      request["standing"] = standing_results();
    }
    if (const std::uint64_t count = deleted_.count + superseded_.size();
        std::exchange(told.deletions, count) != count) {
      Deletions gone = deleted_;
      for (const std::string& life : superseded_) gone.lives.add(life);
      request["deleted"] = gone;
    }
    if (entry.report.keeps_files && std::exchange(told.version, version_) != version_) {
      Names wanted;
      for (const auto& [id, job] : jobs_) job->list_kept(name, wanted);
      request.update({{"wanted", wanted}, {"stamp", leadership_.next_stamp()}});
    }
    if (request.size() == 1) continue;
    releases.push_back({name, member.address, std::move(request)});
    last_told_ = name;
  }
  if (releases.empty()) return releases;
  Lives known = deleted_.lives;
  // A catalog that has gone back may have a job and yet never have heard of its result.
  for (const auto& [id, job] : jobs_) {
    if (job->record().state == "done" || job->record().state == "cancelled") known.add(job->record().life);
  }
  for (const Json text = known; Release & release : releases) release.request["known"] = text;
  return releases;
}

void Repairer::send(const std::vector<Release>& releases) {
  const auto conclude =
      lifetime_.bind([this](const Names& failed, const std::map<std::string, std::string>& unknown) {
        for (const auto& [name, life] : unknown) {
          if (!life.empty()) lost_[life] = name.substr(0, name.rfind('.'));
        }
        for (const std::string& machine : failed) told_.erase(machine);
        releasing_ = false;
      });
  in_background([caller = leadership_.machine.caller, releases, conclude] {
    Names failed;
    std::map<std::string, std::string> unknown;
    for (const Release& release : releases) {
      try {
        unknown.merge(caller.call(release.address, "release", release.request)
                          .at("unknown")
                          .get<std::map<std::string, std::string>>());
      } catch (const std::exception& error) {
        log_line(std::string("cannot release old files: ") + error.what());
        failed.push_back(release.machine);
      }
    }
    conclude(failed, unknown);
  });
}

}  // namespace troth::keeper
