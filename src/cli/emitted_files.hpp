// Writing the files that a job has emitted into a folder.
#pragma once

#include "cli/correspondent.hpp"
#include "folder/job_inputs.hpp"

namespace troth::cli {

// Each file appears whole, is synced, and is then announced. None takes the place of an input.
class EmittedFiles {
 public:
  EmittedFiles(Client& client, Addressee job, fs::path folder)
      : mail_(client), job_(std::move(job)), folder_(std::move(folder)) {}

  // Writes those that have come since the last call, and with `to_the_end` also the rest, as they come.
  void deliver(bool to_the_end);
  // The same for a command that must go on waiting, given the job's summary. It only notes a failure.
  void keep_up_with(const Json& job);
  // Returns where it went.
  fs::path write(const keeper::Letter& file);
  // Says which have got spare names, and why the rest are not written; or "".
  [[nodiscard]] std::string problem() const;

 private:
  Correspondent mail_;
  Addressee job_;
  fs::path folder_;
  std::size_t count_ = 0;
  std::optional<keeper::JobInputs> inputs_;
  Names spared_;
  std::string failure_;
};

// Throws if one of the result's files has the name of an emitted file, and so has taken its place.
void require_distinct_names(Client& client, const Json& job, const std::vector<fs::path>& result_files);

// The same as EmittedFiles, from the folders of keepers that have stopped. It replaces no file. `life` may be
// "", unless the folders know several of that id. Returns how many they have, which may not be all.
std::size_t write_stored_files(const std::vector<fs::path>& keepers, const Addressee& job,
                               const fs::path& folder);

}  // namespace troth::cli
