#include "keeper/coordinator/coordinator.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t max_submission_bytes = std::size_t{256} << 10;
// Every coordinator reads all of the jobs before it does anything else.
constexpr std::size_t max_jobs = 20000;
constexpr std::size_t max_total_submission_bytes = std::size_t{64} << 20;
constexpr std::size_t few_jobs = 500;  // with more, a release is too dear to follow each deletion
constexpr std::size_t named_jobs = 5;  // in one message

Json refusal(const std::string& why) { return {{"refused", why}}; }

}  // namespace

Coordinator::Stored Coordinator::parse(const std::vector<catalog::Record>& records) {
  Stored stored;
  for (const catalog::Record& record : records) {
    if (record.key == members_key) stored.members = Json::parse(record.value);
    if (!record.key.starts_with(job_prefix)) continue;
    stored.jobs.push_back(Json::parse(record.value));
    JobRecord& job = stored.jobs.back();
    if (job.life.empty()) job.life = fmt::format("0-{}", job.sequence);
    stored.submission_bytes += to_text(job.submission).size();
  }
  return stored;
}

Coordinator::Coordinator(Machine& machine, Tree& tree, catalog::Service& catalog,
                         const catalog::Record& leadership, Stored stored, Action on_deposed)
    : advancer_(machine.loop, [this] { advance(); }),
      ledger_(machine.loop, catalog.store(), leadership, on_deposed),
      roster_(machine, tree, ledger_, stored.members, [this] { advancer_.request(); }),
      leadership_{machine,
                  tree,
                  catalog,
                  ledger_,
                  roster_,
                  [this] { advancer_.request(); },
                  [this] { return count_free(); },
                  {Json::parse(leadership.value).get<Leader>().term}},
      repairer_(leadership_, jobs_),
      submission_bytes_(stored.submission_bytes),
      on_deposed_(std::move(on_deposed)) {
  Json board = roster_.board();
  for (JobRecord& record : stored.jobs) {
    const std::string id = record.submission.id;
    const std::uint64_t sequence = record.sequence;
    Job& job = *(jobs_[id] = std::make_unique<Job>(leadership_, std::move(record), true));
    last_sequence_ = std::max(last_sequence_, sequence);
    if (job.ended()) continue;
    queue_[sequence] = &job;
    if (job.is_dormant()) continue;
    active_[sequence] = &job;
    board[board_key(order_prefix, id)] = job.idle_order();
  }
  tree.lead(leadership_.stamp.term, board,
            {.on_report = [this](const Report& report) { roster_.on_report(report); },
             .on_gone = [this](const std::string& name, Absence absence) { roster_.on_gone(name, absence); },
             .on_tallies = leadership_.wake});
}

Coordinator::~Coordinator() { leadership_.tree.resign(); }

void Coordinator::tick() {
  roster_.tick();
  // Submissions go to the coordinator's disk, and everything waits for its loop.
  const Roster::Entry* own = roster_.find(leadership_.machine.self.name);
  if (own != nullptr && !own->fault().empty() && own->state == "down" && !roster_.up(true).empty())
    on_deposed_();
  leadership_.tree.publish(catalog_key, leadership_.catalog.news());
  leadership_.catalog.set_allowance(2 * leadership_.tree.allowance());
  leadership_.tree.set_ailing(leadership_.is_ailing(2 * leadership_.tree.allowance()));
  // A client that has given up should not find its job running hours later.
  std::erase_if(asked_at_, [&](const auto& entry) {
    const Job& job = *jobs_.at(entry.first);
    if (job.accepted()) return true;
    if (!job.may_be_dropped() || now() < entry.second + 10s) return false;
    erase(entry.first);
    return true;
  });
  std::erase_if(queue_, [](const auto& entry) { return entry.second->ended(); });
  repairer_.tick();
}

void Coordinator::erase(const std::string& id) {
  const JobRecord& record = jobs_.at(id)->record();
  submission_bytes_ -= to_text(record.submission).size();
  queue_.erase(record.sequence);
  active_.erase(record.sequence);
  jobs_.erase(id);
}

