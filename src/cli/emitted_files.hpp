// Writing the files that a job has emitted into a folder.
#pragma once

#include "cli/correspondent.hpp"
#include "folder/result_file.hpp"

namespace troth::cli {

// Each file appears whole, is synced, and is then announced. None takes the place of an input, and one that
// cannot be written does not hold up the others.
class EmittedFiles {
 public:
  // With `also_in`, each is offered there too, as by offer_file().
  EmittedFiles(Client& client, Addressee job, fs::path folder, fs::path also_in = {})
      : mail_(client), job_(std::move(job)), folder_(std::move(folder)), also_in_(std::move(also_in)) {}

  [[nodiscard]] const std::string& job_id() const { return job_.id; }
  // As in an Addressee: what the files so far rest on.
  [[nodiscard]] const Json& moment() const { return job_.moment; }

  // An earlier run has emitted it, so it is left alone if the folder has it as it is.
  void note_inherited(const std::string& name) { inherited_.insert(name); }
  // Writes those that have come since the last call, and with `to_the_end` also the rest, as they come.
  void deliver(bool to_the_end);
  // The same for a command that must go on waiting, given the job's summary. It only notes a failure, and
  // tries again later. It waits for a holder only once the job has ended, and calls `check` meanwhile.
  void keep_up_with(const Json& job, const std::function<void()>& check);
  // Throws if it fails.
  void write(const keeper::Letter& file);
  // Once the result is in the same folder: writes those that have come meanwhile, and again any whose place
  // it took. `result.spared` tells of files that are not the result's, or that the catalog has lost.
  void deliver_rest(keeper::Unpacked& result);

  // Says which have got spare names, and why the rest are not written; or "".
  [[nodiscard]] std::string problem() const;
  // Whether the user has them all, under whatever names.
  [[nodiscard]] bool are_all_written() const { return unwritten_.empty() && unlisted_.empty(); }

 private:
  struct Written {
    keeper::Letter letter;
    fs::path path;
  };
  struct Unwritten {
    keeper::Letter letter;
    std::string cause;
  };

  void deliver_one(const keeper::Letter& file);
  void retry_unwritten();

  Correspondent mail_;
  Addressee job_;
  fs::path folder_;
  fs::path also_in_;
  // These go by name.
  std::map<std::string, std::string> listed_;  // their hashes
  std::set<std::string> inherited_;
  std::map<std::string, Written> written_;
  std::map<std::string, Unwritten> unwritten_;
  std::string unlisted_;  // why the rest could not be listed, or ""
  Instant next_retry_;
  keeper::Unpacked outcome_;  // the inputs, once they are needed, the result's files, and what was spared
  bool has_inputs_ = false;
};

}  // namespace troth::cli
