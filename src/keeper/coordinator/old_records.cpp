#include "keeper/coordinator/old_records.hpp"

#include <fmt/format.h>

#include "keeper/rules/cuts.hpp"

namespace troth::keeper {

namespace {

// Such a release may have given a deleted job's place to another. But the deletion may be this very job's,
// whose record was yet to be erased.
std::string name_early_life(const JobRecord& job, const Deletions& deleted) {
  const auto own = deleted.latest_lives.find(job.submission.id);
  for (std::uint64_t number = job.sequence;; number += std::uint64_t{1} << 32) {
    std::string life = name_life(earliest_reign, number);
    if (!deleted.lives.contains(life) || (own != deleted.latest_lives.end() && own->second == life))
      return life;
  }
}

}  // namespace

bool convert(JobRecord& job, const Deletions& deleted) {
  const bool is_unnamed = job.life.empty();
  if (is_unnamed) job.life = name_early_life(job, deleted);
  if (!is_too_old(job) || (job.held && job.checkpoint.attempt == 0)) return is_unnamed;
  // Only its own program could read the checkpoint.
  job.held = true;
  drop_checkpoint(job);
  job.checkpointed_on.clear();
  return true;
}

std::string advice_on_too_old(const JobRecord& job) {
  return fmt::format(
      "job {0} is held, since its program {1} is too old for this version of Troth; rebuild that and submit "
      "it "
      "again, under another id or after `troth cancel {0}` and `troth delete {0}`",
      job.submission.id, job.submission.command.front());
}

}  // namespace troth::keeper
