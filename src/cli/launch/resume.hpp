// Checkpoints that outlive a cluster, so that a job whose allocation ends goes on in the next one.
//
//   ROOT/troth-USER-NAME/RUN/       the --checkpoint-dir of one cluster's keepers
//   ROOT/troth-USER-NAME/RUN/job    the id and fingerprint of the job that they run
//   ROOT/troth-USER-NAME/RUN/emitted/  its emitted files, with those of earlier runs; sent/ has its messages
//
// NAME is that of --resume. The commands that run a cluster hold a lock on its RUN, so a RUN without one has
// been abandoned. A fingerprint covers no file that is not an input, so a command that may be a new question
// gets nothing from such a RUN: only a requeue of its job does, or --continue. See
// journal/interfaces/continuing.md.
#pragma once

#include "cli/submission.hpp"

namespace troth::cli {

// Readies a job that has --resume: its standard input is compared too, so all of it must be read first.
void prepare_to_resume(JobOptions& job);

class LastingCheckpoints {
 public:
  // A new RUN, or "" if the job needs none. `root` is "" unless it outlasts the cluster, and `is_named` if it
  // is --checkpoint-dir. Throws if the job has only one of that and --resume.
  [[nodiscard]] static fs::path folder_for(const JobOptions& job, const fs::path& root, bool is_named);

  // Makes the folder if need be, and holds it.
  explicit LastingCheckpoints(fs::path folder);
  // Unless the job has ended, the folder stays. The run that it resumed stays if it failed, too.
  ~LastingCheckpoints();
  LastingCheckpoints(const LastingCheckpoints&) = delete;
  LastingCheckpoints& operator=(const LastingCheckpoints&) = delete;

  // The fields of keeper::Config that make a keeper use the folder.
  [[nodiscard]] Json settings() const;

  // Gives the running keepers the newest whole checkpoint of an abandoned run of the same job, if there is
  // one, and notes it in the parcel. Then removes the abandoned runs that this one makes needless.
  // The parcel gets their letters too. Throws if the name is in use for another job, or has work that this
  // command may not continue.
  void adopt(Parcel& parcel);
  // The allocation is ending. Returns once the keepers of those folders have stopped.
  void make_final_cut(const std::vector<fs::path>& keepers) const;

  // The user has all that the job has left. `state` is how it ended.
  void note_ended(std::string state) { ending_ = std::move(state); }

 private:
  fs::path folder_;
  keeper::Descriptor lock_;
  std::string ending_;
};

}  // namespace troth::cli