void Coordinator::advance() {
  Tallies tallies = leadership_.tree.tallies();
  for (const auto& [sequence, job] : active_) job->advance(tallies[job->record().submission.id]);
  std::erase_if(active_, [this](const auto& entry) {
    if (!entry.second->ended()) return entry.second->is_dormant();
    queue_.erase(entry.first);
    repairer_.note_unwanted();
    return true;
  });
  repairer_.advance();
  schedule();
  answer_waiters();
}

std::size_t Coordinator::count_free() const {
  const auto needs_few = [](const auto& entry) {
    return entry.second->wants_machines() && entry.second->record().submission.machines > 0;
  };
  if (std::ranges::any_of(queue_, needs_few)) return 0;
  return available_to(nullptr, roster_.up(false)).size();
}

Names Coordinator::available_to(const Job* job, Names usable) const {
  std::vector<Claim> claims;
  std::size_t index = active_.size();
  for (const auto& [sequence, each] : active_) {
    if (each == job) index = claims.size();
    claims.push_back(each->claim());
  }
  return unclaimed(std::move(usable), claims, index);
}

// First come, first served. A job that has run before makes do with the machines that are left.
void Coordinator::schedule() {
  const std::string suspect = roster_.any_suspect();
  hold_up_ = {0, suspect.empty() ? "" : "checking whether " + suspect + " is alive"};
  for (const auto& [sequence, job] : queue_) {
    if (!hold_up_.reason.empty()) break;
    if (job->wants_machines() && !offer_machines(*job))
      hold_up_ = {sequence, "queued behind job " + job->record().submission.id};
  }
  if (hold_up_.reason.empty()) return;
  for (auto later = active_.upper_bound(hold_up_.after); later != active_.end(); ++later) {
    Job& job = *later->second;
    if (!job.wants_machines() || job.record().attempts == 0) continue;
    if (suspect.empty()) {
      offer_machines(job);
    } else {
      job.set_waiting(hold_up_.reason);
    }
  }
}

bool Coordinator::offer_machines(Job& job) {
  const JobRecord& record = job.record();
  const Names all = roster_.up(true);
  Names usable = roster_.up(job.wants_benched());
  if (usable.empty()) usable = all;
  const std::size_t wanted = std::min<std::size_t>(
      usable.size(), record.submission.machines > 0 ? record.submission.machines : usable.size());
  usable = available_to(&job, usable);
  if (all.empty() || (record.attempts == 0 && usable.size() < wanted)) {
    job.set_waiting(fmt::format("queued: it needs {} machines and {} are free", wanted, usable.size()));
    return false;
  }
  job.start(usable, all);
  if (!job.is_dormant()) active_[record.sequence] = &job;
  return !job.holds_up_the_queue();
}

void Coordinator::handle(const Json& request, const Reply& reply) {
  const std::string type = request.at("type");
  if (type == "status" && request.value("census", false))
    return reply({{"up", roster_.count_settled()}, {"problem", catalog_problem()}});
  if (type == "status" && request.value("current", false)) return reply_if_current(status(request), reply);
  if (type == "status") return reply(status(request));
  if (type == "submit")
    return submit(request.at("submission"), request.value("resumption", Resumption{}),
                  request.value("uploaded_to", leadership_.machine.self.name), reply);
  if (type == "forget") return forget(request.at("machines"), request.value("force", false), reply);
  if (type == "retire") return retire(request.at("machine"), reply);
  const std::string id = request.at("job");
  const auto found = jobs_.find(id);
  if (found == jobs_.end() || !found->second->accepted())
    return reply_if_current(refusal("there is no job " + id), reply);
  if (type == "delete") return remove(id, reply);
  if (type == "cancel" && !found->second->ended()) {
    found->second->cancel();
    active_[found->second->record().sequence] = found->second.get();
  }
  if (request.value("current", false) && !found->second->ended())
    return reply_if_current(summary_of(*found->second), reply);
  if (request.value("at_once", false)) return reply(summary_of(*found->second));
  waiters_.push_back({id, true, now(), reply});
  advancer_.request();
}

