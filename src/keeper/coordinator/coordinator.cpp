#include "keeper/coordinator/coordinator.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t max_submission_bytes = std::size_t{256} << 10;
constexpr std::size_t max_repairs = 8;
constexpr std::size_t named_jobs = 5;  // in one message
constexpr Duration ailing_after = 3s;

Json saved_members(const std::vector<catalog::Record>& records) {
  const auto found = std::ranges::find(records, members_key, &catalog::Record::key);
  return found == records.end() ? Json() : Json::parse(found->value);
}

Json refusal(const std::string& why) { return {{"refused", why}}; }

}  // namespace

Coordinator::Coordinator(Machine& machine, Tree& tree, catalog::Service& catalog,
                         const catalog::Record& leadership, const std::vector<catalog::Record>& records,
                         Action on_deposed)
    : advancer_(machine.loop, [this] { advance(); }),
      ledger_(machine.loop, catalog.store(), leadership, std::move(on_deposed)),
      roster_(machine, tree, ledger_, saved_members(records), [this] { advancer_.request(); }),
      leadership_{machine,
                  tree,
                  catalog,
                  ledger_,
                  roster_,
                  [this] { advancer_.request(); },
                  [this] { return count_free(); },
                  {Json::parse(leadership.value).get<Leader>().term}},
      lifetime_(machine.loop) {
  Json board = roster_.board();
  for (const catalog::Record& stored : records) {
    if (!stored.key.starts_with(job_prefix)) continue;
    const JobRecord record = Json::parse(stored.value);
    Job& job = *(jobs_[record.submission.id] = std::make_unique<Job>(leadership_, record, true));
    last_sequence_ = std::max(last_sequence_, record.sequence);
    if (job.ended()) continue;
    queue_[record.sequence] = &job;
    board[board_key(order_prefix, record.submission.id)] = job.idle_order();
  }
  tree.lead(leadership_.stamp.term, board,
            {.on_report = [this](const Report& report) { roster_.on_report(report); },
             .on_gone = [this](const std::string& name, Absence absence) { roster_.on_gone(name, absence); },
             .on_tallies = leadership_.wake});
}

Coordinator::~Coordinator() { leadership_.tree.resign(); }

void Coordinator::tick() {
  roster_.tick();
  leadership_.tree.publish(catalog_key, leadership_.catalog.news());
  leadership_.catalog.set_allowance(2 * leadership_.tree.allowance());
  leadership_.tree.set_ailing(ledger_.stalled_for() > ailing_after + 2 * leadership_.tree.allowance());
  // A client that has given up should not find its job running hours later.
  std::erase_if(asked_at_, [&](const auto& entry) {
    const Job& job = *jobs_.at(entry.first);
    if (job.accepted()) return true;
    if (!job.may_be_dropped() || now() < entry.second + 10s) return false;
    queue_.erase(job.record().sequence);
    jobs_.erase(entry.first);
    return true;
  });
  repair();
  if (++ticks_ % 3 == 0) release_files();
}

void Coordinator::advance() {
  Tallies tallies = leadership_.tree.tallies();
  for (const auto& [sequence, job] : queue_) job->advance(tallies[job->record().submission.id]);
  if (std::erase_if(queue_, [](const auto& entry) { return entry.second->ended(); }) > 0) release_due_ = true;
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
  std::size_t index = queue_.size();
  for (const auto& [sequence, each] : queue_) {
    if (each == job) index = claims.size();
    claims.push_back(each->claim());
  }
  return unclaimed(std::move(usable), claims, index);
}

// First come, first served. A job that has run before makes do with the machines that are left.
void Coordinator::schedule() {
  std::string blocker;
  const std::string suspect = roster_.any_suspect();
  for (const auto& [sequence, job] : queue_) {
    if (!job->wants_machines()) continue;
    const JobRecord& record = job->record();
    if (!suspect.empty()) {
      job->set_waiting("checking whether " + suspect + " is alive");
      continue;
    }
    if (!blocker.empty() && record.attempts == 0) {
      job->set_waiting("queued behind job " + blocker);
      continue;
    }
    const Names all = roster_.up(true);
    Names usable = roster_.up(job->wants_benched());
    if (usable.empty()) usable = all;
    const std::size_t wanted = std::min<std::size_t>(
        usable.size(), record.submission.machines > 0 ? record.submission.machines : usable.size());
    usable = available_to(job, usable);
    if (!all.empty() && (record.attempts > 0 || usable.size() >= wanted)) {
      job->start(usable, all);
    } else {
      job->set_waiting(fmt::format("queued: it needs {} machines and {} are free", wanted, usable.size()));
      blocker = record.submission.id;
    }
  }
}

