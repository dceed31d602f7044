// A job's record: acceptance, copies, its end, and what clients are told. job_attempts.cpp has the rest.
#include "keeper/coordinator/attempts/job.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "control/diagnosis.hpp"
#include "control/variables_file.hpp"
#include "keeper/coordinator/stored_job.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

std::string describe_blob(const Submission& submission, const std::string& hash) {
  for (const auto& [name, blob] : submission.inputs) {
    if (blob.hash == hash && name == variables_input)
      return "the job's variables cannot be read: every copy of their file is gone";
    if (blob.hash == hash)
      return fmt::format("the promise input(\"{}\") cannot be set: every copy of that file is gone", name);
  }
  return fmt::format("the root's promise cannot be set: every copy of the program {} is gone",
                     submission.command.front());
}

constexpr Duration sighting_patience = 15s;
constexpr Duration tally_period =
    30s;  // of what a job has spent, a crash of the whole cluster loses this much

}  // namespace

Job::Job(Leadership& leadership, JobRecord record, bool accepted, std::vector<MailPage> mail)
    : leadership_(leadership),
      record_(std::move(record)),
      saved_(record_),
      accepted_(accepted),
      inherited_(accepted),
      submitted_at_(now() - std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
                                std::max(0.0, unix_seconds() - record_.submitted_at)))),
      lifetime_(leadership.machine.loop),
      checkpointed_on_(record_.checkpointed_on),
      placement_(record_.submission.machines, record_.submission.checkpoints, now(),
                 record_.submission.least_machines) {
  const std::string& id = record_.submission.id;
  if (!mail.empty()) mailbox_ = std::make_unique<Mailbox>(leadership, id, record_.life, std::move(mail));
  if (record_.state == "done") {
    result_ = std::make_unique<KeptFiles>(leadership, id, record_.life);
    for (const KeptFile& file : keeper::kept_files(record_)) result_->add(file, {}, true);
  }
  take_up_inputs();
  if (ended()) {
    pack_report();
    return;
  }
  if (!accepted) record_.accepted_by_copy = name_of_copy(leadership.machine);
  resumes_finishing_ = !record_.result_figures.is_null();
  looks_until_ = now() + sighting_patience;
  std::string stopped_because;
  Tally spent{.peak_bytes = record_.peak_bytes};
  std::tie(spent.tasks, spent.cpu_seconds, spent.network_bytes) = record_.running;
  placement_.prefer(record_.checkpointed_on, record_.checkpoint_working);
  // An attempt that the last coordinator ran is over, but its machines have the checkpoint.
  const Json* const ordered = leadership.tree.find(board_key(order_prefix, id));
  const bool takes_over = ordered != nullptr && ordered->value("life", "") == record_.life;
  use_lessons(takes_over ? Lessons::Use::read : Lessons::Use::read_after_restart);
  if (takes_over) {
    const Order order = *ordered;
    stopped_because = order.stopped_because;
    if (const Json* crew = leadership.tree.find(board_key(crew_prefix, id))) crew_.inherit(crew->get<Crew>());
    if (order.working > 0) latest_ = order.machines;
    // That attempt started only once all earlier nodes had stopped.
    const Json* const signal = leadership.tree.find(board_key(signal_prefix, id));
    knows_earlier_ = !latest_.empty() && order.attempt == record_.attempts &&
                     order.moment.timeline == record_.timeline && signal != nullptr &&
                     signal->at("attempt") == order.attempt && signal->at("started");
    if (!latest_.empty()) {
      if (checkpointed_on_.empty()) placement_.prefer(latest_, order.working);
      last_failure_ = "the coordinator changed";
      if (const Tally tally = leadership.tree.last_total(order.token); tally.attempt == record_.attempts)
        spent = with_spent_of(spent, tally);
    }
  }
  if (checkpointed_on_.empty() && record_.checkpoint.attempt > 0) {
    for (const auto& [name, entry] : leadership.roster.entries()) checkpointed_on_.push_back(name);
  }
  note_spent(spent);
  note_groups(spent.groups);
  if (record_.held && !latest_.empty()) waiting_ = last_failure_ + unsaved_work;
  history().end(stopped_because.empty() ? "the coordinator changed" : stopped_because, unix_seconds());
}

