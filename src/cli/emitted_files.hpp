// Writing the files that a job has emitted into a folder.
#pragma once

#include "cli/correspondent.hpp"
#include "folder/result_file.hpp"

namespace troth::cli {

// Each file appears whole, is synced, and is then announced. None takes the place of an input.
class EmittedFiles {
 public:
  // The first `written` are there already.
  EmittedFiles(Client& client, Addressee job, fs::path folder, std::size_t written = 0)
      : mail_(client), job_(std::move(job)), folder_(std::move(folder)), written_(written) {}

  // Writes those that have come since the last call, and with `to_the_end` also the rest, as they come.
  void deliver(bool to_the_end);
  // The same for a command that must go on waiting, given the job's summary. It only notes a failure.
  void keep_up_with(const Json& job);
  // Returns where it went.
  fs::path write(const keeper::Letter& file);
  // Says which have got spare names, and why the rest are not written; or "".
  [[nodiscard]] std::string problem() const;
  // Once the result is in the same folder: writes those that have come meanwhile, and again any whose place
  // it took. `result.spared` tells of spare names, and of files that the catalog has lost.
  void deliver_rest(keeper::Unpacked& result);

 private:
  // Returns false if no more are to be asked for.
  bool list_more(bool to_the_end);
  fs::path write_beside(keeper::Unpacked& result, const keeper::Letter& file);

  Correspondent mail_;
  Addressee job_;
  fs::path folder_;
  std::vector<keeper::Letter> listed_;
  std::size_t written_;
  keeper::Unpacked outcome_;  // only its inputs, once they are needed, and what was spared
  bool has_inputs_ = false;
  std::string failure_;
};

// The same as EmittedFiles, from the folders of keepers that have stopped. `life` may be "", unless the
// folders know several of that id. Returns how many it wrote, which may not be all.
std::size_t write_stored_files(const std::vector<fs::path>& keepers, const Addressee& job,
                               const fs::path& folder, keeper::Unpacked& result);

// Writes the files that earlier runs of the job left in `envelopes`, unless `folder` has them as they are.
// Throws if one had to get a spare name.
void write_envelopes(const fs::path& envelopes, const keeper::Submission& job, const fs::path& folder);

}  // namespace troth::cli
