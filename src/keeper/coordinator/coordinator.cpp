#include "keeper/coordinator/coordinator.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "control/checks.hpp"
#include "control/mentions.hpp"
#include "control/variables_file.hpp"
#include "folder/job_inputs.hpp"
#include "keeper/coordinator/files/stored_deletions.hpp"
#include "keeper/coordinator/job_page.hpp"
#include "keeper/coordinator/machines/stalled_account.hpp"
#include "keeper/coordinator/old_records.hpp"
#include "keeper/membership/stored_timeline.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

// Every coordinator reads all of the jobs before it does anything else.
constexpr std::size_t max_jobs = 20000;
constexpr std::size_t max_total_submission_bytes = std::size_t{64} << 20;
constexpr std::size_t page_bytes = std::size_t{8} << 20;  // of a list of jobs
constexpr std::size_t set_aside_letters_in_page = 4096;
constexpr std::size_t few_jobs = 500;  // with more, a release is too dear to follow each deletion
constexpr std::size_t most_commits_a_second = 500;  // each writes its job's whole record
constexpr Duration rest_for_each_job = 100us;
constexpr Duration rest_for_each_machine = 20us;
constexpr Duration notes_patience = 2s;  // since a machine whose disk hangs never answers

Json refusal(const std::string& why) { return {{"refused", why}}; }

Json unended(const std::string& id) { return refusal("job " + id + " has not ended; cancel it first"); }

// The answer to "letters".
Json list_emitted(const SetAside& entry, const Json& request, const Roster& roster) {
  std::vector<Letter> letters;
  const std::string wanted = request.value("name", "");
  const std::size_t count = request.at("emitted") ? entry.emitted.size() : 0;
  for (std::size_t index = request.value("after", std::size_t{0});
       index < count && letters.size() < set_aside_letters_in_page; ++index) {
    const auto& [letter, copies] = entry.emitted[index];
    if (!wanted.empty() && letter.name != wanted) continue;
    std::ranges::move(roster.addresses_of(copies),
                      std::back_inserter(letters.emplace_back(letter).addresses));
  }
  return {{"letters", letters}, {"count", count}, {"state", "done"}, {"error", ""}};
}

// A result that is set aside may share emitted files with the catalog's record of its job.
void add_listed_files(SetAside& entry, Job& job) {
  for (const auto& [name, hash] : entry.other_emitted) {
    for (Letter& letter : job.mailbox().named(true, name)) {
      if (letter.blob.hash == hash) entry.emitted.push_back({std::move(letter)});
    }
  }
  std::ranges::sort(entry.emitted, {},
                    [](const EmittedAnnex& each) -> const std::string& { return each.letter.name; });
}

// Once the catalog has gone back, a job keeps only its inputs and letters.
void carry_into(const Timeline& timeline, JobRecord& job) {
  const Moment written{std::exchange(job.timeline, timeline.id)};
  if (has_ended(job.state) ? !timeline.has(written) : written.timeline != timeline.id)
    job.may_have_lost_past = true;
  if (timeline.has(written) || has_ended(job.state) || job.attempts == 0 || is_too_old(job)) return;
  log_line(fmt::format("job {} starts from its root, since the catalog has gone back", job.submission.id));
  History(job.history).end("the catalog has gone back", unix_seconds());
  drop_checkpoint(job);
  job.checkpoint_effort = {};
  job.groups_saved = job.groups.tasks = 0;
}

// Whether its answer could differ if something were set aside.
bool needs_canvass(const Json& request) {
  const std::string type = request.at("type");
  return request.contains("source_receipts") || type == "lives" || type == "retire" ||
         (type == "forget" && !request.value("force", false)) ||
         (request.contains("receipt") && request.value("life", "").empty());
}

}  // namespace

Coordinator::Stored Coordinator::parse(const std::vector<catalog::Record>& records) {
  Stored stored{read_jobs(records)};
  stored.deleted = read_stored_deletions(records);
  stored.timeline = read_timeline(records);
  for (const catalog::Record& record : records) {
    if (record.key == members_key) stored.members = Json::parse(record.value);
    if (record.key.starts_with(inventory_prefix)) stored.inventory[record.key] = Json::parse(record.value);
    if (record.key == tainted_era_key) stored.tainted_era = Json::parse(record.value);
  }
  for (const JobRecord& job : stored.jobs) stored.submission_bytes += to_text(job.submission).size();
  return stored;
}

std::string Coordinator::digest_of(const Stored& stored) {
  Checksum checksum;
  checksum.add(std::to_string(stored.deleted.count));
  for (const JobRecord& job : stored.jobs) {
    checksum.add(to_text(Json::array(
        {job.submission.id, job.submitted_at, has_ended(job.state) ? job.state : "", job.result.hash})));
  }
  for (const auto& [life, pages] : stored.mail) {
    for (const MailPage& page : pages) checksum.add(page.file.blobs.back().hash);
  }
  return checksum.blob().hash;
}