void Job::take_up_inputs() {
  inputs_.reset();
  if (!keeps_inputs(saved_)) return;
  inputs_ = std::make_unique<BlobReplicator>(leadership_, BlobReplicator::Charge{saved_.submission.id,
                                                                                 saved_.life,
                                                                                 kept_blobs(saved_),
                                                                                 false,
                                                                                 saved_.copies,
                                                                                 {},
                                                                                 saved_.lacking,
                                                                                 accepted_});
}

// `tally` is the last of an attempt that is over.
void Job::note_spent(const Tally& tally) {
  record_.peak_bytes = tally.peak_bytes;
  record_.earlier_tasks += tally.tasks;
  record_.earlier_cpu_seconds += tally.cpu_seconds;
  record_.earlier_network_bytes += tally.network_bytes;
  if (tally.fraction >= 0 || tally.parts.count != 0)
    record_.checkpoint_effort.fraction = std::max(record_.checkpoint_effort.fraction, 0.0);
}

void Job::use_lessons(Lessons::Use use) {
  Lessons lessons(record_.lessons, use, now());
  restarts_.list(lessons);
  crew_.list(lessons);
  lessons.of_machines("refusal", refusal_);
  lessons.of_machines("root_at", root_at_);
  lessons.of_machines("missed_at", missed_at_);
}

void Job::save(Action then) {
  record_.lessons = nullptr;
  if (record_.attempts > 0 && !has_ended(record_.state)) use_lessons(Lessons::Use::write);
  const Tally tally = current_ ? current_->tally() : Tally();
  record_.running = {tally.tasks, tally.cpu_seconds, tally.network_bytes};
  saved_at_ = now();
  ++writes_;
  JobRecord written = record_;
  if (!report_.empty()) written.submission = saved_.submission;
  const Action show = [this, shown = std::make_shared<JobRecord>(written), then = std::move(then)] {
    --writes_;
    saved_ = std::move(*shown);
    if (!std::exchange(accepted_, true) && inputs_) inputs_->note_recorded();
    if (ended() && report_.empty()) pack_report();
    if (then) then();
    leadership_.wake();
  };
  // Whoever sees the end must have seen every letter.
  const Action show_last = [this, show, ends = has_ended(record_.state)] {
    ends&& mailbox_ ? mailbox_->after_writes(show) : show();
  };
  const bool makes_done = record_.state == "done" && !ended();
  write_job(leadership_.ledger, with_report(std::move(written)), !accepted_,
            lifetime_.bind([this, makes_done, show_last] {
              makes_done ? result_->note_recorded(show_last) : show_last();
            }));
}

void Job::save_spending() {
  if (record_.attempts > 0 && !has_ended(record_.state)) save();
}

void Job::note_watched(Duration time) {
  const bool is_worth_a_write = time > 5s;
  if (has_ended(record_.state) || is_worth_a_write == (record_.watched_since > 0)) return;
  record_.watched_since = is_worth_a_write ? unix_seconds() - std::chrono::duration<double>(time).count() : 0;
  save();
}

void Job::note_turn() {
  if (record_.setback.since > 0) record_.setback.since = unix_seconds();
}

void Job::pack_report() {
  ended_at_ = saved_.submitted_at + saved_.figures.value("seconds", 0.0);
  report_ = to_text(Json::array({saved_.figures, saved_.history}));
  report_.shrink_to_fit();
  record_.figures = record_.history = saved_.figures = saved_.history = nullptr;
  record_.submission.environment = {};  // saved_ has both
  record_.submission.origins = {};
}