void Coordinator::forget(const Names& machines, bool force, const Reply& reply) {
  for (const std::string& name : machines) {
    if (roster_.is_up(name)) return reply(refusal(name + " is up; stop its keeper first"));
  }
  const auto goes = [&](const Copy& copy) { return std::ranges::count(machines, copy.machine) > 0; };
  const auto stays = [&](const Copy& copy) { return !goes(copy) && roster_.find(copy.machine) != nullptr; };
  Names stranded;
  for (const auto& [id, job] : jobs_) {
    const std::vector<Copy>& copies = job->record().copies;
    if (std::ranges::any_of(copies, goes) && std::ranges::none_of(copies, stays)) stranded.push_back(id);
  }
  if (!stranded.empty() && !force) {
    const std::size_t count = stranded.size();
    stranded.resize(std::min(count, named_jobs));
    return reply(refusal(fmt::format(
        "the last copies of the results or inputs of {} {} ({}{}) are on {}; start a keeper there until they "
        "are copied, or give --force to lose them",
        count, count == 1 ? "job" : "jobs", fmt::join(stranded, ", "), count > named_jobs ? ", ..." : "",
        fmt::join(machines, ", "))));
  }
  for (const std::string& name : machines) roster_.forget(name);
  ledger_.confirm([reply] { reply(Json::object()); });
}

void Coordinator::retire(const std::string& machine, const Reply& reply) {
  const Roster::Entry* entry = roster_.find(machine);
  if (entry == nullptr) return reply(refusal("there is no machine " + machine));
  if (entry->state == "down") return reply(refusal(machine + " is down; start it, or use troth forget"));
  if (roster_.count_staying() == (roster_.is_retiring(machine) ? 0 : 1))
    return reply(refusal("the cluster has no other machine"));
  roster_.retire(machine);
  std::string waiting;
  for (const auto& [id, job] : jobs_) {
    if (waiting.empty()) waiting = job->need_of(machine);
  }
  for (const std::string& holder : leadership_.catalog.health().holders) {
    if (waiting.empty() && roster_.find(holder) != nullptr && !roster_.is_up(holder))
      waiting = holder + ", which holds the catalog, does not answer";
  }
  reply_if_current({{"waiting", waiting}, {"address", entry->report.member.address}}, reply);
}

// A newer coordinator may know better. A client that gets no reply asks elsewhere.
void Coordinator::reply_if_current(const Json& answer, const Reply& reply) {
  if (!leadership_.is_ailing()) ledger_.confirm([reply, answer] { reply(answer); });
}

void Coordinator::submit(const Submission& submission, const Resumption& resumption,
                         const std::string& uploaded_to, const Reply& reply) {
  const std::size_t bytes = to_text(submission).size();
  if (submission.command.empty() || bytes > max_submission_bytes) {
    return reply(refusal("a job's arguments and input names may take up to 256 KiB"));
  }
  plain_name(submission.command.front());
  if (const auto known = jobs_.find(plain_name(submission.id)); known != jobs_.end()) {
    if (known->second->is_being_deleted()) return;
  } else if (jobs_.size() >= max_jobs || submission_bytes_ + bytes > max_total_submission_bytes) {
    return reply(
        refusal(fmt::format("a cluster holds up to {} jobs, with {} MiB of arguments in all, and this one is "
                            "full; `troth delete` those that have ended",
                            max_jobs, max_total_submission_bytes >> 20)));
  }
  std::unique_ptr<Job>& job = jobs_[submission.id];
  if (!job) {
    job = std::make_unique<Job>(leadership_,
                                JobRecord{.submission = submission,
                                          .life = security::random_hex(6) + "-1",
                                          .sequence = ++last_sequence_,
                                          .submitted_at = unix_seconds(),
                                          .attempts = resumption.checkpoint.attempt,
                                          .checkpoint = resumption.checkpoint,
                                          .identity = resumption.identity},
                                false);
    queue_[last_sequence_] = active_[last_sequence_] = job.get();
    submission_bytes_ += bytes;
  }
  Submission same = submission;
  same.lacks_standard_input =
      job->record().submission.lacks_standard_input;  // it may come from another shell
  if (Json(job->record().submission) != Json(same)) {
    return reply(
        refusal(fmt::format("job {} exists, with another program, arguments or inputs", submission.id)));
  }
  if (!job->accepted()) {
    asked_at_[submission.id] = now();
    job->look_for_files_on(uploaded_to);
  }
  waiters_.push_back({submission.id, false, now(), reply});
  advancer_.request();
}