std::string Coordinator::objection_to_forgetting(const Stored& stored, const Names& machines,
                                                 const Host& asker, const Json& receipts) {
  Account account = stalled_account(stored, stored.inventory, stored.members, machines, asker);
  Lives known;
  for (const JobRecord& job : stored.jobs) known.add(job.life);
  std::vector<Lot> traces;
  for (const auto& [key, page] : stored.inventory) {
    if (!page.lot.is_of_groups) traces.push_back(page.lot);
    if (page.lot.is_result) known.add(page.lot.life);
  }
  Names unheard = machines;
  if (!stored.members.is_null()) std::erase(unheard, stored.members.value("departing", ""));
  list_missed_jobs(receipts, std::move(traces), known, stored.deleted, unheard, account);
  return account.describe_loss();
}

Coordinator::Coordinator(const Host& machine, TreeRoot& tree, catalog::Access& catalog,
                         const catalog::Record& leadership, Stored stored, Action on_deposed)
    : advancer_(machine.loop, [this] { advance(); }),
      ledger_(machine.loop, catalog.store(), leadership, on_deposed),
      roster_(machine, tree, ledger_, stored.members, [this] { request_advance(); }),
      leadership_{machine,
                  tree,
                  catalog,
                  ledger_,
                  roster_,
                  [this] { request_advance(); },
                  std::bind_front(&Repairer::sight_result, &repairer_),
                  [this](const std::string& name) {
                    const JobName parts(name);
                    return find_job(parts.id, parts.key);
                  },
                  std::bind_front(&Repairer::abandon_segments, &repairer_),
                  {Json::parse(leadership.value).get<Leader>().term}},
      timeline_(std::move(stored.timeline)),
      deleted_(std::move(stored.deleted)),
      inventory_(ledger_, std::move(stored.inventory)),
      repairer_(leadership_, jobs_, deleted_, inventory_),
      reign_(name_reign(leadership_.stamp.term)),
      submission_bytes_(stored.submission_bytes),
      on_deposed_(std::move(on_deposed)) {
  Json board = roster_.board();
  board[catalog_key] = catalog.news();  // those who join before the first tick may never get another board
  board[timeline_key] = timeline_;
  if (stored.tainted_era > 0) board[tainted_era_key] = stored.tainted_era;
  for (const std::string& key : stored.stray_keys) ledger_.write(key, std::nullopt, [] {});
  for (JobRecord& record : stored.jobs) {
    const std::string id = record.submission.id;
    if (deleted_.lives.contains(record.life)) {
      submission_bytes_ -= to_text(record.submission).size();
      erase_job(ledger_, record, [] {});
      continue;
    }
    if (stored.converted.contains(id)) write_job(ledger_, record, false, [] {});
    carry_into(timeline_, record);
    const std::uint64_t sequence = record.sequence;
    std::vector<MailPage>& mail = stored.mail[record.life];
    Job& job = *(jobs_[id] = std::make_unique<Job>(leadership_, std::move(record), true, std::move(mail)));
    last_sequence_ = std::max(last_sequence_, sequence);
    repairer_.note_inherited(job);
    if (job.ended()) continue;
    queue_.add(job);
    if (job.is_dormant()) continue;
    active_[sequence] = &job;
    board[board_key(order_prefix, id)] = job.idle_order();
  }
  tree.lead(leadership_.stamp.term, board,
            {.on_report = [this](const Report& report) { roster_.on_report(report); },
             .on_gone = [this](const std::string& name, Absence absence) { roster_.on_gone(name, absence); },
             .on_late = [this](const std::string& name) { roster_.on_late(name); },
             .on_lapse = [this](const std::string& name, Lapse lapse) { roster_.on_lapse(name, lapse); },
             .on_tallies = leadership_.wake});
}

Coordinator::~Coordinator() { leadership_.tree.resign(); }

void Coordinator::tick() {
  roster_.tick();
  slow_machines_.tick();
  name_deputies();
  holder_spreader_.tick();
  leadership_.commit_gap = Duration(1s) * active_.size() / most_commits_a_second;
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
    deleted_.lives.add(job.record().life);
    erase(entry.first);
    repairer_.note_unwanted();
    return true;
  });
  departures_.tick();
  request_advance();
  repairer_.tick();
  resume_put_off();
}

bool Coordinator::awaits_canvass(const Json& request) {
  // A message that the catalog has lost is set aside before its name can take other bytes.
  if (request.at("type") == "post" && request.at("emitted") == false && repairer_.is_first_canvassing())
    return true;
  return needs_canvass(request) && !has_receipt_for_present(request) && repairer_.is_canvassing();
}

// The cluster stops once `troth down` has its answer, and may as soon as `troth hold` has returned.
bool Coordinator::awaits_notes(const Json& request) {
  if (request.value("stopping", false)) return repairer_.is_telling_fates();
  if (request.at("type") != "wait" || !request.value("current", false)) return false;
  const Job* const job = find_job(JobName(request.at("job")).id, request.value("life", ""));
  return job != nullptr && job->record().held && !departures_.take_inventory(*job);
}