JobRecord Job::with_report(JobRecord record) const {
  if (report_.empty()) return record;
  Json report = Json::parse(report_);
  record.figures = std::move(report[0]);
  record.history = std::move(report[1]);
  return record;
}

void Job::publish(std::string_view prefix, Json value) {
  leadership_.tree.publish(board_key(prefix, record_.submission.id), std::move(value));
}

void Job::advance(const Tallies& tallies) {
  if (!has_ended(record_.state)) guard_inputs();
  if (!has_ended(record_.state)) review_crew();
  if (up_when_missed_) {
    const std::size_t up = leadership_.roster.count_up();
    // Others that were cut off with it are close behind.
    if (up > std::exchange(*up_when_missed_, up)) not_before_ = now() + 1s;
    if (up == leadership_.roster.entries().size()) not_before_ = now();
  }
  if (retries_after_ && *retries_after_ != leadership_.roster.version())
    not_before_ = std::min(not_before_, now() + 1s);
  if (!current_ && root_at_ && now() > missed_at_ + Placement::longest_idle_claim) placement_.step_aside();
  if (has_ended(record_.state)) return;
  if (!current_) restarts_.note_waiting(now());
  if (!current_) return shelter_checkpoint();
  if (const auto own = tallies.find(current_->order().token); own != tallies.end()) hear(own->second);
  if (!current_->ending()) watch_callers();
  if (!current_->ending()) watch_trunk();
  if (!current_->ending()) current_->signal().finishing ? finish() : drive();
  const std::optional<Ending> ending = current_ ? current_->ending() : std::nullopt;
  if (!ending) return;
  if (ending->kind == Ending::Kind::gives_way && current_->signal().paused &&
      !ending->reason.ends_with(unsaved_work)) {
    history().note_final_cut();
  } else if (callers_.called_at > current_->began()) {
    note_call();  // its nodes may have fallen silent before they saw that one
  }
  ending->kind == Ending::Kind::fails_job ? end("failed", ending->reason) : close_attempt(*ending);
}

void Job::hear(const Tally& tally) {
  current_->hear(tally, record_);
  note_groups(tally.groups);
  if (writes_ == 0 && now() > saved_at_ + tally_period) save();
}

void Job::record_copies(const BlobReplicator& files) {
  if (files.update(record_.copies, record_.lacking, true)) save();
}

void Job::guard_inputs() {
  inputs_->advance();
  record_copies(*inputs_);
  if (resumes_finishing_) return resume_finishing();
  // Running nodes have their own copies, and may yet finish.
  if (!accepted_ || current_) return;
  if (found_ && inputs_->secure()) {  // it can run again, and so takes mail again
    found_.reset();
    delivery_.reset();
    result_.reset();
  }
  const std::string lost = inputs_->lost_hash();
  const std::string error = lost.empty() ? loss_of_source() : describe_blob(record_.submission, lost);
  if (!error.empty() && (lost.empty() || !seeks_result())) end("failed", error);
}

void Job::keep_result(const Blob& result, const std::vector<Blob>& segments) {
  if (!resumes_finishing_) record_.result_figures = nullptr;
  record_.result = result;
  delivery_.reset();
  record_.segments.clear();
  result_ = std::make_unique<KeptFiles>(leadership_, record_.submission.id, record_.life);
  result_->add({{result}}, {}, false);
  for (const Blob& segment : segments)
    result_->add(record_.segments.emplace_back(KeptFile{{segment}}), {}, false);
}

void Job::look_where_sighted(const Sighting& sighting) {
  for (const std::string& machine : sighting.machines) result_->at(record_.result.hash).hint(machine);
  for (const auto& [hash, machines] : sighting.annexes) {
    if (!result_->contains(hash)) continue;
    for (const std::string& machine : machines) result_->at(hash).hint(machine);
  }
  result_->advance();
}

Delivery& Job::delivery() {
  if (!delivery_)
    delivery_ = std::make_unique<Delivery>(leadership_, record_, std::bind_front(&Job::save, this));
  return *delivery_;
}

