// A job as the catalog holds it. A submission that names many files is too long for one record, and lies in
// pieces beside it. Those are written before the record, and erased after it.
#pragma once

#include "control/records.hpp"
#include "keeper/coordinator/mail/mail_page.hpp"
#include "keeper/membership/ledger.hpp"

namespace troth::keeper {

// What its `copies` hold: the program and inputs while it keeps those, and otherwise the result.
[[nodiscard]] std::vector<Blob> kept_blobs(const JobRecord& record);
// Until it ends. One that was too old to go on keeps them until it is deleted, but for its variables.
[[nodiscard]] bool keeps_inputs(const JobRecord& record);
// Those, and the segments of a done job.
[[nodiscard]] std::vector<KeptFile> kept_files(const JobRecord& record);

struct StoredJobs {
  std::vector<JobRecord> jobs;
  std::set<std::string> converted;  // the ids of those that the catalog has in an earlier form
  Names stray_keys;                 // of pieces that have no record
  std::map<std::string, std::vector<MailPage>> mail;  // by life

  // With those of its mail.
  [[nodiscard]] std::vector<KeptFile> files_of(const JobRecord& job) const;
};
// May throw.
[[nodiscard]] StoredJobs read_jobs(const std::vector<catalog::Record>& records);

// `is_new` says that it may not have been written before.
void write_job(Ledger& ledger, JobRecord record, bool is_new, Action then);
void erase_job(Ledger& ledger, const JobRecord& record, Action then);

// What takes the variables that earlier releases recorded out of the jobs that have ended, and has
// former holders drop their copies of that `era`. May throw.
[[nodiscard]] std::vector<catalog::Write> forget_ended_jobs_values(
    const std::vector<catalog::Record>& records, std::uint64_t era);

}  // namespace troth::keeper