void Coordinator::resume_put_off() {
  for (const auto& [request, reply, since] : std::exchange(put_off_, {})) {
    try {
      handle(request, reply, since);
    } catch (const std::exception& error) {
      reply(refusal(error.what()));
    }
  }
}

void Coordinator::erase(const std::string& id) {
  const JobRecord& record = jobs_.at(id)->record();
  submission_bytes_ -= to_text(record.submission).size();
  queue_.remove(*jobs_.at(id));
  active_.erase(record.sequence);
  jobs_.erase(id);
}

void Coordinator::name_deputies() {
  deputies_version_ = roster_.version();
  const bool any_may_stand = leadership_.machine.uses_site_etcd() || roster_.entries().size() < crowd_size;
  Names deputies = any_may_stand ? roster_.up(true) : Names();
  deputies.resize(std::min(deputies.size(), TreeRoot::fan_out));
  if (!leadership_.machine.uses_site_etcd())
    std::ranges::copy(leadership_.catalog.health().holders, std::back_inserter(deputies));
  leadership_.tree.set_deputies(deputies);
}

void Coordinator::request_advance() { advancer_.request(std::max(rests_until_ - now(), Duration())); }

// This looks at every running job and its machines, so with many of them each look serves many reports.
void Coordinator::advance() {
  const std::shared_ptr<void> resting(nullptr, [this](void*) {
    rests_until_ = now() + rest_for_each_job * std::ssize(active_) +
                   rest_for_each_machine * std::ssize(roster_.entries());
  });
  if (deputies_version_ != roster_.version()) name_deputies();
  const Tallies tallies = leadership_.tree.tallies();
  departures_.advance();
  for (const auto& [sequence, job] : active_) job->advance(tallies);
  std::erase_if(active_, [this](const auto& entry) {
    if (!entry.second->ended()) return entry.second->is_dormant();
    queue_.remove(*entry.second);
    repairer_.note_unwanted();
    return true;
  });
  repairer_.advance();
  queue_.schedule(departures_.hold_up());
  answer_waiters();
  mail_desk_.advance();
  resume_put_off();
}

void Coordinator::handle(const Json& request, const Reply& reply, Instant since) {
  const std::string type = request.at("type");
  if (awaits_canvass(request) || (now() < since + notes_patience && awaits_notes(request)))
    return (void)put_off_.emplace_back(request, reply, since);
  if (const Json permit = permits_.check(request, leadership_); !permit.is_null()) return reply(permit);
  if (type == "status" && request.value("census", false))
    return reply({{"up", roster_.count_settled()}, {"problem", catalog_problem()}});
  if (type == "status" && request.value("records", false)) {
    advance();
    for (const auto& [sequence, job] : active_) job->save_spending();
  }
  if (type == "status" && request.value("current", false)) return reply_if_current(status(request), reply);
  if (type == "status") return reply(status(request));
  if (type == "submit") return submit(request, reply);
  if (type == "locate") return reply(locate(request));
  if (type == "lives") return list_lives(request, reply);
  if (type == "forget" && request.value("checks_names", false)) {
    const catalog::Health health = leadership_.catalog.health();
    for (const std::string& name : request.at("machines").get<Names>()) {
      // A catalog in trouble may be asking for the name of a machine that its records lack.
      if (!roster_.has_had(name) && std::ranges::count(health.holders, name) == 0 &&
          !mentions(health.problem, name))
        return reply(refusal("there is no machine " + name));
    }
  }
  if (type == "forget") return forget(request, reply);
  if (type == "retire") return retire(request.at("machine"), request.value("others", Names()), reply);
  if (type == "delete" && request.value("set_aside", false)) return remove_set_aside(request, reply);
  handle_for_job(request, reply);
}

Json Coordinator::locate(const Json& request) {
  const Job* const job = find_job(request.at("job"), request.value("life", ""));
  if (job == nullptr) return refusal("there is no such job");
  if (request.contains("checkpoint")) {
    GroupShelter* const shelter = departures_.shelter_of(*job);
    if (shelter == nullptr) return refusal("the job does not run");
    const auto copies = shelter->find_copies(request["checkpoint"]);
    return copies ? Json{{"copies", *copies}}
                  : Json{{"again", "the machines are being asked what they keep"}};
  }
  Names addresses;
  for (const KeptFile& file : kept_files(job->record())) {
    if (std::ranges::count(file.blobs, request.at("hash").get<std::string>(), &Blob::hash) > 0)
      addresses = roster_.addresses_of(file.copies);
  }
  return {{"addresses", addresses}};
}

void Coordinator::handle_set_aside(const SetAside& entry, const Json& request, const Reply& reply) {
  if (entry.may_have_more_emitted) return reply({{"again", entry.name + " is being read"}});
  const std::string type = request.at("type");
  if (type == "letters") return reply_from_catalog(list_emitted(entry, request, roster_), reply);
  if (request.value("inputs", false)) return reply({{"inputs", nullptr}});
  const bool has_any = !entry.result_blob.hash.empty() || (type == "wait" && !entry.emitted.empty());
  if (!has_any && entry.state != "unlisted" && repairer_.is_canvassing())
    return reply({{"again", "the machines are being asked what they keep"}});
  reply_from_catalog(has_any ? summarize(entry) : refusal(lack_of_result(entry)), reply);
}