// Requires: the result is secure.
void Job::end_with_result(Json figures) {
  // A catalog that went back to this moment would erase it. Its keeper packs another once it has heard.
  if (leadership_.rejects_result(record_.result.hash)) {
    if (current_) return stop("its result has the bytes of one that was deleted");
    if (found_) return end("failed", "its program or an input is gone, and its earlier result was deleted");
    resumes_finishing_ = false;
    return result_.reset();
  }
  if (!record_.submission.out.empty()) {
    const std::uint64_t files = figures.value("result_files", std::uint64_t{0}) + count_letters(true);
    figures["out"] = delivery().advance(*result_, files);
    if (figures["out"].is_null()) return set_waiting(delivery_->describe());
  }
  record_.figures = std::move(figures);
  record_.copies = result_->at(record_.result.hash).copies();
  for (KeptFile& segment : record_.segments) result_->update(segment);
  end("done", "");
}

void Job::resume_finishing() {
  const Sighting sighting = leadership_.sight_result(record_.life, record_.result.hash);
  if (!result_ && sighting.result.blob.hash == record_.result.hash)
    keep_result(record_.result, sighting.result.segments);
  if (!result_) {
    const bool all_answered = sighting.all_answered && leadership_.roster.any_suspect().empty();
    resumes_finishing_ = !all_answered && now() < looks_until_;
    waiting_ = resumes_finishing_ ? "looking for its result" : "";
    return;
  }
  look_where_sighted(sighting);
  waiting_ = result_->problem().empty() ? "" : "the result needs two copies: " + result_->problem();
  if (result_->out_of_reach()) {
    resumes_finishing_ = false;
    result_.reset();
  } else if (result_->secure()) {
    end_with_result(record_.result_figures);
  }
}

// A catalog that has gone back may not know that the inputs were released because the job was done. Returns
// false once there is no hope of that.
bool Job::seeks_result() {
  if (!inherited_) return false;
  const Sighting sighting = leadership_.sight_result(record_.life, "");
  // It cannot be judged yet, and stays set aside meanwhile.
  if (!sighting.machines.empty() && has_unended_source()) {
    waiting_ = "its result has been found, and waits for the jobs that it reads";
    return true;
  }
  // Once it is wanted, machines no longer report it.
  if (!sighting.machines.empty() &&
      (!found_ || (result_->is_lost() && record_.result.hash != sighting.result.blob.hash))) {
    keep_result(sighting.result.blob, sighting.result.segments);
    found_ = std::make_unique<FoundResult>(leadership_, mailbox(), sighting.result);
  }
  if (found_) {
    look_where_sighted(sighting);
    if (result_->secure()) {
      Json figures = spent_figures();
      figures["result_files"] = found_->count_files();
      if (const auto objection = found_->objection(result_->at(record_.result.hash).copies(), whereabouts()))
        objection->empty() ? end_with_result(std::move(figures)) : end("failed", *objection);
      else
        waiting_ = found_->waiting();
      return true;
    }
    waiting_ = "its result has been found, and needs two copies";
    if (!result_->is_lost()) return true;
  }
  const std::string absentee = leadership_.roster.describe_absentee();
  waiting_ = "its program or an input is gone, but that or its result may be on " +
             (absentee.empty() ? "a machine that has not answered" : absentee);
  return !sighting.all_answered || awaits_unnamed_holder() ||
         placement_.misses_sound_machine(leadership_.roster.fleet(), now());
}

Json Job::spent_figures() const {
  return {{"tasks", record_.earlier_tasks},
          {"cpu_seconds", record_.earlier_cpu_seconds},
          {"network_bytes", record_.earlier_network_bytes},
          {"cores", record_.cores},
          {"groups", group_figures()},
          {"peak_bytes", record_.peak_bytes},
          {"machines", record_.history.empty() ? Json(0) : record_.history.back().at("machines")},
          {"start_seconds", record_.start_seconds < 0 ? Json() : Json(record_.start_seconds)}};
}

