#include "keeper/coordinator/machines/job_queue.hpp"

#include "base/seconds.hpp"

#include <algorithm>

#include "folder/set_aside.hpp"

namespace troth::keeper {

namespace {

// So that a long queue costs no more than a short one.
constexpr std::size_t most_dormant_bidders = 64;
constexpr Duration one_outage = 2 * tick_period;  // machines that fail together are suspected within this

}  // namespace

JobQueue::Rank JobQueue::rank_of(const Job& job) {
  return {-std::int64_t{job.record().submission.priority}, job.record().sequence};
}

void JobQueue::add(Job& job) {
  ranked_[rank_of(job)] = &job;
  for (const auto& [name, source] : job.record().submission.sources)
    readers_.emplace(JobName(source.job).id, &job);
  last_sequence_ = std::max(last_sequence_, job.record().sequence);
}

void JobQueue::remove(const Job& job) {
  ranked_.erase(rank_of(job));
  for (const auto& [name, source] : job.record().submission.sources)
    readers_.erase({JobName(source.job).id, &job});
  awaiting_suspects_.erase(job.record().sequence);
}

const Job* JobQueue::reader_of(const std::string& id) const {
  for (auto next = readers_.lower_bound({id, nullptr}); next != readers_.end() && next->first == id; ++next) {
    if (!next->second->ended()) return next->second;
  }
  return nullptr;
}

// The first of each priority is always among them, since it may be the oldest of all.
JobQueue::Ranked JobQueue::bidders() {
  Ranked chosen;
  first_unheard_.reset();
  for (auto next = ranked_.begin(); next != ranked_.end();) {
    const auto [rank, job] = *next++;
    if (!job->is_dormant() || job->is_held() || job->awaited_source() != nullptr) continue;
    chosen[rank] = job;
    if (chosen.size() < most_dormant_bidders || next == ranked_.end()) continue;
    if (!first_unheard_) first_unheard_ = next->first;
    next = ranked_.lower_bound({rank.first + 1, 0});
  }
  for (const auto& [sequence, job] : active_) chosen[rank_of(*job)] = job;
  return chosen;
}

// A job waits for the suspects that have its checkpoint or its only files, and for any while it could use
// more machines than are up. In a large cluster there is always one, so it waits for no later ones.
std::string JobQueue::suspect_awaited_by(const Job& job, const Bid& bid) {
  const JobRecord& record = job.record();
  const Instant began = awaiting_suspects_.try_emplace(record.sequence, now()).first->second;
  if (!roster_.suspects().empty()) {
    Names own = bid.machines;
    own.insert(own.end(), record.checkpointed_on.begin(), record.checkpointed_on.end());
    Names holders;
    if (std::ranges::none_of(record.copies, [this](const Copy& copy) { return roster_.is_up(copy.machine); }))
      std::ranges::transform(record.copies, std::back_inserter(holders), &Copy::machine);
    // Until most have reported to a new coordinator, those that have are no fair choice.
    const std::size_t enough = std::max<std::size_t>(record.submission.machines, roster_.suspects().size());
    const bool wants_any = record.submission.machines == 0 || roster_.up(false).size() <= enough;
    for (const auto& [name, since] : roster_.suspects()) {
      const bool is_wanted =
          (wants_any || std::ranges::count(own, name) > 0) && !roster_.find(name)->written_off;
      if (since < began + one_outage && (is_wanted || std::ranges::count(holders, name) > 0)) return name;
    }
  }
  awaiting_suspects_.erase(record.sequence);
  return "";
}

void JobQueue::await_suspects(const std::vector<Job*>& jobs, std::vector<Bid>& bids) {
  std::string ahead;  // the suspect for which a job waits that new ones must not pass
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    Bid& bid = bids[index];
    if (bid.stance != Bid::Stance::waits) continue;
    const std::string suspect = ahead.empty() || bid.has_run ? suspect_awaited_by(*jobs[index], bid) : ahead;
    if (suspect.empty()) continue;
    if (!bid.has_run || jobs[index]->record().submission.machines == 0) ahead = suspect;
    bid.stance = Bid::Stance::rests;
    bid.acceptable = nullptr;
    jobs[index]->set_waiting("checking whether " + suspect + " is alive");
  }
}

void JobQueue::schedule(const std::string& hold_up) {
  hold_up_ = hold_up;
  if (!hold_up_.empty()) return;
  std::vector<Job*> jobs;
  for (const auto& [rank, job] : bidders())
    jobs.insert(rank.second == turn_.holder() ? jobs.begin() : jobs.end(), job);
  if (jobs.empty() || (now() < next_look_ && std::ranges::none_of(jobs, &Job::wants_machines))) return;
  next_look_ = now() + tick_period / 2;
  std::ranges::stable_partition(jobs, std::not_fn(&Job::is_idle));

  const Fleet fleet = roster_.fleet();
  Names machines;
  std::ranges::transform(fleet, std::back_inserter(machines), &Standing::name);
  std::vector<Bid> bids;
  bids.reserve(jobs.size());
  for (const SharedNames usual = Placement::usually_acceptable(fleet); Job* const job : jobs)
    bids.push_back(job->bid(fleet, usual));
  if (jobs.front()->record().sequence == turn_.holder()) bids.front().priority = INT32_MAX;
  await_suspects(jobs, bids);
  Names labels;
  std::ranges::transform(fleet, std::back_inserter(labels), &Standing::failure_domain);
  const std::vector<Grant> grants = allot(machines, bids, std::move(labels));

  const auto time_since = [](double seconds) {
    return to_duration(seconds > 0 ? std::max(0.0, unix_seconds() - seconds) : 0);
  };
  std::vector<Turn::Rival> rivals;
  first_waiting_.clear();
  for (std::size_t index = 0; index < jobs.size(); ++index) {
    Job& job = *jobs[index];
    const JobRecord& record = job.record();
    job.follow(grants[index], bids[index], fleet);
    const bool waits = grants[index].action == Grant::Action::wait;
    if (waits && first_waiting_.empty() && !job.is_idle()) first_waiting_ = record.submission.id;
    if (!job.is_dormant()) active_[record.sequence] = &job;
    if (!job.is_idle() && (waits ? !grants[index].jobs.empty() : job.attempt() != nullptr))
      rivals.push_back({record.sequence, record.submission.priority, waits, record.checkpoints,
                        time_since(record.watched_since), time_since(record.submitted_at),
                        time_since(record.setback.since), to_duration(record.setback.longest_task_seconds)});
  }
  const Turn before = turn_;
  turn_.note(rivals, last_sequence_, now());
  for (Job* const job : jobs) {
    const std::uint64_t sequence = job->record().sequence;
    if (sequence == before.watched() && turn_.watched_since() != before.watched_since())
      job->note_watched({});
    if (sequence == turn_.watched()) job->note_watched(now() - turn_.watched_since());
    if (sequence == turn_.holder()) job->note_turn();
  }
}

void JobQueue::explain(const Job& job, Json& summary) const {
  if (!job.wants_machines() || job.lacks_inputs()) return;
  if (!hold_up_.empty()) {
    summary["waiting"] = hold_up_;
  } else if (job.is_dormant() && first_unheard_ && rank_of(job) >= *first_unheard_ &&
             !first_waiting_.empty() && first_waiting_ != job.record().submission.id) {
    summary.update(
        {{"waiting", "queued behind job " + first_waiting_}, {"waits_for", Names{first_waiting_}}});
  }
}

}  // namespace troth::keeper