void Coordinator::handle_for_job(const Json& request, const Reply& reply) {
  const std::string type = request.at("type");
  const JobName name(request.at("job"));
  const std::string& id = name.id;
  if (const std::optional<SetAside> entry = find_set_aside(name))
    return handle_set_aside(*entry, request, reply);
  std::string life = name.key.empty() ? request.value("life", "") : name.key;
  // A result that was set aside can still be read by that name once its job is done with the same bytes.
  if (const Job* const done = find_job(id, ""); done != nullptr && (type == "wait" || type == "letters") &&
                                                done->record().state == "done" &&
                                                done->record().result.hash == life)
    life = done->record().life;
  Job* const job = find_job(id, life);
  Names namesakes;
  if (life.empty() && request.contains("receipt")) {
    if (const std::string doubt = doubt_of(id, request["receipt"]); !doubt.empty())
      return reply_from_catalog(refusal(doubt), reply);
    namesakes = names_of(namesakes_of(id));
  }
  if (job == nullptr) {
    if (life.empty()) return reply_from_catalog(refusal("there is no job " + id), reply);
    if (type == "delete") return reply_if_current(Json::object(), reply);
    if (!name.key.empty()) return reply_if_current(absence_of(name), reply);
    return reply_if_current(
        refusal(deleted_.may_have(life) ? "job " + id + " has been deleted"
                                        : doubt_about(id, "", life, repairer_.set_aside(id))),
        reply);
  }
  if (const Json moment = request.value("moment", Json()); !moment.is_null() && !timeline_.has(moment))
    return reply_if_current(refusal(gone_back_error(id)), reply);
  if (type == "delete") return remove(*job, reply);
  if (request.contains("driver_is_busy")) job->hear_driver(request["driver_is_busy"]);
  if ((type == "resume" || type == "post") && is_too_old(job->record()))
    return reply_if_current(refusal(advice_on_too_old(job->record())), reply);
  if (type == "post" || type == "letters") {
    const Reply confirmed = [this, reply](const Json& answer) { reply_from_catalog(answer, reply); };
    return mail_desk_.take(*job, request, job->ended() ? confirmed : reply);
  }
  if (type == "hold" || type == "resume") {
    const std::string objection = job->set_held(type == "hold");
    return reply_if_current(objection.empty() ? Json::object() : refusal(objection), reply);
  }
  if (type == "cancel" && !job->ended()) {
    job->cancel();
    active_[job->record().sequence] = job;
  }
  if (request.value("inputs", false)) return reply({{"inputs", list_inputs(job->record().submission)}});
  if (job->ended() || request.value("current", false)) {
    Json summary = summary_of(*job);
    if (!namesakes.empty()) summary["namesakes"] = namesakes;
    return repairer_.tell_holders(*job, [this, summary, reply] { reply_from_catalog(summary, reply); });
  }
  if (request.value("at_once", false)) return reply(summary_of(*job));
  waiters_.push_back({id, job->record().life, true, now(), reply, request.value("emitted_files", SIZE_MAX)});
  request_advance();
}

Job* Coordinator::find_job(const std::string& id, const std::string& life) const {
  const auto found = jobs_.find(id);
  if (found == jobs_.end() || !found->second->accepted()) return nullptr;
  return life.empty() || life == found->second->record().life ? found->second.get() : nullptr;
}

bool Coordinator::has_receipt_for_present(const Json& request) const {
  const std::string receipt = request.value("receipt", "");
  return !receipt.empty() && find_job(request.at("job"), receipt) != nullptr;
}

std::vector<SetAside> Coordinator::namesakes_of(const std::string& id) const {
  std::vector<SetAside> entries = repairer_.set_aside(id);
  std::erase_if(entries, [&](const SetAside& entry) {
    const Job* const job = entry.life.empty() ? nullptr : find_job(id, entry.life);
    return job != nullptr && (!job->ended() || entry.state == "unlisted");
  });
  return entries;
}

std::string Coordinator::doubt_of(const std::string& id, const std::string& receipt) const {
  const Job* const job = find_job(id, "");
  return doubt_about(id, job == nullptr ? "" : job->record().life, deleted_.may_have(receipt) ? "" : receipt,
                     namesakes_of(id));
}

std::optional<SetAside> Coordinator::find_set_aside(const JobName& name) const {
  if (name.key.empty()) return std::nullopt;
  for (SetAside& entry : repairer_.set_aside(name.id)) {
    if (JobName(entry.name).key != name.key && entry.result_blob.hash != name.key) continue;
    if (Job* const job = entry.life.empty() ? nullptr : find_job(entry.id, entry.life))
      add_listed_files(entry, *job);
    return std::move(entry);
  }
  return std::nullopt;
}

