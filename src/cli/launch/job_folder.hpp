// What a job under Slurm leaves in the user's folder. Nodes' disks are wiped after an allocation, and the
// standard output dies with the node that runs srun.
//
//   troth-JOB.STEP/output/NODE.log    what tasks print, as they print it
//   troth-JOB.STEP/report.json        last of all; until the files are in place it is undelivered.json
//   troth-JOB.STEP/result.txt         if it is done
//   troth-JOB.STEP/files/             its emitted files, and those of its result
#pragma once

#include "cli/emitted_files.hpp"
#include "cli/launch/repeater.hpp"

namespace troth::cli {

// Makes the folder if need be. Throws if no file can be written there.
void require_writable(const fs::path& folder);

// Makes a new folder in `parent`, named `name` if that is free, and returns its absolute path.
[[nodiscard]] fs::path make_job_folder(const fs::path& parent, const std::string& name);

// For the job of `troth run`. `job_folder` is "" outside Slurm, and `out` is as the user gave it.
[[nodiscard]] EmittedFiles files_of_run(Client& client, const std::string& job, const fs::path& job_folder,
                                        const fs::path& out);

// Syncs an ended job's result into its folder, calls `on_fetched`, and makes the files appear in `out` too.
// The report gets its name only if `emitted` then has no problem either.
void keep_outcome(const fs::path& folder, Client& client, const Json& job, const fs::path& out,
                  EmittedFiles& emitted, const std::function<void()>& on_fetched);

[[nodiscard]] bool has_report(const fs::path& folder);

// Until it is destroyed, copies what a job's nodes print on this host to the job's folder and to stderr.
class OutputFollower {
 public:
  // `cluster` holds this host's keepers' folders. The job's later starts are followed too.
  OutputFollower(fs::path cluster, std::string job, fs::path job_folder);
  ~OutputFollower();
  OutputFollower(const OutputFollower&) = delete;
  OutputFollower& operator=(const OutputFollower&) = delete;

 private:
  struct Log {
    std::streamoff read = 0;
    std::string unfinished;  // its last line
  };

  void look(bool last);
  void copy_news(const fs::path& file, const std::string& machine, bool last);

  const fs::path cluster_;
  const std::string job_;
  const fs::path job_folder_;
  std::map<fs::path, Log> logs_;
  std::optional<Repeater> repeater_;
};

}  // namespace troth::cli
