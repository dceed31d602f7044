#include "sim_keeper/monitor.hpp"

#include <fmt/format.h>

#include "keeper/coordinator/mail/mail_page.hpp"
#include "keeper/membership/ledger.hpp"
#include "keeper/rules/cuts.hpp"

namespace troth::keeper::simulated {

// A transaction is one step, so a job's letters count before its end in the same one. And machines that it
// forgets have gone before its letters come.
void Monitor::on_commit(const std::vector<catalog::Write>& writes) {
  std::optional<std::size_t> listed;
  for (const auto& [key, value] : writes) {
    if (key != members_key || !value) continue;
    const Json members = Json::parse(*value);
    log_line("the catalog lists " + to_text(members.at("addresses")));
    listed = members["addresses"].size() - members["addresses"].count(members.value("departing", ""));
  }
  if (listed == 1U) custody_.note_members(*listed);
  for (const auto& [key, value] : writes) {
    if (key.starts_with(mail_prefix) && value) note_mail(key, *value, true);
  }
  if (listed) custody_.note_members(*listed);
  for (const auto& [key, value] : writes) {
    if (key.starts_with(job_prefix))
      value ? note_job(Json::parse(*value), true) : note_erasure(key.substr(job_prefix.size()));
  }
}

void Monitor::on_going_back(const std::vector<catalog::Record>& snapshot) {
  went_back_at_ = now();
  lives_.clear();
  life_of_serial_.clear();
  deleted_at_.clear();
  forget_holds();
  custody_.doubt_all();
  for (const catalog::Record& record : snapshot) {
    if (record.key.starts_with(job_prefix)) note_job(Json::parse(record.value), false);
    if (record.key.starts_with(mail_prefix)) note_mail(record.key, record.value, false);
  }
  custody_.drop_doubted();
}

void Monitor::note_job(JobRecord record, bool is_new_write) {
  Life& life = lives_[record.life];
  const JobRecord before = std::exchange(life.record, std::move(record));
  const JobRecord& job = life.record;
  const std::string& id = job.submission.id;
  const bool is_new_job = !std::exchange(life.is_listed, true);
  ever_listed_.insert(job.life);
  if (life_of_serial_.try_emplace(Program::of(job.submission).serial, job.life).first->second != job.life)
    violation(fmt::format("G7: one submission of {} has become two jobs", id));
  if (!is_new_job && has_ended(before.state)) {
    if (job.state != before.state || job.result.hash != before.result.hash)
      violation(fmt::format("job {} had ended as {}, and is now {}", id, before.state, job.state));
    return;
  }
  const auto promise = [&](const Blob& blob, Custody::Kind kind) {
    is_new_write ? custody_.promise(kept_name(id, blob), job.life, kind)
                 : custody_.reaffirm(kept_name(id, blob), job.life);
  };
  if (is_new_job && !has_ended(job.state)) promise(job.submission.program, Custody::Kind::input);
  if (is_new_write && job.checkpoint != before.checkpoint && job.checkpoint.attempt > 0) {
    count("checkpoints");
    log_line(fmt::format("job {}: cut {}.{} is committed", id, job.checkpoint.attempt, job.checkpoint.epoch));
    if (job.checkpoint == before.young.cut) count("promotions");
    check_commit(job.checkpoint);
  }
  if (is_new_write && job.young.cut != before.young.cut && job.young.cut.attempt > 0) {
    count("young cuts");
    check_young(job.young.cut);
  }
  if (job.young.cut.attempt == job.attempts && !is_lone(job.young.cut) && !job.history.empty() &&
      job.history.back().contains("final_cut") && job.history.back().at("ended_because") != stopped_to_grow)
    violation(fmt::format("job {} has given up its machines with only a young cut", id));
  if (!has_ended(job.state)) return;
  if (is_new_write) check_end(life);
  custody_.release(job.life, Custody::Kind::input);
  if (job.state != "done") return;
  promise(job.result, Custody::Kind::result);
  for (const KeptFile& segment : job.segments) promise(segment.blobs.front(), Custody::Kind::result);
  if (doomed_.contains(job.life)) on_delete(job.life);
}

void Monitor::check_end(const Life& life) {
  const JobRecord& job = life.record;
  const std::string& id = job.submission.id;
  count("jobs " + job.state);
  ever_ended_.emplace(job.life, job.state, job.result.hash);
  if (job.state == "cancelled" && !cancelled_.contains(job.life))
    violation(fmt::format("G7: job {} is cancelled, and nobody asked for that", id));
  if (job.state == "failed" && !custody_.has_lost_file_of(job.life))
    violation(fmt::format("G8: job {} has failed, though it has all its files: {}", id, job.error));
  if (job.state != "done") return;
  custody_.check_holders(kept_name(id, job.result), machines_of(job.copies));
  check_result(life);
}

// It must be what the program makes of the messages that the catalog has, and so must the emitted files.
void Monitor::check_result(const Life& life) const {
  const JobRecord& job = life.record;
  const auto& [file, work] = results_.at(job.result.hash);
  const auto& [sent, emitted] = life.letters;
  if (file->header.life != job.life)
    violation(fmt::format("G7: job {} is done with another job's result", job.submission.id));
  for (std::size_t index = 0; index < work.messages.size(); ++index) {
    const std::string name = letter_name(index);
    const Names read(work.messages.begin(), work.messages.begin() + static_cast<std::ptrdiff_t>(index) + 1);
    const std::string made =
        make_letter(job.submission.id, job.life, true, name, text_after(read))->blob().hash;
    if ((sent.contains(name) && sent.at(name) != read.back()) ||
        (emitted.contains(name) && emitted.at(name) != made))
      violation(
          fmt::format("G9: job {} is done with the result of another letter {}", job.submission.id, name));
    if (!emitted.contains(name) && custody_.is_promised(kept_name(job.submission.id, {made})) &&
        !custody_.has_lost_file_of(job.life, Custody::Kind::letter))
      violation(fmt::format("G9: job {} is done without its file {}", job.submission.id, name));
  }
}

void Monitor::note_mail(const std::string& key, const std::string& text, bool is_new_write) {
  const MailPage page = MailPage::parse(text);
  const std::string name_of_life = life_in_mail_key(key);
  Life& life = lives_[name_of_life];
  const std::string& id = life.record.submission.id;
  for (std::size_t row = 0; row < page.entries.size() && life.is_listed; ++row) {
    const auto& [is_emitted, position, name] = page.entries[row];
    const Blob& blob = page.file.blobs[row];
    const auto [known, is_new] = life.letters.at(is_emitted ? 1 : 0).try_emplace(name, blob.hash);
    if (known->second != blob.hash)
      violation(fmt::format("G9: letter {} of job {} has a second value", name, id));
    if (is_emitted && life.emitted_in_order.try_emplace(position, blob.hash).first->second != blob.hash)
      violation(fmt::format("G9: two files of job {} have one place", id));
    if (!is_new) continue;
    if (!is_new_write) {
      custody_.reaffirm(kept_name(id, blob), name_of_life);
      continue;
    }
    if (has_ended(life.record.state))
      violation(fmt::format("G9: job {} has got letter {} after its end", id, name));
    count(is_emitted ? "emitted files" : "messages");
    custody_.promise(kept_name(id, blob), name_of_life, Custody::Kind::letter);
  }
  if (doomed_.contains(name_of_life)) on_delete(name_of_life);
}

void Monitor::note_erasure(const std::string& id) {
  for (auto& [name, life] : lives_) {
    if (life.record.submission.id != id || !std::exchange(life.is_listed, false)) continue;
    count("jobs deleted");
    if (!doomed_.contains(name))
      violation(fmt::format("G7: job {} is deleted, and nobody asked for that", id));
  }
}

void Monitor::on_start_from(const Order& order, const Checkpoint& cut) {
  if (order.pending.attempt != 0) {
    count(cut == order.pending ? "starts from a pending cut" : "starts behind a pending cut");
    check_young(order.pending);
  }
  if (order.young.attempt != 0 && (cut != order.pending || cut.attempt == 0))
    count(cut == order.young ? "starts from a young cut" : "starts behind a young cut");
  const auto life = lives_.find(order.life);
  if (life != lives_.end() && life->second.record.checkpoint == order.restore &&
      life->second.record.attempts == order.attempt)
    check_start_from(order, cut);
}

void Monitor::on_erased(const Checkpoint& cut) const {
  for (const JobRecord& job : went_back_at_ == Instant::min() ? unended_jobs() : std::vector<JobRecord>()) {
    if (cut == job.checkpoint)
      violation(fmt::format("I3: a keeper deletes a part of the checkpoint of {}", job.submission.id));
  }
}

void Monitor::change_disk(Machine& machine, Disk disk) {
  if (!custody_.bears_loss(machine, disk)) return;
  count("disks changed");
  custody_.on_loss(machine, disk);
  on_lost_parts(machine);
  machine.disk = std::move(disk);
  custody_.drop_doubted();  // if a disk has gone back too, nothing says that its file was ever confirmed
}

void Monitor::on_let_go(const Machine& machine, std::size_t staying) {
  count("machines let go");
  log_line(machine.name + " is let go");
  custody_.on_let_go(machine, std::clamp<std::size_t>(staying, 1, 2));
  check_checkpoints_without(machine);
}

void Monitor::on_forgotten(const Machine& machine, bool may_be_unheard) {
  custody_.on_forgotten(machine, may_be_unheard && went_back_at_ != Instant::min());
  check_checkpoints_without(machine);
}

void Monitor::check_checkpoints_without(const Machine& machine) const {
  for (const JobRecord& job : unended_jobs()) {
    if (went_back_at_ == Instant::min()) check_parts_without(machine, job);
  }
}

void Monitor::on_delete(const std::string& life) {
  doomed_.insert(life);
  for (const Custody::Kind kind : {Custody::Kind::result, Custody::Kind::letter})
    custody_.release(life, kind);
}

void Monitor::on_deleted(const std::string& life, Instant asked_at) {
  if (asked_at <= went_back_at_) return;
  if (lives_[life].is_listed)
    violation(fmt::format("the deletion of {} is confirmed, and the catalog still has it", life));
  deleted_at_.try_emplace(life, now());
}

void Monitor::on_summary(const Json& job, Instant asked_at) const {
  const std::string id = job.at("id");
  const std::string life = job.value("life", "");
  const std::string state = job.at("state");
  if (!job.contains("attempts")) return;  // it is set aside
  if (!ever_listed_.contains(life))
    violation(fmt::format("G7: job {} is accepted, and the catalog never had it", id));
  if (!has_ended(state)) return;
  if (!ever_ended_.contains({life, state, job.value("result_blob", Blob()).hash}))
    violation(fmt::format("G5: a client has job {} as {}, and the catalog never had", id, state));
  if (const auto deleted = deleted_at_.find(life);
      deleted != deleted_at_.end() && deleted->second <= asked_at)
    violation(fmt::format("G6: a client is told of job {}, which had been deleted", id));
  if (went_back_at_ == Instant::min() && job.at("emitted_files") != lives_.at(life).letters[1].size())
    violation(fmt::format("G9: a client has the end of job {} before all its files", id));
}

void Monitor::on_denial(const std::string& life, const std::string& why) const {
  if (went_back_at_ == Instant::min() && !doomed_.contains(life))
    violation("G7: an accepted job is denied: " + why);
}

void Monitor::on_listing(const std::string& life, const std::vector<Letter>& emitted, bool is_whole) const {
  if (went_back_at_ != Instant::min()) return;
  const std::map<std::uint32_t, std::string>& recorded = lives_.at(life).emitted_in_order;
  for (std::uint32_t position = 0; position < emitted.size(); ++position) {
    if (!recorded.contains(position) || recorded.at(position) != emitted[position].blob.hash)
      violation(fmt::format("G9: a client has another file {} of {} than the catalog", position, life));
  }
  if (is_whole && emitted.size() < recorded.size())
    violation(fmt::format("G9: a client has the end of {} before all its files", life));
}

void Monitor::on_held(const std::string& life, std::uint32_t attempts, Instant asked_at) {
  count("holds");
  if (asked_at > went_back_at_ + 30s) forbid_attempts_after(life, attempts);
}

std::vector<JobRecord> Monitor::unended_jobs() const {
  std::vector<JobRecord> jobs;
  for (const auto& [name, life] : lives_) {
    if (life.is_listed && !has_ended(life.record.state)) jobs.push_back(life.record);
  }
  return jobs;
}

std::string Monitor::describe_unsettled() const {
  for (const JobRecord& job : unended_jobs()) return fmt::format("job {} has not ended", job.submission.id);
  return custody_.describe_shortfall();
}

}  // namespace troth::keeper::simulated