Json Coordinator::absence_of(const JobName& name) const {
  if (deleted_.lives.contains(name.key) || std::ranges::count(deleted_.old_results, name.key) > 0)
    return refusal(fmt::format("job {}@{} has been deleted", name.id, name.key));
  if (!repairer_.has_heard_all() || !roster_.any_suspect().empty())
    return {{"again", "the machines are being asked what they keep"}};
  const Names others = names_of(repairer_.set_aside(name.id));
  return refusal(fmt::format("neither the catalog nor a machine that is up has {}@{}{}{}", name.id, name.key,
                             others.empty() ? "" : "; set aside: ", fmt::join(others, ", ")));
}

// Of the "jobs" that are named, which must all have ended, or else of all that have. What is set aside is
// listed only by its own name.
void Coordinator::list_lives(const Json& request, const Reply& reply) {
  // The deletion of a job takes every result of its life.
  std::multimap<std::string, std::string> others;
  for (const SetAside& entry : repairer_.set_aside("")) {
    if (entry.state != "unlisted" && find_job(entry.id, entry.life) != nullptr)
      others.emplace(entry.life, entry.name);
  }
  const std::vector<SetAside> unseen = repairer_.unseen_results();
  for (const SetAside& entry : unseen) others.emplace(entry.life, entry.name);
  const auto refuses_for_unheard = [&](const std::string& text) {
    if (roster_.unheard().empty() || request.value("unheard", false)) return false;
    const std::string& name = *roster_.unheard().begin();
    if (std::ranges::all_of(roster_.unheard(), std::bind_front(&Roster::is_up, &roster_))) {
      reply({{"again", name + " is being asked what it keeps"}});
    } else {
      reply_if_current(
          refusal(fmt::format("after a restore, job {} may have a result that the catalog lacks on {}; "
                              "or give delete --unheard to erase that too",
                              text, roster_.describe_absentee())),
          reply);
    }
    return true;
  };
  const auto refuses_for_other = [&](const std::string& text, const std::string& life) {
    const auto other = others.find(life);
    if (other == others.end()) return false;
    reply_if_current(
        refusal(fmt::format("job {} has a result that is set aside; delete {} first", text, other->second)),
        reply);
    return true;
  };
  Json lives = Json::array();
  std::map<std::uint64_t, const Job*> chosen;
  const Json receipts = request.value("receipts", Json::object());
  for (const std::string& text : request.value("jobs", Names())) {
    const JobName name(text);
    std::optional<SetAside> entry = find_set_aside(name);
    if (const auto away = std::ranges::find(unseen, text, &SetAside::name); !entry && away != unseen.end())
      entry = *away;
    if (entry) {
      if (entry->state == "unlisted") return reply_if_current(refusal(lack_of_result(*entry)), reply);
      if (!entry->is_life_sure && entry->is_being_read)
        return reply({{"again", entry->name + " is being read"}});
      const bool is_whole = entry->is_life_sure && JobName(entry->name).key == entry->life &&
                            find_job(name.id, entry->life) == nullptr &&
                            (entry->result_blob.hash.empty() || !others.contains(entry->life));
      if (is_whole &&
          (refuses_for_other(text, entry->life) || (entry->state != "done" && refuses_for_unheard(text))))
        return;
      lives.push_back({{"job", entry->name},
                       {"life", is_whole ? entry->life : ""},
                       {"result", entry->result_blob.hash},
                       {"token", entry->token},
                       {"set_aside", true}});
      continue;
    }
    const Job* const job = find_job(name.id, name.key);
    if (job == nullptr && !name.key.empty()) return reply_if_current(absence_of(name), reply);
    const std::string doubt = name.key.empty() ? doubt_of(text, receipts.value(text, "")) : "";
    if (!doubt.empty()) return reply_if_current(refusal(doubt), reply);
    if (job == nullptr) return reply_if_current(refusal("there is no job " + text), reply);
    if (!job->ended()) return reply_if_current(unended(text), reply);
    if (const std::string objection = objection_to_deleting(name.id); !objection.empty())
      return reply_if_current(refusal(objection), reply);
    if (refuses_for_other(text, job->record().life)) return;
    chosen[job->record().sequence] = job;
  }
  for (const auto& [id, job] : jobs_) {
    if (job->ended() && !request.contains("jobs") && !others.contains(job->record().life) &&
        queue_.reader_of(id) == nullptr)
      chosen[job->record().sequence] = job.get();
  }
  for (const auto& [sequence, job] : chosen) {
    const JobRecord& record = job->record();
    if (record.may_have_lost_past && refuses_for_unheard(record.submission.id)) return;
    lives.push_back({{"job", record.submission.id}, {"life", record.life}, {"result", record.result.hash}});
  }
  reply_if_current({{"lives", lives}}, reply);
}