Mailbox& Job::mailbox() {
  if (!mailbox_)
    mailbox_ =
        std::make_unique<Mailbox>(leadership_, record_.submission.id, record_.life, std::vector<MailPage>());
  return *mailbox_;
}

// Writes land in order, so the catalog has them before it has the file.
std::string Job::note_emitters(const launch::LibraryCopies& libraries) {
  launch::LibraryCopies all = record_.emitters_libraries;
  launch::add_libraries(all, libraries);
  std::string conflict = launch::library_conflict(all);
  if (conflict.empty() && std::exchange(record_.emitters_libraries, all) != all) save();
  return conflict;
}

void Job::repair() {
  if (deleting_) return;
  if (mailbox_) mailbox_->review();
  std::vector<BlobReplicator*> recorded;
  for (const FileRow& row : file_rows()) {
    if (row.stage == FileRow::Stage::recorded) recorded.push_back(&row.replicator);
  }
  advance_some(recorded);
  if (is_dormant()) return guard_inputs();
  if (inputs_ && ended() && keeps_inputs(saved_)) record_copies(*inputs_);
  if (!result_ || !ended()) return;
  record_copies(result_->at(record_.result.hash));
  if (std::ranges::count_if(record_.segments, std::bind_front(&KeptFiles::update, result_.get())) > 0) save();
}

// A machine whose program or input was damaged may have spoilt the result, so none may be left unheard.
bool Job::awaits_audits() {
  if (current_->is_audited()) return false;
  if (const std::optional<Finding> finding = current_->collect_audits(waiting_)) handle({*finding});
  if (!current_->is_audited()) return true;
  waiting_.clear();
  return false;
}

// A later coordinator takes up any result that is kept, so none is before the audits.
void Job::finish() {
  if (current_->is_in_main() && current_->gives_way(demand(), false)) return;
  if (awaits_audits()) return;
  launch::LibraryCopies libraries = record_.emitters_libraries;
  launch::add_libraries(libraries, current_->figures().value("libraries", launch::LibraryCopies()));
  if (const std::string conflict = launch::library_conflict(libraries); !conflict.empty())
    return fail(conflict);
  if (record_.result_figures.is_null()) {
    record_.result_figures = final_figures();
    save();
  }
  if (saved_.result_figures.is_null() || saved_.result.hash != record_.result.hash) return;
  result_->advance();
  const Roster::Entry* source = leadership_.roster.find(current_->order().machines.front());
  const bool stranded =
      source != nullptr && source->state == "down" && !source->fault().empty() && !result_->secure();
  if (result_->out_of_reach() || stranded) return stop("the result was lost before it had been copied");
  if (!result_->secure()) return;
  bench(placement_.faults().note_progress());
  end_with_result(final_figures());
}

Json Job::final_figures() const {
  Json figures = current_->figures();
  figures.erase("libraries");
  Usage usage = current_->run().usage();
  const auto restored = figures.value("restored_tasks", std::uint64_t{0});
  figures["groups"] = group_figures();
  figures["tasks_rerun"] =
      record_.earlier_tasks - std::min(record_.earlier_tasks, restored) + record_.groups.tasks_rerun;
  figures["cpu_seconds"] = record_.earlier_cpu_seconds + usage.cpu_seconds;
  figures["peak_bytes"] = usage.private_bytes + std::clamp(figures.value("peak_heap_bytes", std::uint64_t{0}),
                                                           usage.least_shared_bytes, usage.most_shared_bytes);
  figures["start_seconds"] = record_.start_seconds;
  figures["network_bytes"] = record_.earlier_network_bytes + figures.value("network_bytes", std::uint64_t{0});
  figures["cores"] = current_->run().cores(own_machines());
  figures["machines"] = own_machines().size();
  double restored_work = current_->progress().at_start().work_seconds;
  if (!figures["groups"].is_null()) span_all_attempts(figures, usage, std::exchange(restored_work, 1e-9));
  diagnose(figures, usage, restored_work);
  return figures;
}