void Coordinator::remove(const std::string& id, const Reply& reply) {
  Job& job = *jobs_.at(id);
  if (!job.ended())
    return reply_if_current(refusal(fmt::format("job {} has not ended; cancel it first", id)), reply);
  if (!job.begin_deletion()) return;
  ledger_.write(board_key(job_prefix, id), std::nullopt, [this, id, reply] {
    erase(id);
    asked_at_.erase(id);
    repairer_.note_unwanted();
    if (jobs_.size() < few_jobs) repairer_.release_files();
    reply(Json::object());
  });
}

void Coordinator::answer_waiters() {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    const auto found = jobs_.find(waiter.job);
    if (found == jobs_.end()) return true;
    const Job& job = *found->second;
    if (!(waiter.for_end ? job.ended() : job.accepted()) && now() < waiter.since + 400ms) return false;
    waiter.reply(summary_of(job));
    return true;
  });
}

std::string Coordinator::catalog_problem() const {
  if (!leadership_.is_ailing()) return "";
  const std::string problem = leadership_.catalog.health().problem;
  return "the catalog does not answer" + (problem.empty() ? "" : ": " + problem);
}

Json Coordinator::summary_of(const Job& job) const {
  const bool held_up = job.is_dormant() && job.record().sequence > hold_up_.after;
  Json summary = job.summary(held_up ? hold_up_.reason : "");
  if (!job.accepted()) summary["state"] = "submitting";
  if (const std::string problem = catalog_problem(); !problem.empty() && !job.ended()) {
    summary["waiting"] = problem;
    summary["try_others"] = true;
  }
  return summary;
}

Json Coordinator::status(const Json& request) const {
  Json machines = Json::array();
  for (const auto& [name, entry] : roster_.entries()) {
    const Member& member = entry.report.member;
    std::vector<int> pids;
    Names jobs;
    for (const auto& [id, share] : entry.state == "down" ? Report().shares : entry.report.shares) {
      pids.insert(pids.end(), share.pids.begin(), share.pids.end());
      if (!share.domains.empty()) jobs.push_back(id);
    }
    machines.push_back({{"name", name},
                        {"state", entry.state},
                        {"keeper_pid", member.pid},
                        {"dir", member.dir},
                        {"node_pids", pids},
                        {"address", member.address},
                        {"parent", entry.report.parent},
                        {"nodes", member.nodes},
                        {"workers", member.workers},
                        {"jobs", jobs},
                        {"fault", entry.fault()},
                        {"retiring", roster_.is_retiring(name)},
                        {"sitting_out", entry.bench.holds(now())}});
  }
  Json status{{"machines", machines},
              {"jobs", Json::array()},
              {"coordinator", leadership_.machine.self.name},
              {"term", leadership_.stamp.term},
              {"problem", catalog_problem()}};
  if (request.value("jobs", true)) status["jobs"] = list_jobs(request.value("most_jobs", jobs_.size()));
  if (request.contains("most_jobs")) status["job_counts"] = count_jobs();
  return status;
}

// In order of submission: those that run, the first `most` that are queued, and the `most` that ended last.
Json Coordinator::list_jobs(std::size_t most) const {
  std::map<std::uint64_t, const Job*> in_order;
  std::multimap<double, const Job*> latest_ended;
  for (const auto& [id, job] : jobs_) {
    if (job->accepted()) in_order[job->record().sequence] = job.get();
    if (!job->ended() || most >= jobs_.size()) continue;
    latest_ended.emplace(job->ended_at(), job.get());
    if (latest_ended.size() <= most) continue;
    in_order.erase(latest_ended.extract(latest_ended.begin()).mapped()->record().sequence);
  }
  Json jobs = Json::array();
  for (std::size_t queued = 0; const auto& [sequence, job] : in_order) {
    if (job->record().state != "queued" || ++queued <= most) jobs.push_back(summary_of(*job));
  }
  return jobs;
}

Json Coordinator::count_jobs() const {
  std::map<std::string, std::size_t> counts{
      {"queued", 0}, {"running", 0}, {"done", 0}, {"failed", 0}, {"cancelled", 0}};
  for (const auto& [id, job] : jobs_) counts[job->record().state] += job->accepted() ? 1 : 0;
  return counts;
}

}  // namespace troth::keeper