void Coordinator::repair() {
  auto busy = static_cast<std::size_t>(
      std::ranges::count_if(jobs_, [](const auto& entry) { return entry.second->repairing(); }));
  for (const auto& [id, job] : jobs_) {
    if (!job->ended() || job->repairing() || deleting_.contains(id) || busy >= max_repairs) continue;
    job->repair();
    if (job->repairing()) {
      ++busy;
      release_due_ = true;
    }
  }
}

// Tells machines which kept files are still wanted. The others belong to jobs that have ended or been
// deleted, or have been replaced while their machine was away.
void Coordinator::release_files() {
  if (releasing_ || ledger_.stalled_for() > ailing_after) return;
  if (std::exchange(release_due_, false)) released_at_boot_.clear();
  std::vector<std::pair<std::string, Json>> requests;
  for (const auto& [name, entry] : roster_.entries()) {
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
      [tls = leadership_.machine.tls, requests, then = lifetime_.bind([this] { releasing_ = false; })] {
        for (const auto& [address, request] : requests) {
          try {
            Connection(tls, address).call("release", request);
          } catch (const std::exception& error) {
            log_line(std::string("cannot release old files: ") + error.what());
          }
        }
        then();
      });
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
  const std::string id = request.at("job");
  const auto found = jobs_.find(id);
  if (found == jobs_.end() || !found->second->accepted())
    return reply_if_current(refusal("there is no job " + id), reply);
  if (type == "delete") return remove(id, reply);
  if (type == "cancel") found->second->cancel();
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

// A newer coordinator may know better. A client that gets no reply asks elsewhere.
void Coordinator::reply_if_current(const Json& answer, const Reply& reply) {
  if (ledger_.stalled_for() < ailing_after) ledger_.confirm([reply, answer] { reply(answer); });
}

void Coordinator::submit(const Submission& submission, const Resumption& resumption,
                         const std::string& uploaded_to, const Reply& reply) {
  if (submission.command.empty() || to_text(submission).size() > max_submission_bytes) {
    return reply(refusal("a job's arguments and input names may take up to 256 KiB"));
  }
  plain_name(submission.command.front());
  if (deleting_.contains(plain_name(submission.id))) return;
  std::unique_ptr<Job>& job = jobs_[submission.id];
  if (!job) {
    job = std::make_unique<Job>(leadership_,
                                JobRecord{.submission = submission,
                                          .sequence = ++last_sequence_,
                                          .submitted_at = unix_seconds(),
                                          .attempts = resumption.checkpoint.attempt,
                                          .checkpoint = resumption.checkpoint,
                                          .identity = resumption.identity},
                                false);
    queue_[last_sequence_] = job.get();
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
  const Job& job = *jobs_.at(id);
  if (!job.ended())
    return reply_if_current(refusal(fmt::format("job {} has not ended; cancel it first", id)), reply);
  if (!job.may_be_deleted() || !deleting_.insert(id).second) return;
  ledger_.write(board_key(job_prefix, id), std::nullopt, [this, id, reply] {
    queue_.erase(jobs_.at(id)->record().sequence);
    jobs_.erase(id);
    asked_at_.erase(id);
    deleting_.erase(id);
    release_due_ = true;
    release_files();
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
  if (ledger_.stalled_for() < ailing_after) return "";
  const std::string problem = leadership_.catalog.health().problem;
  return "the catalog does not answer" + (problem.empty() ? "" : ": " + problem);
}

Json Coordinator::summary_of(const Job& job) const {
  Json summary = job.summary();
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
    latest_ended.emplace(job->record().submitted_at + job->record().figures.value("seconds", 0.0), job.get());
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