void Job::cancel() {
  if (!has_ended(record_.state)) end("cancelled", "the job was cancelled");
}

void Job::end(const std::string& state, const std::string& error) {
  log_line(fmt::format("job {} is {}{}{}", record_.submission.id, state, error.empty() ? "" : ": ", error));
  history().end("the job is " + state, unix_seconds());
  note_casualties();
  latest_ = Names();
  if (state != "done") {
    const std::uint64_t kept_tasks = count_tasks();
    if (current_) close_attempt({});
    record_.groups.out = 0;
    result_.reset();
    record_.figures = spent_figures();
    record_.figures["tasks"] = std::max(kept_tasks, record_.earlier_tasks + record_.groups.tasks);
    if (state == "cancelled" && !found_ && !record_.result.hash.empty())
      record_.figures["discarded_result"] = record_.result.hash;
    if (!is_too_old(record_)) record_.copies.clear();
    record_.result = {};
    record_.segments.clear();
  } else if (current_) {
    // Clients see it as running for a moment longer.
    note_spent(current_->tally());
    record_.checkpoint_effort = current_->progress().total();
    record_.checkpoint_effort.tasks = count_tasks();
  }
  record_.lacking.clear();
  record_.result_figures = nullptr;
  record_.state = state;
  record_.error = error;
  record_.figures["seconds"] = seconds();
  record_.crashes.clear();
  record_.exit_sites = Names();
  record_.held = record_.is_unattended = false;
  current_.reset();
  mover_.reset();
  found_.reset();
  delivery_.reset();
  crew_ = {};
  published_crew_.reset();
  record_.checkpointed_on = checkpointed_on_ = Names();
  placement_ = Placement(0, false, {});
  const auto record_end = [this] {
    save([this] {
      take_up_inputs();
      delivery_.reset();
      for (const std::string_view prefix : job_prefixes) publish(prefix, nullptr);
    });
  };
  if (record_.out_writers.empty()) return record_end();
  waiting_ = "removing its drafts from " + record_.submission.out;
  delivery().call_off(record_end);
}

double Job::seconds() const { return std::chrono::duration<double>(now() - submitted_at_).count(); }

bool Job::keeps(const std::string& hash) const {
  if (mailbox_ && mailbox_->keeps(hash)) return true;
  const auto has_it = [&](const std::vector<Blob>& blobs) {
    return std::ranges::count(blobs, hash, &Blob::hash) > 0;
  };
  return (saved_.state == "done" && std::ranges::any_of(saved_.segments, has_it, &KeptFile::blobs)) ||
         has_it(kept_blobs(saved_));
}

bool Job::repairing() const {
  return std::ranges::any_of(file_rows(), [](const FileRow& row) { return row.replicator.busy(); });
}

void Job::list_kept(const std::string& machine, Names& names) const {
  for (const FileRow& row : file_rows()) row.replicator.list_kept(machine, row.holders, names);
}

