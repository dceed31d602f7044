#include "keeper/coordinator/stored_job.hpp"

#include <fmt/format.h>

#include <set>

#include "control/records/sparse.hpp"
#include "control/variables_file.hpp"
#include "keeper/coordinator/files/stored_deletions.hpp"
#include "keeper/coordinator/old_records.hpp"

namespace troth::keeper {

namespace {

constexpr std::size_t piece_bytes = std::size_t{256} << 10;
constexpr int last_protocol_with_values = 4;  // that of 0.3.0
constexpr std::string_view piece_prefix = "submission/";

std::string piece_key(const std::string& life, std::size_t index) {
  return fmt::format("{}{}/{}", piece_prefix, life, index);
}

// 0 if the record can hold it.
std::size_t count_pieces(const std::string& text) {
  return text.size() <= piece_bytes ? 0 : (text.size() + piece_bytes - 1) / piece_bytes;
}

std::string text_of(JobRecord record, std::size_t pieces) {
  if (pieces > 0) record.submission = {.id = record.submission.id};
  // An ended job stays in the memory of every holder until it is deleted.
  Json fields = has_ended(record.state) ? sparse(record) : Json(record);
  fields["format"] = record.format;
  if (pieces > 0) fields["pieces"] = pieces;
  return to_text(fields);
}

}  // namespace

bool keeps_inputs(const JobRecord& record) {
  return !has_ended(record.state) || (record.state != "done" && !record.copies.empty());
}

std::vector<Blob> kept_blobs(const JobRecord& record) {
  if (!keeps_inputs(record)) return {record.result};
  std::vector<Blob> blobs{record.submission.program};
  for (const auto& [name, blob] : record.submission.inputs) {
    if (name != variables_input || !has_ended(record.state)) blobs.push_back(blob);
  }
  return blobs;
}

std::vector<KeptFile> kept_files(const JobRecord& record) {
  std::vector<KeptFile> files{{kept_blobs(record), record.copies, record.lacking}};
  if (record.state == "done") files.insert(files.end(), record.segments.begin(), record.segments.end());
  return files;
}

StoredJobs read_jobs(const std::vector<catalog::Record>& records) {
  std::map<std::string, std::string_view> pieces;
  for (const catalog::Record& record : records) {
    if (record.key.starts_with(piece_prefix)) pieces[record.key] = record.value;
  }
  const Deletions deleted = read_stored_deletions(records);
  StoredJobs stored;
  for (const catalog::Record& record : records) {
    if (!record.key.starts_with(job_prefix)) continue;
    const Json fields = Json::parse(record.value);
    JobRecord& job = stored.jobs.emplace_back(fields);
    std::string text;
    // Another release may have stored it, with fewer fields and so in fewer pieces than this one would.
    job.stored_pieces = fields.value("pieces", std::size_t{0});
    for (std::size_t index = 0; index < *job.stored_pieces; ++index) {
      text += pieces.at(piece_key(job.life, index));
      pieces.erase(piece_key(job.life, index));
    }
    if (!text.empty()) job.submission = Json::parse(text);
    if (convert(job, deleted)) stored.converted.insert(job.submission.id);
  }
  for (const auto& [key, piece] : pieces) stored.stray_keys.push_back(key);
  std::set<std::string> lives;
  for (const JobRecord& job : stored.jobs) lives.insert(job.life);
  for (const catalog::Record& record : records) {
    if (!record.key.starts_with(mail_prefix)) continue;
    const std::string life = life_in_mail_key(record.key);
    lives.contains(life) ? stored.mail[life].push_back(MailPage::parse(record.value))
                         : stored.stray_keys.push_back(record.key);
  }
  return stored;
}

std::vector<KeptFile> StoredJobs::files_of(const JobRecord& job) const {
  std::vector<KeptFile> files = kept_files(job);
  if (const auto pages = mail.find(job.life); pages != mail.end())
    std::ranges::transform(pages->second, std::back_inserter(files), &MailPage::file);
  return files;
}

void write_job(Ledger& ledger, JobRecord record, bool is_new, Action then) {
  const std::string text = to_text(record.submission);
  const std::size_t pieces = is_new ? count_pieces(text) : record.stored_pieces.value_or(count_pieces(text));
  for (std::size_t index = 0; is_new && index < pieces; ++index)
    ledger.write(piece_key(record.life, index), text.substr(index * piece_bytes, piece_bytes), [] {});
  const std::string key = board_key(job_prefix, record.submission.id);
  ledger.write(key, text_of(std::move(record), pieces), std::move(then));
}

std::vector<catalog::Write> forget_ended_jobs_values(const std::vector<catalog::Record>& records,
                                                     std::uint64_t era) {
  std::vector<catalog::Write> writes;
  // A former holder's copy may have those of jobs that have since been deleted, which no record shows.
  if (const auto leader = std::ranges::find(records, leader_key, &catalog::Record::key);
      leader != records.end() && Json::parse(leader->value).value("format", 0) <= last_protocol_with_values)
    writes.push_back({tainted_era_key, to_text(era)});
  StoredJobs stored = read_jobs(records);
  for (JobRecord& job : stored.jobs) {
    if (!has_ended(job.state) || !has_values(job.submission)) continue;
    withdraw_variables(job.submission);
    // A coordinator may outlast the era, so their number stays.
    const std::size_t pieces = job.stored_pieces.value_or(0);
    const std::string text = to_text(job.submission);
    for (std::size_t index = 0; index < pieces; ++index) {
      const std::size_t first = text.size() * index / pieces;
      writes.push_back(
          {piece_key(job.life, index), text.substr(first, text.size() * (index + 1) / pieces - first)});
    }
    writes.push_back({board_key(job_prefix, job.submission.id), text_of(job, pieces)});
  }
  return writes;
}

void erase_job(Ledger& ledger, const JobRecord& record, Action then) {
  ledger.write(board_key(job_prefix, record.submission.id), std::nullopt, std::move(then));
  for (std::size_t left = count_pieces(to_text(record.submission)); left > 0; --left)
    ledger.write(piece_key(record.life, left - 1), std::nullopt, [] {});
}

}  // namespace troth::keeper
