// Checkpoints that outlive a cluster, so that a job whose allocation ends goes on in the next one.
//
//   ROOT/troth-FINGERPRINT/RUN/       the --checkpoint-dir of one cluster's keepers
//   ROOT/troth-FINGERPRINT/RUN/job    the id, standard input and circumstances of the job that they ran last
//   ROOT/troth-FINGERPRINT/RUN/read/  the variables and files that it has read; see launch/read_notes.hpp
//
// A job takes a RUN's checkpoint only if all that was read there is known and unchanged, or if it has the
// same id.
//
// job_fingerprint.hpp says what the fingerprint covers. A pipe is read only once the keepers run, so the
// standard input is not part of it. The commands that run a cluster hold a lock on its RUN, so a RUN without
// one has been abandoned.
#pragma once

#include "cli/submission.hpp"

namespace troth::cli {

class LastingCheckpoints {
 public:
  // A new RUN for this job.
  [[nodiscard]] static fs::path folder_for(const fs::path& root, const Parcel& parcel);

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
  void adopt(Parcel& parcel) const;

  // `state` is that of the ended job.
  void note_ended(std::string state) { ending_ = std::move(state); }

 private:
  fs::path folder_;
  keeper::Descriptor lock_;
  std::string ending_;
};

}  // namespace troth::cli