void Coordinator::forget(const Json& request, const Reply& reply) {
  const Names machines = request.at("machines");
  for (const std::string& name : machines) {
    if (roster_.is_up(name)) return reply(refusal(name + " is up; stop its keeper first"));
  }
  if (!request.value("force", false)) {
    Account account = departures_.account_for(Parting::forget, machines);
    repairer_.list_missed(request.value("accepted", Json::object()), account);
    if (!account.doubt().empty()) return reply({{"again", account.doubt()}});
    if (!account.lets_all_go()) return reply(refusal(account.describe_loss()));
    Names unheard;
    std::ranges::set_intersection(account.machines(), roster_.unheard(), std::back_inserter(unheard));
    if (!unheard.empty() && !request.value("unheard", false)) {
      return reply(
          refusal(fmt::format("nothing has been heard of {} since the catalog was taken from disks or went "
                              "back, so the last copies of "
                              "results that it lacks may be there; start a keeper there, or give --unheard "
                              "(or --force) to do without",
                              fmt::join(unheard, ", "))));
    }
  }
  Json answer = Json::object();
  for (const std::string& name : machines) {
    if (!roster_.has_had(name)) answer["unknown"].push_back(name);
    roster_.forget(name);
  }
  roster_.save_at_once();  // new files may now do with fewer copies
  ledger_.confirm([reply, answer] { reply(answer); });
}

void Coordinator::retire(const std::string& machine, const Names& others, const Reply& reply) {
  const Roster::Entry* entry = roster_.find(machine);
  if (entry == nullptr) return reply(refusal("there is no machine " + machine));
  if (entry->state == "down" && !roster_.slow().contains(machine))
    return reply(refusal(machine + " is down; start it, or use troth forget"));
  if (roster_.count_staying() == (roster_.is_retiring(machine) ? 0 : 1))
    return reply(refusal("the cluster has no other machine"));
  roster_.retire(machine, roster_.lingers(machine));
  if (entry->state == "down") return reply({{"waiting", "its disk is slow, and jobs are leaving it"}});
  for (const std::string& other : others) {
    if (other != machine && roster_.is_up(other) &&
        (roster_.is_retiring(other) || roster_.count_staying() > 1))
      roster_.retire(other, true);
  }
  // Its copies may cease to count once it does not linger, so that calls for another look.
  std::string waiting;
  for (bool is_known = false; !is_known;) {
    const Account account = departures_.account_for(Parting::retire, {machine});
    const Need* const need = account.need_of(machine);
    if (need != nullptr && std::ranges::count(need->lacking, machine) > 0 && need->checked.empty()) {
      return reply(
          refusal(fmt::format("{} has the last copy of {}, which is set aside and damaged; delete it first",
                              machine, need->owner)));
    }
    waiting = need == nullptr ? "" : need->describe();
    is_known = need != nullptr || !roster_.lingers(machine);
    roster_.retire(machine, need != nullptr && need->kind < Need::Kind::inputs);
  }
  if (waiting.empty() && !roster_.let_go(machine)) waiting = "its turn to stop is being recorded";
  reply_if_current({{"waiting", waiting}, {"address", entry->report.member.address}}, reply);
}

// A newer coordinator may know better, even of a job that has ended, since it may have deleted that. A client
// that gets no reply asks elsewhere.
void Coordinator::reply_if_current(const Json& answer, const Reply& reply) {
  if (!leadership_.is_ailing()) ledger_.confirm([reply, answer] { reply(answer); });
}

// A catalog in one file can have no other coordinator.
void Coordinator::reply_from_catalog(const Json& answer, const Reply& reply) {
  const bool ailing = leadership_.is_ailing();
  if (ailing && leadership_.catalog.health().backend == "file") return reply(answer);
  in_background([&store = leadership_.catalog.store(), term = leadership_.stamp.term,
                 boot = leadership_.machine.self.boot, timeline = timeline_.id, ailing, answer, reply] {
    const catalog::Lookup lookup = store.get(leader_key, ailing ? 500ms : 3000ms);
    if (lookup.status != catalog::Status::ok || lookup.record.version == catalog::absent) return;
    const Leader leader = Json::parse(lookup.record.value);
    if (leader.term == term && leader.boot == boot && leader.moment.timeline == timeline) reply(answer);
  });
}

// A request that was given up can still arrive, when its job has already come and gone. So a client first
// gets a ticket, which says how many jobs had been deleted when it began.
bool Coordinator::admits(const Json& request, const Submission& submission, const Reply& reply) {
  const Json ticket = request.value("ticket", Json(deleted_.count));
  const std::optional<bool> deleted =
      ticket.is_null() ? std::nullopt : deleted_.has_since(submission.id, ticket);
  if (jobs_.size() >= max_jobs ||
      submission_bytes_ + to_text(submission).size() > max_total_submission_bytes) {
    reply_if_current(
        refusal(fmt::format("a cluster holds up to {} jobs, with {} MiB of arguments in all, and this one is "
                            "full; `troth delete` those that have ended",
                            max_jobs, max_total_submission_bytes >> 20)),
        reply);
  } else if (!deleted) {
    reply_if_current({{"ticket", deleted_.count}}, reply);
  } else if (*deleted) {
    reply(refusal(fmt::format("job {} was deleted while it was being submitted", submission.id)));
  } else {
    return true;
  }
  return false;
}