Json Job::summary() const {
  const JobRecord whole = with_report(saved_);
  Json summary{{"id", saved_.submission.id},
               {"life", saved_.life},
               {"command", saved_.submission.command},
               {"state", state()},
               {"priority", saved_.submission.priority},
               {"error", saved_.error},
               {"attempts", saved_.attempts - saved_.narrowings},
               {"checkpoints", saved_.checkpoints},
               {"young_cuts", saved_.young_cuts},
               {"messages", count_letters(false)},
               {"emitted_files", count_letters(true)},
               {"submitted_at", saved_.submitted_at},
               {"seconds", seconds()},
               {"result", nullptr},
               {"result_copies", Json::array()},
               {"history", whole.history},
               {"waiting", ""},
               {"note", ""}};
  for (const char* key :
       {"tasks", "tasks_rerun", "cores", "cpu_seconds", "peak_bytes", "network_bytes", "leaked_promises"}) {
    summary[key] = 0;
  }
  summary["unread_errors"] = {{"count", 0}, {"first", Json::array()}};
  summary.update(whole.figures);
  if (saved_.state == "done") {
    summary["result_copies"] = list_result_copies(saved_.copies, !saved_.segments.empty());
    summary["result_blob"] = saved_.result;
    if (!saved_.segments.empty()) summary["result_segments"] = list_segments(saved_.segments);
    if (!result_->problem().empty()) summary["note"] = "the result lacks a copy: " + result_->problem();
  }
  if (mailbox_) summary["mail_is_safe"] = mailbox_->is_secure();
  if (keeps_inputs(saved_)) summary["input_copies"] = saved_.copies;
  if (ended()) return summary;

  summary["last_failure"] = last_failure_;
  if (record_.attempts == saved_.attempts) summary["history"] = record_.history;
  summary["waiting"] = leave_of_all() && crew_.is_vacating() ? "saving the work of its groups" : waiting_;
  summary["waits_for"] = waits_for_;
  summary["held"] = saved_.held;
  if (const auto runs = std::bind_front(&Job::may_have_earlier_nodes, this); state() == "held")
    summary["is_stopping"] = std::ranges::any_of(latest_, runs) || std::ranges::any_of(earlier_, runs);
  summary["idle"] = is_idle();
  if (saved_.is_unattended) summary["waiting"] = "its driver is silent";
  if (saved_.submission.driven) summary["desk"] = desk();
  summary["queued_again"] = state() == "running" && !current_ && placement_.is_aside();
  if (delivery_) summary["out_token"] = delivery_->token();
  if (const Job* const source = current_ ? nullptr : awaited_source()) {
    const std::string& id = source->saved_.submission.id;
    const std::string problem = source->result_ ? source->result_->problem() : "";
    summary["waiting"] =
        fmt::format("waiting for the result of job {}{}{}", id, problem.empty() ? "" : ": ", problem);
    summary["waits_for"] = Names{id};
  }
  if (!inputs_->problem().empty() && (current_ || !inherited_ || inputs_->lost_hash().empty())) {
    summary[current_ || (accepted_ && !inputs_->out_of_reach()) ? "note" : "waiting"] =
        "the program and inputs need two copies: " + inputs_->problem();
  }
  (current_ ? current_->progress() : JobProgress(record_.checkpoint_effort)).describe(summary, now());
  const Tally tally = current_ ? current_->tally() : Tally();
  summary.update({{"network_bytes", record_.earlier_network_bytes + tally.network_bytes},
                  {"cpu_seconds", record_.earlier_cpu_seconds + tally.cpu_seconds}});
  summary["groups"] = group_figures();
  summary["tasks"] = count_tasks();
  if (!current_) return summary;
  summary.update({{"tasks_waiting", tally.waiting},
                  {"tasks_ready", tally.ready},
                  {"memory_bytes", tally.memory_bytes},
                  {"cores", current_->run().cores(own_machines())},
                  {"machines", own_machines().size()}});
  if (current_->is_lone() && saved_.submission.checkpoints) {
    summary["note"] =
        "no other machine can take a copy of its latest work, so its last checkpoint stays; start or mend "
        "one, "
        "or `troth forget` those that are gone";
  }
  if (!tally.note.empty()) summary["note"] = tally.note;
  if (!tally.note.empty() && current_->has_failed_to_save()) {
    const double running = std::chrono::duration<double>(now() - current_->began()).count();
    const double unsaved = std::clamp(unix_seconds() - record_.checkpoint_at, 0.0, running);
    summary["note"] = fmt::format("{}; a failure would now repeat {:.0f} s of work", tally.note, unsaved);
  }
  if (current_->signal().finishing && !result_->problem().empty()) {
    summary["waiting"] = "the result needs two copies: " + result_->problem();
  }
  return summary;
}

}  // namespace troth::keeper
