// Where a job's inputs were when it was submitted. Its result carries this, so that whichever command writes
// the result's files can spare them, from any folder and with no cluster.
#pragma once

#include <map>

#include "control/files.hpp"

namespace troth::keeper {

// What has come so far of a standard input that has not ended. No file can have this name.
inline constexpr const char* beginning_of_input = "/dev/stdin/beginning/";

class JobInputs {
 public:
  JobInputs() = default;
  // `list` is what list_inputs() gave.
  explicit JobInputs(const Json& list);
  // Any file that exists may then be one.
  [[nodiscard]] static JobInputs unknown();

  // Whether it is the file at an input's path, or has the bytes of an input that is no longer there.
  [[nodiscard]] bool contains(const fs::path& file) const;

 private:
  // These two only find paths to look at, since an editor may have replaced an input since.
  std::multimap<std::pair<dev_t, ino_t>, fs::path> present_;
  std::multimap<fs::path, fs::path> by_last_name_;
  // These two have paths by their hashes. A shared input's size is not known.
  std::map<std::uint64_t, std::multimap<std::string, fs::path>> by_size_;
  std::multimap<std::string, fs::path> shared_;
  bool are_unknown_ = false;
};

// What a job stores in place of a shared input.
[[nodiscard]] std::string pin_of(const fs::path& file);

[[nodiscard]] bool has_content(const fs::path& file, const Blob& blob);
// These two read no more than they must, and never wait for a pipe.
[[nodiscard]] bool begins_with(const fs::path& file, const Blob& start);
void read_start(const Descriptor& file, const fs::path& path, std::uint64_t bytes, const Sink& sink);

// For Submission::origins. `program` is its path from here. It also has the "mode" of this user's new files.
[[nodiscard]] Json origins_here(const fs::path& program);

// For an input whose name is not its path. `path` is "" if it never was a file of the user's.
void note_origin(Submission& submission, const std::string& name, const fs::path& path);

// For a file that the job is not given, and that none of its files may replace either.
void note_spared(Submission& submission, const fs::path& path);

// Where that input was, or for a shared one is; or "".
[[nodiscard]] fs::path origin_of(const Submission& submission, const std::string& name);

// [{"path": NAME, "blob": BLOB}, ...], with the program and a standard input that was a file.
// A shared input also has "shared", and its BLOB is that of its pin.
[[nodiscard]] Json list_inputs(const Submission& submission);

}  // namespace troth::keeper