std::string Coordinator::objection_to_sources(const Json& request, const Submission& submission) const {
  const Json receipts = request.value("source_receipts", Json::object());
  for (const auto& [input, source] : submission.sources) {
    const JobName name(source.job);
    std::string doubt = name.key.empty() ? doubt_of(name.id, receipts.value(name.id, "")) : "";
    if (!doubt.empty()) return doubt;
    const Job* const job = find_job(name.id, name.key);
    if (job == nullptr || job->is_being_deleted())
      return fmt::format("the input {} is to come from job {}, which the catalog does not have", input,
                         source.job);
  }
  return "";
}

std::string Coordinator::objection_to_deleting(const std::string& id) const {
  const Job* const reader = queue_.reader_of(id);
  if (reader == nullptr) return "";
  return fmt::format("job {} reads the result of job {}; wait for it to end, or cancel it",
                     reader->record().submission.id, id);
}

std::optional<Member> Coordinator::follower_for(const std::string& job) const {
  for (const std::string& name :
       spare_order(leadership_.machine.self.name, roster_.locations(), std::hash<std::string>()(job))) {
    if (roster_.is_up(name) && !roster_.is_leaving(name)) return roster_.find(name)->report.member;
  }
  return std::nullopt;
}

void Coordinator::submit(const Json& request, const Reply& reply) {
  const Submission submission = request.at("submission");
  if (const std::string excess = excess_of(submission); !excess.empty()) return reply(refusal(excess));
  if (submission.command.empty()) return reply(refusal("a job needs a program"));
  plain_name(submission.command.front());
  const auto known = jobs_.find(plain_name(submission.id));
  if (const std::string objection = known == jobs_.end() ? objection_to_sources(request, submission) : "";
      !objection.empty())
    return reply_if_current(refusal(objection), reply);
  if (known == jobs_.end() ? !admits(request, submission, reply) : known->second->is_being_deleted()) return;
  const Resumption resumption = request.value("resumption", Resumption{});
  std::unique_ptr<Job>& job = jobs_[submission.id];
  if (!job) {
    const std::uint64_t sequence = ++last_sequence_;
    job = std::make_unique<Job>(leadership_,
                                JobRecord{.protocol = launch::protocol,
                                          .submission = submission,
                                          .life = name_life(reign_, sequence),
                                          .sequence = sequence,
                                          .submitted_at = unix_seconds(),
                                          .held = request.value("held", false),
                                          .attempts = resumption.checkpoint.attempt,
                                          .timeline = timeline_.id,
                                          .checkpoint = resumption.checkpoint,
                                          .identity = resumption.identity,
                                          .emitters_libraries = resumption.emitters_libraries},
                                false);
    queue_.add(*job);
    active_[sequence] = job.get();
    submission_bytes_ += to_text(submission).size();
  }
  if (is_too_old(job->record())) return reply_if_current(refusal(advice_on_too_old(job->record())), reply);
  const auto is_later_namesake = [&](const auto& input) {
    const Job* const source = leadership_.find_job(input.second.job);
    return source != nullptr && source->record().sequence > job->record().sequence;
  };
  if (!is_same_job(job->record().submission, submission) ||
      std::ranges::any_of(submission.sources, is_later_namesake)) {
    return reply_if_current(
        refusal(fmt::format("job {} exists, with another program, arguments, inputs or environment",
                            submission.id)),
        reply);
  }
  if (job->accepted()) return reply_if_current(summary_of(*job), reply);
  if (const std::string objection = job->objection(); !objection.empty()) {
    asked_at_[submission.id] = Instant::min();  // so that the next tick drops it
    return reply(refusal(objection));
  }
  asked_at_[submission.id] = now();
  if (request.contains("follower")) job->look_for_files_on(request["follower"]);
  job->look_for_files_on(request.value("uploaded_to", leadership_.machine.self.name));
  waiters_.push_back({submission.id, job->record().life, false, now(), reply});
  request_advance();
}

// `request` is as list_lives() gave it.
void Coordinator::remove_set_aside(const Json& request, const Reply& reply) {
  if (const std::string token = request.value("token", ""); !token.empty())
    deleted_.old_results.push_back(token);
  // Damaged letters may name another job's life, so they go by their hashes.
  if (const auto entry = find_set_aside(JobName(request.at("job"))); entry && !entry->is_life_sure) {
    for (const KeptFile& annex : entry->annexes) {
      if (annex.lacking.size() == annex.copies.size())
        deleted_.old_results.push_back(annex.blobs.front().hash);
    }
  }
  record_deletion(ledger_, deleted_, request.at("job"), request.at("life"), request.at("result"));
  ledger_.confirm([this, reply] {
    repairer_.note_unwanted();
    reply(Json::object());
  });
}

