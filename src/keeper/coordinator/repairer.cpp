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
    if (job.repairing()) return false;
    job.repair();  // which records the new copies
    release_due_ = true;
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

// Tells machines which kept files are still wanted. The others belong to jobs that have ended or been
// deleted, or have been replaced while their machine was away.
void Repairer::release_files() {
  if (releasing_ || leadership_.is_ailing()) return;
  ticks_since_release_ = 0;
  if (std::exchange(release_due_, false)) released_at_boot_.clear();
  std::vector<std::pair<std::string, Json>> requests;
  for (const auto& [name, entry] : leadership_.roster.entries()) {
    const Member& member = entry.report.member;
    if (entry.state != "up" || !entry.report.keeps_files || released_at_boot_[name] == member.boot) continue;
    if (requests.size() == Tree::fan_out) break;
    released_at_boot_[name] = member.boot;
    Names wanted;
    for (const auto& [id, job] : jobs_) job->list_kept(name, wanted);
    requests.push_back(
        {member.address, {{"boot", member.boot}, {"wanted", wanted}, {"stamp", leadership_.next_stamp()}}});
  }
  if (requests.empty()) return;
  releasing_ = true;
  in_background(
      [caller = leadership_.machine.caller, requests, then = lifetime_.bind([this] { releasing_ = false; })] {
        for (const auto& [address, request] : requests) {
          try {
            caller.call(address, "release", request);
          } catch (const std::exception& error) {
            log_line(std::string("cannot release old files: ") + error.what());
          }
        }
        then();
      });
}

}  // namespace troth::keeper
