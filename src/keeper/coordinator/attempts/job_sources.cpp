// Where a job's inputs lie, and the other jobs whose results it reads.
#include <fmt/format.h>

#include "keeper/coordinator/attempts/job.hpp"
#include "keeper/coordinator/stored_job.hpp"

namespace troth::keeper {

namespace {

// A smaller one goes to every machine down a tree, which is better if many read all of it.
constexpr std::uint64_t most_copied_input_bytes = std::uint64_t{64} << 20;

}  // namespace

const Job* Job::awaited_source() const {
  for (const auto& [name, source] : record_.submission.sources) {
    const Job* const job = leadership_.find_job(source.job);
    if (job != nullptr && (job->saved_.state != "done" || job->result_->out_of_reach())) return job;
  }
  return nullptr;
}

bool Job::has_unended_source() const {
  return std::ranges::any_of(record_.submission.sources, [this](const auto& each) {
    const Job* const job = leadership_.find_job(each.second.job);
    return job != nullptr && !job->ended();
  });
}

std::string Job::loss_of_source() const {
  for (const auto& [name, source] : record_.submission.sources) {
    const Job* const job = leadership_.find_job(source.job);
    std::string fate;
    if (job == nullptr) {
      fate = "is gone";
    } else if (job->saved_.state == "done") {
      const bool may_be_away = !leadership_.roster.unheard().empty() || awaits_unnamed_holder();
      fate = job->result_->is_lost() && !may_be_away ? "has lost every copy of a part of its result" : "";
    } else if (job->ended()) {
      fate = "has ended as " + job->saved_.state;
    }
    if (!fate.empty())
      return fmt::format("the promise input(\"{}\") cannot be set: job {} {}", name, source.job, fate);
  }
  return "";
}

Whereabouts Job::whereabouts() const {
  Whereabouts found;
  for (const auto& [name, blob] : saved_.submission.inputs) {
    if (blob.bytes > most_copied_input_bytes) found.holders[blob.hash] = machines_of(saved_.copies);
  }
  for (const auto& [name, source] : saved_.submission.sources) {
    const Job* const job = leadership_.find_job(source.job);
    if (job == nullptr || !found.results.try_emplace(source.job, job->saved_.result).second) continue;
    for (const KeptFile& file : keeper::kept_files(job->saved_))
      found.holders[file.blobs.front().hash] = machines_of(file.copies);
  }
  return found;
}

}  // namespace troth::keeper