// The deletion is recorded first, so that a catalog never lacks a job without saying why.
void Coordinator::remove(Job& job, const Reply& reply) {
  const std::string id = job.record().submission.id;
  if (!job.ended()) return reply_if_current(unended(id), reply);
  if (const std::string objection = objection_to_deleting(id); !objection.empty())
    return reply_if_current(refusal(objection), reply);
  if (!job.begin_deletion()) return;
  if (has_values(job.record().submission)) {
    const Json era = leadership_.catalog.health().era;
    ledger_.write(tainted_era_key, to_text(era),
                  [this, era] { leadership_.tree.publish(tainted_era_key, era); });
  }
  record_deletion(ledger_, deleted_, id, job.record().life, job.record().result.hash);
  erase_job(ledger_, job.record(), [this, id, reply] {
    erase(id);
    asked_at_.erase(id);
    repairer_.note_unwanted();
    if (jobs_.size() < few_jobs) repairer_.release_files();
    reply(Json::object());
  });
  job.mailbox().erase();
}

// What a waiter waits for was written to the catalog after it asked, so that needs no confirmation.
void Coordinator::answer_waiters() {
  std::erase_if(waiters_, [&](const Waiter& waiter) {
    const auto found = jobs_.find(waiter.job);
    if (found == jobs_.end() || found->second->record().life != waiter.life) return true;
    const Job& job = *found->second;
    const bool has_come = waiter.for_end ? job.ended() && !repairer_.is_telling_fate_of(job)
                                         : job.accepted() && !job.is_telling_holders();
    if (!has_come && job.count_letters(true) <= waiter.emitted_files && now() < waiter.since + 400ms)
      return false;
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
  Json summary = job.summary();
  queue_.explain(job, summary);
  if (job.cannot_end()) summary.update({{"waiting", advice_on_too_old(job.record())}, {"too_old", true}});
  if (repairer_.is_of_past(summary.value("discarded_result", ""))) summary.erase("discarded_result");
  if (!job.accepted())
    summary.update(
        {{"state", "submitting"}, {"copying", job.is_copying_inputs()}, {"deletions", deleted_.count}});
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
      pids.insert(pids.end(), share.group_pids.begin(), share.group_pids.end());
      if (!share.domains.empty() || !share.group_pids.empty()) jobs.push_back(id);
    }
    machines.push_back({{"name", name},
                        {"state", entry.state},
                        {"keeper_pid", member.pid},
                        {"dir", member.dir},
                        {"node_pids", pids},
                        {"address", member.address},
                        {"failure_domain", member.failure_domain},
                        {"parent", entry.report.parent},
                        {"nodes", member.nodes},
                        {"workers", member.workers},
                        {"jobs", jobs},
                        {"fault", entry.fault().empty() ? entry.report.slowness : entry.fault()},
                        {"retiring", roster_.is_retiring(name)},
                        {"draining", departures_.describe(name)},
                        {"sitting_out", entry.bench.holds(now())}});
  }
  Json status{{"machines", machines},
              {"jobs", Json::array()},
              {"coordinator", leadership_.machine.self.name},
              {"term", leadership_.stamp.term},
              {"silences", roster_.describe_silences()},
              {"problem", catalog_problem()}};
  if (leadership_.is_ailing()) status["try_others"] = true;
  if (request.value("jobs", true)) list_jobs(request, status);
  if (request.value("jobs", true) && !request.contains("after") && !request.contains("most_jobs"))
    status["set_aside"] = repairer_.set_aside("");
  if (request.contains("most_jobs")) status["job_counts"] = count_jobs();
  if (request.contains("page")) {
    status["page"] = page_of(jobs_, request["page"], [this](const Job& job) { return summary_of(job); });
    status["failures"] = latest_failures(jobs_);
  }
  return status;
}

// In order of submission: those that run, the first `most` that are queued, and the `most` that ended last.
// If they fill a page, "more_after" is what to ask for as "after" in order to get the next.
void Coordinator::list_jobs(const Json& request, Json& status) const {
  const std::size_t most = request.value("most_jobs", jobs_.size());
  std::map<std::uint64_t, const Job*> in_order;
  std::multimap<double, const Job*> latest_ended;
  for (const auto& [id, job] : jobs_) {
    if (job->accepted()) in_order[job->record().sequence] = job.get();
    if (!job->ended() || most >= jobs_.size()) continue;
    latest_ended.emplace(job->ended_at(), job.get());
    if (latest_ended.size() <= most) continue;
    in_order.erase(latest_ended.extract(latest_ended.begin()).mapped()->record().sequence);
  }
  in_order.erase(in_order.begin(), in_order.upper_bound(request.value("after", std::uint64_t{0})));
  Json& jobs = status["jobs"];
  for (std::size_t queued = 0, bytes = 0; const auto& [sequence, job] : in_order) {
    if (job->record().state == "queued" && ++queued > most) continue;
    if (bytes > page_bytes && !request.contains("most_jobs")) {
      status["more_after"] = sequence - 1;
      break;
    }
    jobs.push_back(summary_of(*job));
    bytes += to_text(jobs.back()).size();
  }
}

Json Coordinator::count_jobs() const {
  std::map<std::string, std::size_t> counts{
      {"queued", 0}, {"running", 0}, {"done", 0}, {"failed", 0}, {"cancelled", 0}};
  for (const auto& [id, job] : jobs_) counts[job->state()] += job->accepted() ? 1 : 0;
  return counts;
}

}  // namespace troth::keeper
